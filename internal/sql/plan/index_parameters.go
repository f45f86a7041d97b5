package plan

import (
	"slices"

	"regionsql/internal/sql/exec"
)

// recordIndexParameters finds the parameters in filters that might match a constant in the definition of index.
func (t *tableSource) recordIndexParameters(index *boundIndex, filters []exec.Expr) {
	predicateSlots, keySlots := collectSlotsNearConstants(index.predicate), collectSlotsNearConstants(index.keys)
	if len(predicateSlots)+len(keySlots) == 0 {
		return
	}
	for _, filter := range filters {
		t.recordParametersNear(filter, predicateSlots)
		// The value that a key is compared with can stay a parameter.
		for _, known := range listComparisons(filter) {
			t.recordParametersNear(known.subject, keySlots)
		}
	}
}

// collectSlotsNearConstants returns the slots of those of expressions that contain a constant.
func collectSlotsNearConstants(expressions []exec.Expr) exec.SlotSet {
	hasConstant := func(expression exec.Expr) bool { return exec.Contains(expression, isConstant) }
	return exec.CollectSlots(filterSlice(expressions, hasConstant)...)
}

// recordParametersNear records the parameters of expression if it reads one of slots.
func (t *tableSource) recordParametersNear(expression exec.Expr, slots exec.SlotSet) {
	if !exec.CollectSlots(expression).Overlaps(slots) {
		return
	}
	statement := t.compiler.statement
	exec.Contains(expression, func(part exec.Expr) bool {
		parameter, isParameter := part.(*exec.Parameter)
		if isParameter && !slices.Contains(statement.IndexParameters, parameter.Index) {
			statement.IndexParameters = append(statement.IndexParameters, parameter.Index)
		}
		return false
	})
}
