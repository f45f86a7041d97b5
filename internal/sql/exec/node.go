package exec

import (
	"math"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

// Node is an operator of a plan.
type Node interface {
	// Prepare is the last step of planning. It tells the node which slots its consumers read, so
	// that it reads, computes and saves no others. It returns the slots that the node sets for each
	// row, or relies on between two rows; those include every needed slot that it defines.
	Prepare(needed SlotSet) (produced SlotSet)
	NewIterator(s *State) Iterator
	Describe() Description
}

// Iterator produces the rows of a Node in one State.
type Iterator interface {
	// Open starts or restarts the iteration, at any point of an earlier one.
	Open() error
	// Next writes the next row into the slots. It returns false at the end and with an error;
	// after that only Open may be called.
	Next() (bool, error)
}

// Description is what EXPLAIN shows of an operator.
type Description struct {
	Title   string
	Details []string
	Inputs  []Node
	// Expressions are searched for subqueries. Nil elements are allowed.
	Expressions []Expr
	// GlobalCommitReason, unless empty, names what makes every execution of a mutation a global transaction.
	GlobalCommitReason string
}

func describeNode(title string, inputs ...Node) Description {
	return Description{Title: title, Inputs: inputs}
}

// with adds a line that lists expressions, unless there is none.
func (d Description) with(label string, expressions ...Expr) Description {
	if len(expressions) > 0 && expressions[0] != nil {
		d.Details = append(d.Details, label+": "+formatList(expressions, ", "))
		d.Expressions = append(d.Expressions, expressions...)
	}
	return d
}

// forEachRow opens iterator and calls visit on each row.
func forEachRow(iterator Iterator, visit func() error) error {
	if err := iterator.Open(); err != nil {
		return err
	}
	for {
		if ok, err := iterator.Next(); !ok {
			return err
		}
		if err := visit(); err != nil {
			return err
		}
	}
}

// yieldRow is the result of Next for a row whose last step returned err.
func yieldRow(err error) (bool, error) { return err == nil, err }

// Values produces Rows in the slots from FirstSlot.
type Values struct {
	Rows      [][]Expr
	FirstSlot int
}

// SingleRow produces one row without columns.
var SingleRow Node = &Values{Rows: [][]Expr{nil}}

// IsSingleRow reports whether node only filters and extends SingleRow.
func IsSingleRow(node Node) bool {
	switch node.(type) {
	case *Project, *Filter, *Limit:
		return IsSingleRow(node.Describe().Inputs[0])
	}
	return node == SingleRow
}

func (n *Values) Prepare(needed SlotSet) SlotSet {
	if len(n.Rows) == 0 {
		return nil
	}
	return NewSlotRange(n.FirstSlot, len(n.Rows[0])).Intersect(needed)
}

func (n *Values) Describe() Description {
	return Description{Title: "Values", Expressions: slices.Concat(n.Rows...)}
}

func (n *Values) NewIterator(s *State) Iterator { return &valuesIterator{Values: n, s: s} }

type valuesIterator struct {
	*Values
	s        *State
	position int
}

func (it *valuesIterator) Open() error {
	it.position = 0
	return nil
}

func (it *valuesIterator) Next() (bool, error) {
	if it.position == len(it.Rows) {
		return false, nil
	}
	it.position++
	return yieldRow(it.s.evalInto(it.s.Slots[it.FirstSlot:], it.Rows[it.position-1]))
}

// Filter passes the rows for which Condition is true.
type Filter struct {
	Input     Node
	Condition Expr
	// IsOneTime marks a condition that is the same for all rows. If it is false, Input does not run.
	IsOneTime bool
}

func (n *Filter) Prepare(needed SlotSet) SlotSet { return n.Input.Prepare(needed.With(n.Condition)) }

func (n *Filter) Describe() Description {
	return describeNode("Filter", n.Input).with("condition", n.Condition)
}

func (n *Filter) NewIterator(s *State) Iterator {
	return &filterIterator{Filter: n, s: s, input: s.NewIterator(n.Input)}
}

type filterIterator struct {
	*Filter
	s      *State
	input  Iterator
	passes bool
}

func (it *filterIterator) Open() (err error) {
	if it.IsOneTime {
		it.passes, err = it.s.evalCondition(it.Condition)
		if !it.passes {
			return err
		}
	}
	return it.input.Open()
}

func (it *filterIterator) Next() (bool, error) {
	for !it.IsOneTime || it.passes {
		if ok, err := it.input.Next(); !ok || it.IsOneTime {
			return ok, err
		}
		if ok, err := it.s.evalCondition(it.Condition); ok || err != nil {
			return ok, err
		}
	}
	return false, nil
}

// Assignment stores Value in Slot.
type Assignment struct {
	Slot  int
	Value Expr
}

// Project adds computed columns, which do not depend on one another, to each row.
type Project struct {
	Input       Node
	Assignments []Assignment
}

func (n *Project) Prepare(needed SlotSet) SlotSet {
	n.Assignments = slices.DeleteFunc(slices.Clone(n.Assignments), func(a Assignment) bool {
		return !needed.Contains(a.Slot) && !IsVolatile(a.Value)
	})
	slots, values := n.splitAssignments()
	return n.Input.Prepare(needed.With(values...)).Union(slots)
}

func (n *Project) splitAssignments() (slots []int, values []Expr) {
	for _, assignment := range n.Assignments {
		slots, values = append(slots, assignment.Slot), append(values, assignment.Value)
	}
	return slots, values
}

func (n *Project) Describe() Description {
	_, values := n.splitAssignments()
	return describeNode("Project", n.Input).with("output", values...)
}

func (n *Project) NewIterator(s *State) Iterator {
	if len(n.Assignments) == 0 {
		return s.NewIterator(n.Input)
	}
	return &projectIterator{n, s.NewIterator(n.Input), s}
}

type projectIterator struct {
	*Project
	Iterator
	s *State
}

func (it *projectIterator) Next() (bool, error) {
	ok, err := it.Iterator.Next()
	for i := 0; ok && i < len(it.Assignments); i++ {
		assignment := &it.Assignments[i]
		it.s.Slots[assignment.Slot], err = assignment.Value.Eval(it.s)
		ok = err == nil
	}
	return ok, err
}

// Limit skips Offset rows and passes the next Count. Either may be nil.
type Limit struct {
	Input         Node
	Count, Offset Expr
	// GoalSlot receives Count + Offset, or NULL, before Input opens. Row goals refer to it.
	GoalSlot int
	// TieSlots implement WITH TIES: further rows pass while they equal the last one in these slots.
	TieSlots []int
}

func (n *Limit) Prepare(needed SlotSet) SlotSet { return n.Input.Prepare(needed.Union(n.TieSlots)) }

func (n *Limit) Describe() Description {
	return describeNode("Limit", n.Input).with("count", n.Count).with("offset", n.Offset)
}

func (n *Limit) NewIterator(s *State) Iterator {
	return &limitIterator{Limit: n, s: s, input: s.NewIterator(n.Input)}
}

type limitIterator struct {
	*Limit
	s                         *State
	input                     Iterator
	skipCount, remainingCount int64
	tieKey                    string
}

func (it *limitIterator) Open() (err error) {
	it.tieKey = ""
	if it.skipCount, err = it.evalCount(it.Offset, 0,
		"OFFSET", pgerrcode.InvalidRowCountInResultOffsetClause); err != nil {
		return err
	}
	it.remainingCount, err = it.evalCount(it.Count, math.MaxInt64, "LIMIT", pgerrcode.InvalidRowCountInLimitClause)
	if err != nil || it.remainingCount == 0 {
		return err
	}
	it.s.Slots[it.GoalSlot] = types.Null
	if it.remainingCount < math.MaxInt64-it.skipCount {
		it.s.Slots[it.GoalSlot] = types.NewInt(it.remainingCount + it.skipCount)
	}
	return it.input.Open()
}

func (it *limitIterator) evalCount(count Expr, defaultCount int64, clause, errorCode string) (int64, error) {
	if count == nil {
		return defaultCount, nil
	}
	value, err := count.Eval(it.s)
	if err != nil || value.IsNull() {
		return defaultCount, err
	}
	if value.Int() < 0 {
		return 0, pgerror.New(errorCode, "%s must not be negative", clause)
	}
	return value.Int(), nil
}

func (it *limitIterator) Next() (bool, error) {
	if it.remainingCount == 0 {
		if it.tieKey == "" {
			return false, nil
		}
		ok, err := it.input.Next()
		return ok && string(it.s.encodeSlots(it.TieSlots)) == it.tieKey, err
	}
	for ; it.skipCount > 0; it.skipCount-- {
		if ok, err := it.input.Next(); !ok {
			return false, err
		}
	}
	ok, err := it.input.Next()
	it.remainingCount--
	if ok && it.remainingCount == 0 {
		it.tieKey = string(it.s.encodeSlots(it.TieSlots))
	}
	return ok, err
}
