package exec

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"regionsql/internal/sql/types"
)

// NewIterator returns an iterator over node, whose rows EXPLAIN ANALYZE counts.
func (s *State) NewIterator(node Node) Iterator {
	rowCounts := s.root.rowCounts
	if rowCounts == nil || node == SingleRow {
		return node.NewIterator(s)
	}
	if rowCounts[node] == nil {
		rowCounts[node] = new(int64)
	}
	return &countingIterator{node.NewIterator(s), rowCounts[node]}
}

type countingIterator struct {
	Iterator
	rowCount *int64
}

func (it *countingIterator) Next() (bool, error) {
	ok, err := it.Iterator.Next()
	if ok {
		*it.rowCount++
	}
	return ok, err
}

// NewExplain returns the statement that prints the plan of explained, after running it if analyze is set.
func NewExplain(explained *Statement, analyze bool) *Statement {
	return &Statement{
		ParameterTypes: explained.ParameterTypes,
		Columns:        []Column{{Name: "QUERY PLAN", Type: types.Text}},
		ReturnsRows:    true,
		Command:        "EXPLAIN",
		Writes:         analyze && explained.Writes,
		Accesses:       explained.Accesses,
		Layout:         Layout{SlotCount: 1},
		Root:           &explainNode{explained, analyze},
		Outputs:        []Expr{NewColumnRef(types.Text, 0)},
	}
}

type explainNode struct {
	explained *Statement
	analyze   bool
}

func (n *explainNode) Prepare(needed SlotSet) SlotSet { return needed }
func (n *explainNode) Describe() Description          { return describeNode("Explain") }
func (n *explainNode) NewIterator(s *State) Iterator  { return &explainIterator{explainNode: n, s: s} }

type explainIterator struct {
	*explainNode
	s         *State
	lines     []string
	rowCounts map[Node]*int64
	isPrinted map[Node]bool
}

func (it *explainIterator) Open() (err error) {
	it.lines, it.rowCounts, it.isPrinted = nil, map[Node]*int64{}, map[Node]bool{}
	var summary []string
	if it.analyze {
		if summary, err = it.runStatement(); err != nil {
			return err
		}
	}
	for _, step := range it.explained.Mutations {
		it.printOperator(step.Operation.Describe(), "", step.Returning)
	}
	if it.explained.Command == "SELECT" {
		it.printOperator(it.describeNode(it.explained.Root), "", it.explained.Outputs)
	}
	it.lines = append(it.lines, summary...)
	return nil
}

func (it *explainIterator) runStatement() (summary []string, err error) {
	state := NewState(it.s.Context, it.explained.Layout)
	state.rowCounts = it.rowCounts
	cursor, startTime := it.explained.newCursor(state), time.Now()
	err = cursor.start(it.s.Context, it.s.Parameters)
	for ok := err == nil; ok; {
		_, ok, err = cursor.Next()
	}
	if err != nil {
		return nil, err
	}
	stats := it.s.Txn.Stats()
	if stats.Regions == 0 {
		stats.Regions = 1 << it.s.LocalRegion
	}
	var regions []string
	for i, name := range it.s.Regions {
		if stats.Regions&(2<<i) != 0 && name != "" {
			regions = append(regions, name)
		}
	}
	return []string{
		"regions: " + strings.Join(regions, ", "),
		fmt.Sprintf("cross-region round trips: %d", stats.CrossRegionRoundTrips),
		fmt.Sprintf("peak memory: %d bytes", state.memoryPeak),
		fmt.Sprintf("execution time: %.3f ms", time.Since(startTime).Seconds()*1000),
	}, nil
}

// describeNode omits the inputs of a node that has been printed, such as the plan of a shared CTE.
func (it *explainIterator) describeNode(node Node) Description {
	description := node.Describe()
	if it.isPrinted[node] && node != SingleRow {
		return Description{Title: description.Title + " (see above)"}
	}
	it.isPrinted[node] = true
	if rowCount := it.rowCounts[node]; rowCount != nil {
		description.Title += fmt.Sprintf(" (actual rows=%d)", *rowCount)
	}
	return description
}

func (it *explainIterator) printOperator(description Description, prefix string, outputs []Expr) {
	it.lines = append(it.lines, prefix+description.Title)
	indent := strings.Repeat(" ", len(prefix)+2)
	for _, detail := range description.Details {
		it.lines = append(it.lines, indent+detail)
	}
	for _, input := range description.Inputs {
		it.printOperator(it.describeNode(input), indent+"-> ", nil)
	}
	for _, expression := range slices.Concat(description.Expressions, outputs) {
		Walk(expression, func(e Expr) bool {
			if subquery, ok := e.(*Subquery); ok {
				child := it.describeNode(subquery.Plan)
				child.Title = subquery.getLabel() + ": " + child.Title
				it.printOperator(child, indent+"-> ", subquery.Outputs)
			}
			return true
		})
	}
}

func (it *explainIterator) Next() (bool, error) {
	if len(it.lines) == 0 {
		return false, nil
	}
	it.s.Slots[0], it.lines = types.NewString(it.lines[0]), it.lines[1:]
	return true, nil
}
