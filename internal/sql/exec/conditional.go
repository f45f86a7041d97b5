package exec

import (
	"context"

	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/types"
)

// And is the conjunction of its arguments, in three-valued logic.
type And struct{ Operation }

// Or is the disjunction of its arguments, in three-valued logic.
type Or struct{ Operation }

// NewAnd returns the conjunction of conjuncts, or nil if there is none.
func NewAnd(conjuncts ...Expr) Expr {
	switch len(conjuncts) {
	case 0:
		return nil
	case 1:
		return conjuncts[0]
	}
	return &And{NewOperation(types.Bool, conjuncts...)}
}

// NewOr returns the disjunction of one or more disjuncts.
func NewOr(disjuncts ...Expr) Expr {
	if len(disjuncts) == 1 {
		return disjuncts[0]
	}
	return &Or{NewOperation(types.Bool, disjuncts...)}
}

func (e *And) Eval(s *State) (types.Value, error) { return evalConnective(s, e.Arguments, false) }
func (e *Or) Eval(s *State) (types.Value, error)  { return evalConnective(s, e.Arguments, true) }
func (e *And) getLabel() string                   { return "AND" }
func (e *Or) getLabel() string                    { return "OR" }

// evalConnective stops at the first argument that equals decisive.
func evalConnective(s *State, arguments []Expr, decisive bool) (types.Value, error) {
	result := types.NewBool(!decisive)
	for _, argument := range arguments {
		value, err := argument.Eval(s)
		switch {
		case err != nil:
			return types.Null, err
		case value.IsNull():
			result = types.Null
		case value.Bool() == decisive:
			return value, nil
		}
	}
	return result, nil
}

// Case takes pairs of a condition and a result, followed by the default result.
type Case struct{ Operation }

func (e *Case) Eval(s *State) (types.Value, error) {
	rest := e.Arguments
	for ; len(rest) > 1; rest = rest[2:] {
		isTrue, err := s.evalCondition(rest[0])
		if err != nil {
			return types.Null, err
		}
		if isTrue {
			return rest[1].Eval(s)
		}
	}
	return rest[0].Eval(s)
}

func (e *Case) getLabel() string { return "CASE" }

// Coalesce is its first argument that is not NULL.
type Coalesce struct{ Operation }

func (e *Coalesce) Eval(s *State) (types.Value, error) {
	for _, argument := range e.Arguments {
		if value, err := argument.Eval(s); err != nil || !value.IsNull() {
			return value, err
		}
	}
	return types.Null, nil
}

func (e *Coalesce) getLabel() string { return "COALESCE" }

// minHashedElements is the array length from which hashing is faster than a linear search.
const minHashedElements = 9

// ArrayComparison is "Arguments[0] Operator ANY (Arguments[1])", or ALL.
type ArrayComparison struct {
	Operation
	Operator *builtin.Function
	IsAll    bool
	// IsHashable marks = ANY and <> ALL over an array that is constant within the statement.
	// Local then holds its elements.
	IsHashable bool
	Local      int
	// FollowsSettings is set if a change of a setting invalidates the elements in Local.
	FollowsSettings bool
}

func (e *ArrayComparison) Eval(s *State) (types.Value, error) {
	var operands [2]types.Value
	if err := s.evalInto(operands[:], e.Arguments); err != nil || operands[1].IsNull() {
		return types.Null, err
	}
	left, elements := operands[0], operands[1].Array().Elements
	if e.IsHashable && len(elements) >= minHashedElements {
		return e.probe(s.root, left, elements)
	}
	result := types.NewBool(e.IsAll)
	for i, element := range elements {
		// One comparison of large operands can take as long as many rows.
		if i > 0 && s.Ctx != nil && s.Ctx.Err() != nil {
			return types.Null, context.Cause(s.Ctx)
		}
		var value types.Value
		if e.Operator.CalledOnNull || !left.IsNull() && !element.IsNull() {
			var err error
			if value, err = e.compare(s, left, element); err != nil {
				return types.Null, err
			}
		}
		if value.IsNull() {
			result = types.Null
		} else if value.Bool() != e.IsAll {
			return value, nil
		}
	}
	return result, nil
}

func (e *ArrayComparison) compare(s *State, left, right types.Value) (types.Value, error) {
	if e.Operator.Binary != nil {
		return e.Operator.Binary(&s.Context.Context, left, right)
	}
	return e.Operator.Eval(&s.Context.Context, []types.Value{left, right})
}

type elementSet struct {
	keyTable
	execution, settingsVersion uint64
	hasNull                    bool
}

func (e *ArrayComparison) probe(s *State, left types.Value, elements []types.Value) (types.Value, error) {
	set := GetLocal[elementSet](s, e.Local)
	if set.execution != s.execution || e.FollowsSettings && set.settingsVersion != s.SettingsVersion {
		set.reset(s)
		for _, element := range elements {
			if _, _, err := set.add(s, s.encodeKey(element)); err != nil {
				return types.Null, err
			}
		}
		set.execution, set.settingsVersion, set.hasNull = s.execution, s.SettingsVersion, containsNull(elements)
	}
	_, found := set.find(s.encodeKey(left))
	if left.IsNull() || !found && set.hasNull {
		return types.Null, nil
	}
	return types.NewBool(found != e.IsAll), nil
}

func (e *ArrayComparison) getLabel() string {
	if e.IsAll {
		return e.Operator.Name + " ALL"
	}
	return e.Operator.Name + " ANY"
}
