package mvcc

import (
	"slices"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// maxBoundedIntentCount limits the work of BoundDeviation, and the global intents that it ignores.
const maxBoundedIntentCount = 256

// BoundDeviation returns the deviation of columns of key: the sum over its versions above since, which must be at least
// GetThreshold, and over its non-global intents. hasGlobalIntent reports an undecided write that the result omits.
func (t *Table) BoundDeviation(key []byte, columns kvrow.ColumnSet, since hlc.Timestamp) (deviation protocol.Deviation, hasGlobalIntent bool) {
	bounds, areIncrements := t.AppendChangeBounds(make([]kvrow.ChangeBound, 0, 4), key, columns, since, hlc.MaxTimestamp)
	if !areIncrements || slices.ContainsFunc(t.pendingRuns, func(run pendingRun) bool {
		return run.getChangedColumns(kvkey.Span{Start: key})&columns != 0
	}) {
		return protocol.Unbounded, false
	}
	row := t.findHistory(key)
	if row == nil {
		return 0, false
	}
	if len(row.intents.writes)+row.globalIntentCount > maxBoundedIntentCount {
		return protocol.Unbounded, false
	}
	for _, bound := range bounds {
		deviation = deviation.AddIncrement(bound.Low).AddIncrement(bound.High)
	}
	for _, pending := range row.intents.writes {
		write := &pending.intent.Writes[slices.Index(pending.intent.rows, row)]
		deviation = deviation.AddWrite(write.Changed, write.GetDelta(), columns)
	}
	return deviation, row.globalIntentColumns&columns != 0
}
