package exec

import (
	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/types"
)

// SubqueryKind says how a subquery's rows become a value.
type SubqueryKind uint8

// The kinds of subquery. The planner expresses ALL through AnySubquery.
const (
	ScalarSubquery SubqueryKind = iota
	ExistsSubquery
	ArraySubquery
	AnySubquery
)

// AnyStrategy says how the rows of an uncorrelated AnySubquery are kept.
type AnyStrategy uint8

const (
	// KeepAllRows suits every test.
	KeepAllRows AnyStrategy = iota
	// KeepHashedRows suits a test for equality of all columns.
	KeepHashedRows
	// KeepExtremeRows suits an inequality on one column, which the minimum, the maximum and a NULL decide.
	KeepExtremeRows
)

// Subquery is a query within an expression.
type Subquery struct {
	// Operation's arguments are the left operands of ANY.
	Operation
	Kind    SubqueryKind
	Plan    Node
	Outputs []Expr
	// OuterSlots are the slots of enclosing queries on which the rows depend.
	OuterSlots SlotSet
	IsVolatile bool
	// RunsOnce is set without OuterSlots, and for a volatile subquery whose result depends on none of them.
	RunsOnce bool
	// Owner identifies the enclosing query, which gives the names in the subquery their meaning.
	Owner any
	// GetFingerprint returns parse.ComputeFingerprint of the syntax tree.
	GetFingerprint func() string
	Local          int

	// Test compares the temporaries from LeftSlot, which receive the arguments, with those in
	// RightSlots, which receive Outputs.
	Test       Expr
	LeftSlot   int
	RightSlots SlotSet
	Strategy   AnyStrategy
}

type subqueryState struct {
	iterator Iterator
	// The rest holds the rows of an uncorrelated AnySubquery.
	execution     uint64
	rows          rowBuffer
	rowsWithNulls rowBuffer
	keys          keyTable
}

func (e *Subquery) getLabel() string {
	return [...]string{"subquery", "EXISTS subquery", "ARRAY subquery", "ANY subquery"}[e.Kind]
}

func (e *Subquery) getIterator(s *State) Iterator {
	local := GetLocal[subqueryState](s, e.Local)
	if local.iterator == nil {
		local.iterator = s.NewIterator(e.Plan)
	}
	return local.iterator
}

func (e *Subquery) Eval(s *State) (types.Value, error) {
	switch e.Kind {
	case AnySubquery:
		return e.evalAny(s)
	case ArraySubquery:
		return e.evalArray(s)
	}
	iterator := e.getIterator(s)
	if err := iterator.Open(); err != nil {
		return types.Null, err
	}
	ok, err := iterator.Next()
	if e.Kind == ExistsSubquery {
		return types.NewBool(ok), err
	}
	if !ok {
		return types.Null, err
	}
	value, err := e.Outputs[0].Eval(s)
	if err != nil {
		return types.Null, err
	}
	ok, err = iterator.Next()
	if ok {
		err = pgerror.New(pgerrcode.CardinalityViolation,
			"more than one row returned by a subquery used as an expression")
	}
	return value, err
}

func (e *Subquery) evalArray(s *State) (types.Value, error) {
	var elements []types.Value
	var account memoryAccount
	account.reset(s)
	defer account.reset(s)
	err := forEachRow(e.getIterator(s), func() error {
		value, err := e.Outputs[0].Eval(s)
		if err != nil {
			return err
		}
		elements = append(elements, value)
		return account.grow(s, value.MemorySize())
	})
	if err != nil {
		return types.Null, err
	}
	return builtin.BuildArray(elements, e.Outputs[0].Type().IsArray())
}

func (e *Subquery) evalAny(s *State) (types.Value, error) {
	if err := s.evalInto(s.Slots[e.LeftSlot:], e.Arguments); err != nil {
		return types.Null, err
	}
	if e.RunsOnce {
		return e.searchKeptRows(s)
	}
	iterator := e.getIterator(s)
	if err := iterator.Open(); err != nil {
		return types.Null, err
	}
	result := types.False
	for !result.Bool() {
		if ok, err := iterator.Next(); !ok {
			return result, err
		}
		if err := s.evalInto(s.Slots[e.RightSlots[0]:], e.Outputs); err != nil {
			return types.Null, err
		}
		if err := e.testRow(s, &result); err != nil {
			return types.Null, err
		}
	}
	return result, nil
}

// testRow sets result to "result OR Test", given that result is not true.
func (e *Subquery) testRow(s *State, result *types.Value) error {
	value, err := e.Test.Eval(s)
	if err != nil {
		return err
	}
	if value.IsNull() || value.Bool() {
		*result = value
	}
	return s.CheckCancellation()
}

func (e *Subquery) getKeptRows(s *State) (*subqueryState, error) {
	kept := GetLocal[subqueryState](s.root, e.Local)
	if kept.execution != s.root.execution {
		if err := e.keepRows(s.root, kept); err != nil {
			return nil, err
		}
		kept.execution = s.root.execution
	}
	return kept, nil
}

func (e *Subquery) searchKeptRows(s *State) (types.Value, error) {
	kept, err := e.getKeptRows(s)
	if err != nil {
		return types.Null, err
	}
	candidates := []*rowBuffer{&kept.rowsWithNulls, &kept.rows}
	isHashed := e.Strategy == KeepHashedRows
	if left := s.Slots[e.LeftSlot:][:len(e.Arguments)]; isHashed && !containsNull(left) {
		if _, found := kept.keys.find(s.encodeKey(left...)); found {
			return types.True, nil
		}
		candidates = candidates[:1]
	}
	result := types.False
	for _, rows := range candidates {
		for i := range rows.rowCount {
			rows.restore(s, i)
			// Without a match in the hash table, no row can improve on NULL.
			if err := e.testRow(s, &result); err != nil || result.Bool() || isHashed && result.IsNull() {
				return result, err
			}
		}
	}
	return result, nil
}

func (e *Subquery) keepRows(s *State, kept *subqueryState) error {
	kept.rows.reset(s, e.RightSlots)
	kept.rowsWithNulls.reset(s, e.RightSlots)
	kept.keys.reset(s)
	row := s.Slots[e.RightSlots[0]:][:len(e.Outputs)]
	return forEachRow(e.getIterator(s), func() error {
		if err := s.evalInto(row, e.Outputs); err != nil {
			return err
		}
		hasNull := containsNull(row)
		if e.Strategy == KeepExtremeRows && !hasNull {
			return keepExtremes(s, &kept.rows, row[0])
		}
		if e.Strategy != KeepAllRows {
			if _, isNew, err := kept.keys.add(s, s.encodeKey(row...)); !isNew || err != nil {
				return err
			}
		}
		if hasNull {
			return kept.rowsWithNulls.save(s)
		}
		return kept.rows.save(s)
	})
}

// keepExtremes maintains the minimum in row 0 and the maximum in row 1. value is the current row.
func keepExtremes(s *State, rows *rowBuffer, value types.Value) error {
	for i, sign := range [...]int{-1, 1} {
		if rows.rowCount == i {
			if err := rows.save(s); err != nil {
				return err
			}
		} else if extreme := &rows.getRow(i)[0]; types.Compare(value, *extreme)*sign > 0 {
			*extreme = value
		}
	}
	return nil
}
