package escrow

import (
	"fmt"

	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// A partial index whose predicate reads a counter needs no write if each comparison in the predicate has
// the same result before and after the update. Escrow guarantees that as kv.Escrow.Thresholds.

// addThresholds adds the comparisons of all index predicates that read a counter.
func (e *update) addThresholds() (exclusiveReason string) {
	for _, index := range e.table.PartialIndexes {
		if ordinal := e.findAssigned(e.table.listReadOrdinals(e.table.FirstSlot, index.Predicate)); ordinal >= 0 {
			return e.describeColumn(ordinal, "is assigned and is used in an index predicate")
		}
		isLinear := e.addPredicate(index.Predicate)
		if !isLinear {
			return fmt.Sprintf(`the predicate of index "%s" uses a counter outside a linear comparison`, index.Name)
		}
	}
	return ""
}

// addPredicate reports whether predicate reads counters only in linear comparisons, and adds those.
func (e *update) addPredicate(predicate exec.Expr) bool {
	remainder := exec.Rewrite(predicate, func(part exec.Expr) exec.Expr {
		call, ok := part.(*exec.Call)
		if !ok || !call.Function.IsComparison || !e.readsCounter(e.table.FirstSlot, call) {
			return nil
		}
		isLinear := e.addThreshold(call)
		if !isLinear {
			return nil
		}
		return exec.NewConstant(types.Bool, types.Null)
	})
	return !e.readsCounter(e.table.FirstSlot, remainder)
}

func (e *update) addThreshold(comparison *exec.Call) bool {
	operator := comparison.Function.Name
	if operator == "<>" {
		operator = "="
	}
	thresholds := e.convertOperator(operator, comparison.Arguments, e.table.FirstSlot)
	if thresholds == nil {
		return false
	}
	e.thresholds = append(e.thresholds, thresholds...)
	e.newOperations = thresholds[0].difference.appendIntegerOperations(e.newOperations)
	return true
}
