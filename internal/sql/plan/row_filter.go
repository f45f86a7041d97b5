package plan

import (
	"slices"

	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/table"
)

var outcomesByOperator = map[string]table.Outcomes{
	"=": table.IsEqual, inListOperator: table.IsEqual, "<>": table.IsLess | table.IsGreater,
	"<": table.IsLess, "<=": table.IsLess | table.IsEqual, ">": table.IsGreater, ">=": table.IsGreater | table.IsEqual,
	isNullOperator: table.IsNull, isNotNullOperator: table.IsNotNull,
}

// newRowFilter returns the exec.RowFilter of access, or nil. A volatile filter has an effect even on a row that it rejects.
func (t *tableSource) newRowFilter(access *accessPath) *exec.RowFilter {
	isEnforced := len(access.residual) == 0 && access.Index.IsPrimary()
	if access.IsPoint || isEnforced || slices.ContainsFunc(access.filters, exec.IsVolatile) {
		return nil
	}
	return t.convertConjuncts(access.filters)
}

// convertConjuncts returns a filter that the conjunction of conditions implies, or nil.
func (t *tableSource) convertConjuncts(conditions []exec.Expr) *exec.RowFilter {
	var operands []*exec.RowFilter
	for _, condition := range conditions {
		if isDisjunction(condition) {
			arms := mapSlice(exec.GetArguments(condition), func(arm exec.Expr) *exec.RowFilter {
				return t.convertConjuncts(exec.SplitConjuncts(arm))
			})
			if !slices.Contains(arms, nil) {
				operands = append(operands, &exec.RowFilter{Operands: arms, IsDisjunction: true})
			}
		}
		for _, term := range listComparisons(condition) {
			column, isColumn := stripCasts(term.subject).(*exec.ColumnRef)
			outcomes, isSupported := outcomesByOperator[term.operator]
			if isColumn && isSupported && t.slots.Contains(column.Slot) && exec.CanEvaluateInAdvance(term.operand) {
				operands = append(operands, &exec.RowFilter{
					Ordinal: column.Slot - t.firstSlot, Outcomes: outcomes, Constant: term.operand,
					IsList: term.operator == inListOperator,
				})
			}
		}
	}
	if operands == nil {
		return nil
	}
	return &exec.RowFilter{Operands: operands}
}
