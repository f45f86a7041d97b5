package escrow

import (
	"slices"

	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/types"
)

// keyList is a conjunct "column = ANY (array)" or "column IN (...)" that completes the primary key. Its
// elements are the candidates of an escrow update, so no read has to find them.
type keyList struct {
	array exec.Expr
	// slot holds the current element.
	slot int
}

// compileKeyList returns e for a WHERE clause that names its rows by a key list, or else nil.
func (e update) compileKeyList(scope *plan.Scope, conjuncts, returning []exec.Expr) *update {
	index := slices.IndexFunc(conjuncts, e.isKeyList)
	if index < 0 || len(e.increments) == 0 {
		return nil
	}
	comparison := conjuncts[index].(*exec.ArrayComparison)
	list := &keyList{array: comparison.Arguments[1], slot: scope.AllocateSlots(1)}
	element := exec.NewColumnRef(list.array.Type().Element(), list.slot)
	conjuncts = slices.Clone(conjuncts)
	conjuncts[index] = &exec.Call{
		Operation: exec.NewOperation(types.Bool, comparison.Arguments[0], element), Function: comparison.Operator,
	}
	hasKey := e.addKeyConjuncts(conjuncts, false)
	if !hasKey {
		return nil
	}
	e.addDecoder(returning)
	if e.decoder != nil {
		// A search reads all rows in one call.
		return nil
	}
	e.candidates = &candidateSource{source: list, slots: exec.SlotSet{list.slot}, local: scope.AllocateLocal()}
	return e.finishCompiling(scope)
}

func (e *update) hasKeyList() bool {
	if e.candidates == nil {
		return false
	}
	_, isList := e.candidates.source.(*keyList)
	return isList
}

func (e *update) isKeyList(conjunct exec.Expr) bool {
	comparison, ok := conjunct.(*exec.ArrayComparison)
	if !ok || comparison.IsAll || comparison.Operator.Name != "=" {
		return false
	}
	column, ok := stripWidening(comparison.Arguments[0]).(*exec.ColumnRef)
	return ok && slices.Contains(e.table.Layout.ListPrimaryKeyOrdinals(), column.Slot-e.firstSlot) &&
		e.isIndependent(comparison.Arguments[1], e.firstSlot)
}

// visitRows calls visit for each distinct element, in the order in which an exclusive update would lock them.
func (l *keyList) visitRows(s *exec.State, visit func() error) error {
	array, err := l.array.Eval(s)
	if err != nil || array.IsNull() {
		return errNeedsExclusiveLocks
	}
	elements := slices.DeleteFunc(slices.Clone(array.Array().Elements), types.Value.IsNull)
	slices.SortFunc(elements, types.Compare)
	for _, element := range slices.CompactFunc(elements, types.Equal) {
		s.Slots[l.slot] = element
		if err := visit(); err != nil {
			return err
		}
	}
	return nil
}
