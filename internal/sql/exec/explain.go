package exec

import (
	"slices"

	"regionsql/internal/sql/builtin"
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

// ExplainOptions are the options of EXPLAIN that have an effect.
type ExplainOptions struct {
	// RunsStatement is the option ANALYZE.
	RunsStatement bool
	IsJSON        bool
}

// NewExplain returns the statement that prints the plan of explained.
func NewExplain(explained *Statement, options ExplainOptions) *Statement {
	resultType := types.Text
	if options.IsJSON {
		resultType = types.JSON
	}
	var effects builtin.Effects
	if options.RunsStatement {
		effects = explained.CallEffects
	}
	return &Statement{
		ParameterTypes: explained.ParameterTypes,
		Columns:        []Column{{Name: "QUERY PLAN", Type: resultType}},
		ReturnsRows:    true,
		Command:        "EXPLAIN",
		Writes:         options.RunsStatement && explained.Writes,
		CallEffects:    effects,
		Accesses:       explained.Accesses,
		NamedCalls:     explained.NamedCalls,
		Layout:         Layout{SlotCount: 1},
		Root:           &explainNode{explained, options},
		Outputs:        []Expr{NewColumnRef(resultType, 0)},
	}
}

type explainNode struct {
	explained *Statement
	options   ExplainOptions
}

func (n *explainNode) Prepare(needed SlotSet) SlotSet { return needed }
func (n *explainNode) Describe() Description          { return describeNode("Explain") }
func (n *explainNode) NewIterator(s *State) Iterator  { return &explainIterator{explainNode: n, s: s} }

type explainIterator struct {
	*explainNode
	s           *State
	lines       []string
	rowCounts   map[Node]*int64
	isDescribed map[Node]bool
}

// planTree is an operator as EXPLAIN shows it.
type planTree struct {
	title string
	// rowCount is nil unless the operator has run.
	rowCount *int64
	details  []string
	inputs   []planTree
}

func (it *explainIterator) Open() (err error) {
	it.rowCounts, it.isDescribed = map[Node]*int64{}, map[Node]bool{}
	summary := describeCommit(it.explained)
	if it.options.RunsStatement {
		if summary, err = it.runStatement(); err != nil {
			return err
		}
	}
	var trees []planTree
	for _, step := range it.explained.Mutations {
		trees = append(trees, it.buildTree(step.Operation.Describe(), step.Returning))
	}
	if it.explained.Command == "SELECT" {
		trees = append(trees, it.buildNodeTree(it.explained.Root, it.explained.Outputs))
	}
	if it.options.IsJSON {
		it.lines, err = formatPlanAsJSON(trees, summary)
		return err
	}
	it.lines = formatPlanAsText(trees, summary)
	return nil
}

// buildNodeTree omits the inputs of a node that has been described, such as the plan of a shared CTE.
func (it *explainIterator) buildNodeTree(node Node, outputs []Expr) planTree {
	description := node.Describe()
	if it.isDescribed[node] && node != SingleRow {
		return it.buildTree(Description{Title: description.Title + " (see above)"}, outputs)
	}
	it.isDescribed[node] = true
	tree := it.buildTree(description, outputs)
	tree.rowCount = it.rowCounts[node]
	return tree
}

func (it *explainIterator) buildTree(description Description, outputs []Expr) planTree {
	tree := planTree{title: description.Title, details: description.Details}
	for _, input := range description.Inputs {
		tree.inputs = append(tree.inputs, it.buildNodeTree(input, nil))
	}
	for _, expression := range slices.Concat(description.Expressions, outputs) {
		Walk(expression, func(e Expr) bool {
			if subquery, ok := e.(*Subquery); ok {
				child := it.buildNodeTree(subquery.Plan, subquery.Outputs)
				child.title = subquery.getLabel() + ": " + child.title
				tree.inputs = append(tree.inputs, child)
			}
			return true
		})
	}
	return tree
}

func (it *explainIterator) Next() (bool, error) {
	if len(it.lines) == 0 {
		return false, nil
	}
	it.s.Slots[0], it.lines = types.NewString(it.lines[0]), it.lines[1:]
	return true, nil
}
