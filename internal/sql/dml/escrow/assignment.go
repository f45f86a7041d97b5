package escrow

import (
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// maxAssignedBytes bounds the assignments of an escrow update, which cannot check the size of the new row.
// Even assignments of all columns add less than kv.MaxRowGrowthBytes.
const maxAssignedBytes = 2 << 10

// buildAssignments adds the assignments to the delta of the request. It returns false if they are too
// large or may be an error, which the exclusive path reports only for a row that matches.
func (e *update) buildAssignments(s *exec.State, buffers *requestBuffers) bool {
	if len(e.assignments) == 0 {
		return true
	}
	buffers.assigned, buffers.assignedValues = kvrow.NewRow(buffers.assigned), buffers.assignedValues[:0]
	for _, a := range e.assignments {
		column := e.table.getColumn(a.Ordinal)
		value, err := a.Value.Eval(s)
		// A schema change may be adding NOT NULL.
		allowsNull := !column.NotNull && !e.table.IsChanging
		if err != nil || value.MemorySize() > maxAssignedBytes || value.IsNull() && !allowsNull {
			return false
		}
		buffers.assignedValues = append(buffers.assignedValues, value)
		buffers.field = e.table.Layout.Primary().EncodeColumn(buffers.field, a.Ordinal, value)
		buffers.assigned = buffers.assigned.AppendAssignment(column.ID, buffers.field)
	}
	e.storeAssignedValues(e.table.getSlots(s, e.table.FirstSlot), buffers)
	for _, condition := range e.assignmentChecks {
		result, err := condition.Eval(s)
		if err != nil || !result.IsNull() && !result.Bool() {
			return false
		}
	}
	increments := buffers.request.Delta
	buffers.request.Delta = kvrow.CombineDeltas(buffers.spare, increments, buffers.assigned)
	buffers.spare = increments
	return len(buffers.assigned) <= maxAssignedBytes
}

func (e *update) storeAssignedValues(row []types.Value, buffers *requestBuffers) {
	for i, a := range e.assignments {
		row[a.Ordinal] = buffers.assignedValues[i]
	}
}
