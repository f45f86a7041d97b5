package exec

import (
	"cmp"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/types"
)

// DomainCheck returns its argument if that satisfies the constraints of each domain in its type.
type DomainCheck struct {
	Operation
	Validator *Validator
	// SkipsNullParts accepts the NULL fields and elements that an assignment to another part has left.
	SkipsNullParts bool
}

func (e *DomainCheck) Eval(s *State) (types.Value, error) {
	value, err := e.Arguments[0].Eval(s)
	if err == nil {
		err = e.Validator.checkValue(s, value, false, e.SkipsNullParts)
	}
	return value, err
}

// IsDomainCheck reports whether expression is a *DomainCheck.
func IsDomainCheck(expression Expr) bool {
	_, ok := expression.(*DomainCheck)
	return ok
}

func (e *DomainCheck) getLabel() string { return "::" + e.Result.String() }

// Validator holds the compiled domain constraints of Type and of its parts.
type Validator struct {
	Type    types.Type
	NotNull bool
	// Conditions read the value from Slot.
	Conditions []DomainCondition
	Slot       int
	// Element and the entries of Fields are nil for a part without constraints.
	Element *Validator
	Fields  []*Validator
	effects builtin.Effects
}

// DomainCondition is a CHECK constraint of a domain.
type DomainCondition struct {
	Name     string
	NotValid bool
	Expr
}

// CheckValue accepts a nil v. A value that isStored is exempt from the conditions that are NotValid.
func (v *Validator) CheckValue(s *State, value types.Value, isStored bool) error {
	return v.checkValue(s, value, isStored, false)
}

func (v *Validator) checkValue(s *State, value types.Value, isStored, skipsNull bool) (err error) {
	if v == nil || skipsNull && value.IsNull() {
		return nil
	}
	if array := value.Array(); array != nil && v.Element != nil {
		for i := 0; i < len(array.Elements) && err == nil; i++ {
			err = cmp.Or(v.Element.checkValue(s, array.Elements[i], isStored, skipsNull), s.CheckCancellation())
		}
	} else if record := value.Record(); record != nil {
		for i := 0; i < min(len(v.Fields), len(record.Values)) && err == nil; i++ {
			err = cmp.Or(v.Fields[i].checkValue(s, record.Values[i], isStored, skipsNull), s.CheckCancellation())
		}
	}
	if err != nil {
		return err
	}
	if v.NotNull && value.IsNull() {
		return pgerror.New(pgerrcode.NotNullViolation, "domain %s does not allow null values", v.Type)
	}
	for _, condition := range v.Conditions {
		if isStored && condition.NotValid {
			continue
		}
		s.Slots[v.Slot] = value
		if err := s.CheckCancellation(); err != nil { // Conditions that cast to other domains take exponential time.
			return err
		} else if result, err := condition.Eval(s); err != nil {
			return err
		} else if !result.IsNull() && !result.Bool() {
			violation := pgerror.New(pgerrcode.CheckViolation, `value for domain %s violates check constraint "%s"`,
				v.Type, condition.Name)
			violation.Schema, violation.Constraint = v.Type.Definition.NamespaceName, condition.Name
			return violation
		}
	}
	return nil
}
