package kv

import (
	"math"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/kvrow"
)

// maxRepeatedMagnitude is far enough below math.MaxInt64 that a check in floating point excludes an overflow.
const maxRepeatedMagnitude = 3 << 61

// IsRepeatable reports whether e only adds to columns, and returns no value of the row.
func (e *Escrow) IsRepeatable() bool {
	return !e.Delta.HasAssignments() && e.ReadColumns == 0 && e.CommittedRow == nil
}

// Repeat returns the update that applies exactly if count successive copies of e all apply, and has their
// effect. e must be repeatable. The result is nil if it could overflow.
func (e *Escrow) Repeat(count int64) *Escrow {
	repeated := &Escrow{
		Key: e.Key, Delta: kvrow.NewRow(nil), Guards: slices.Clone(e.Guards), Constraints: slices.Clone(e.Constraints),
		Thresholds: e.Thresholds,
	}
	for fields := e.Delta.Fields(); fields.Next(); {
		if math.Abs(float64(fields.Int)*float64(count)) > maxRepeatedMagnitude {
			return nil
		}
		repeated.Delta = repeated.Delta.AppendInt(fields.Column, fields.Int*count)
	}
	for _, conditions := range [][]Condition{repeated.Guards, repeated.Constraints} {
		for i := range conditions {
			isRepresentable := conditions[i].extendOverRepeats(e.Delta, count-1)
			if !isRepresentable {
				return nil
			}
		}
	}
	return repeated
}

// extendOverRepeats makes c also require that it is still true after each of repeatCount additions of delta. Its
// sum changes by the same amount each time, so only the first or the last can be the lowest.
func (c *Condition) extendOverRepeats(delta kvrow.Row, repeatCount int64) (isRepresentable bool) {
	var shift int64
	magnitude := max(float64(c.Minimum), 0)
	for _, term := range c.Terms {
		change, _ := delta.GetInt(term.Column)
		shift += term.Coefficient * change * repeatCount
		magnitude += math.Abs(float64(term.Coefficient) * float64(change) * float64(repeatCount))
	}
	c.Minimum -= min(shift, 0)
	return magnitude <= maxRepeatedMagnitude
}

// Code implements codec.Message for a repeatable update.
func (e *Escrow) Code(c *codec.Codec) {
	codec.Bytes(c, &e.Key)
	codec.Bytes(c, &e.Delta)
	codec.Messages(c, &e.Guards)
	codec.Messages(c, &e.Constraints)
	codec.Messages(c, &e.Thresholds)
}

// Code implements codec.Message.
func (c *Condition) Code(coder *codec.Codec) {
	codec.Slice(coder, &c.Terms, func(coder *codec.Codec, term *Term) {
		codec.Uint(coder, &term.Column)
		codec.Int(coder, &term.Coefficient)
	})
	codec.Int(coder, &c.Minimum)
}
