package frontier

import (
	"maps"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
)

// A watermark waits for its region's frontier (X2), which one group without a leader stalls. The other groups would
// meanwhile keep every outcome, in memory and in each checkpoint. So the global leader also logs early watermarks,
// which wait only for the export of their own group. Two rules keep a recovery from needing an outcome that they drop:
//
//   - A replica uses one only once it has flushed through ComputedAt. Its checkpoint then serves only a T at or above
//     ComputedAt, and a replay to that T applies the commands that resolved the attempts.
//   - A recovery that takes the longest log of a group requires it to reach ComputedAt.
//
// For example, F stalls at 100, and a group computes the watermark 190 at 200. A voter that has flushed through 200
// drops the outcomes through 190. A standby flushes only through F (X3), and keeps them.

// Watermark says that a group had resolved its attempts through Resolved by the clock reading ComputedAt.
type Watermark struct{ Resolved, ComputedAt hlc.Timestamp }

// Code implements codec.Message.
func (w *Watermark) Code(c *codec.Codec) {
	codec.Int(c, &w.Resolved)
	codec.Int(c, &w.ComputedAt)
}

// Watermarks holds at most one Watermark of each group.
type Watermarks map[clusterid.GroupID]Watermark

// Code implements codec.Message.
func (w *Watermarks) Code(c *codec.Codec) { codec.Map(c, w, codec.Uint, codec.Nested) }

// Merge returns a copy of w raised to the entries of changed. The delayed report of a former leader lowers nothing.
func (w Watermarks) Merge(changed Watermarks) Watermarks {
	merged := maps.Collect(maps.All(w))
	for group, next := range changed {
		merged[group] = Watermark{max(w[group].Resolved, next.Resolved), max(w[group].ComputedAt, next.ComputedAt)}
	}
	return merged
}

// RaiseResolved returns a copy of resolved with the entries of w that a replica may use after a flush through flushed.
// It returns resolved itself if none of those is higher.
func (w Watermarks) RaiseResolved(resolved map[clusterid.GroupID]hlc.Timestamp, flushed hlc.Timestamp) map[clusterid.GroupID]hlc.Timestamp {
	isCopied := false
	for group, early := range w {
		if early.ComputedAt > flushed || early.Resolved <= resolved[group] {
			continue
		}
		if !isCopied {
			resolved, isCopied = maps.Collect(maps.All(resolved)), true
		}
		resolved[group] = early.Resolved
	}
	return resolved
}
