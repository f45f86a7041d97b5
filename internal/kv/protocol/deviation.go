package protocol

import (
	"regionsql/internal/hlc"
	"regionsql/internal/kvrow"
)

// A counter of a hot row always has a write in flight, so only its leader knows its value, and only after a wait. Any
// replica that serves a fresh read can bound that value, which is all that a deferred hold needs.

// DeviationRequest asks a fresh read for the Deviation of Columns in each of its keys. The zero value asks for none.
type DeviationRequest struct {
	Columns kvrow.ColumnSet
	// Since is at or below the timestamp at which the transaction is serialized.
	Since hlc.Timestamp
}

// Deviation bounds the difference between an integer column of a returned row and its true value. It holds from
// DeviationRequest.Since on, for all commits that were acknowledged before the transaction began.
type Deviation uint64

// Unbounded is the highest Deviation. It also stands for any change that is not an increment.
const Unbounded Deviation = 1 << 40

// AddIncrement returns d widened by a change of either sign.
func (d Deviation) AddIncrement(increment int64) Deviation {
	magnitude := Deviation(max(increment, -increment)) // That of math.MinInt64 converts to 1 << 63.
	return min(d+magnitude, Unbounded)
}

// AddWrite returns d widened by the effect on columns of a write that changes changed. delta is nil unless the write adds it.
func (d Deviation) AddWrite(changed kvrow.ColumnSet, delta kvrow.Row, columns kvrow.ColumnSet) Deviation {
	if changed&columns == 0 {
		return d
	}
	if _, assigned := delta.GetDeltaColumns(); delta == nil || assigned&columns != 0 {
		return Unbounded
	}
	for fields := delta.Fields(); fields.NextIncrement(); {
		if fields.Column.Set()&columns != 0 {
			d = d.AddIncrement(fields.Int)
		}
	}
	return d
}

// GetDelta returns the delta that w adds, or nil for another kind of write.
func (w *Write) GetDelta() kvrow.Row {
	if w.Kind != Add {
		return nil
	}
	return w.Value
}
