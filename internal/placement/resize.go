package placement

import (
	"bytes"
	"context"
	"slices"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/replication"
)

const (
	// maxResizedRangeCount bounds the ranges of a group that one round measures.
	maxResizedRangeCount = 256
	// candidatesPerRange is the number of possible split keys per Policy.MaxRangeBytes of rows.
	candidatesPerRange = 64
	// maxScanBytesPerSecond paces the search for split keys.
	maxScanBytesPerSecond = 32 << 20
)

// resizer splits and merges the ranges of the groups that this node leads. It passes over a group's
// ranges only after the group's size has changed, so an idle group costs nothing.
type resizer struct {
	*Controller
	passes map[clusterid.GroupID]resizePass
}

type resizePass struct {
	// diskBytes is the size of the group when the pass began.
	diskBytes uint64
	// next is the routing key at which the pass continues, or nil if it is complete.
	next []byte
}

func (r *resizer) runRound(ctx context.Context) (err error) {
	previous := r.passes
	r.passes = map[clusterid.GroupID]resizePass{}
	for _, led := range r.BuildReport().Replicas {
		if led.Role != replication.RoleLeader || led.Group == clusterid.GlobalGroup {
			continue
		}
		pass := previous[led.Group]
		if pass.next != nil || pass.diskBytes != led.DiskBytes {
			if pass.next == nil {
				pass.diskBytes = led.DiskBytes
			}
			if pass.next, err = r.continuePass(ctx, led.Group, pass.next); err != nil {
				return err
			}
		}
		r.passes[led.Group] = pass
	}
	return nil
}

func (r *resizer) continuePass(ctx context.Context, group clusterid.GroupID, next []byte) ([]byte, error) {
	s, err := r.startSurvey(group)
	for budget := maxResizedRangeCount; budget > 0 && err == nil; {
		var ranges []sizedRange
		ranges, next, err = s.listRanges(next, maxResizedRangeCount)
		if err != nil || next == nil {
			break
		}
		budget -= len(ranges)
		err = r.mergeSmallRanges(ctx, ranges)
		for _, measured := range ranges {
			if measured.diskBytes > r.MaxRangeBytes && err == nil {
				err = r.splitLargeRange(ctx, s, measured)
			}
		}
	}
	return next, err
}

// mergeSmallRanges removes the boundaries between neighbours that together are small, and all
// boundaries of a keyspace whose tables have been dropped.
func (r *resizer) mergeSmallRanges(ctx context.Context, ranges []sizedRange) error {
	if !slices.ContainsFunc(ranges, func(measured sizedRange) bool { return measured.hasBoundary }) {
		return nil
	}
	aligned, err := r.AlignSplitKey(ctx, ranges[0].Span.Start)
	if err != nil {
		return err
	}
	isDropped, now := aligned == nil, r.Host.Clock.Now()
	if isDropped {
		now = hlc.MaxTimestamp
	}
	var removed [][]byte
	var mergedBytes uint64
	for i, measured := range ranges {
		mergedBytes += measured.diskBytes
		isSmall := i > 0 && bytes.Equal(ranges[i-1].Span.End, measured.Span.Start) && mergedBytes < r.MaxRangeBytes/4
		if measured.hasBoundary && measured.keepUntil <= now && (isSmall || isDropped) {
			removed = append(removed, measured.Span.Start)
		} else {
			mergedBytes = measured.diskBytes
		}
	}
	return r.removeBoundaries(ctx, removed, now)
}

// splitLargeRange divides a range into parts of about half of MaxRangeBytes.
func (r *resizer) splitLargeRange(ctx context.Context, s *survey, large sizedRange) error {
	candidates, err := r.listSplitCandidates(ctx, s, large.largestIndex)
	if err != nil || len(candidates) == 0 {
		return err
	}
	var keys [][]byte
	for part, partCount := 1, int(2*large.diskBytes/r.MaxRangeBytes); part < partCount; part++ {
		key, err := r.AlignSplitKey(ctx, candidates[part*len(candidates)/partCount])
		if err != nil {
			return err
		}
		if bytes.Compare(key, large.Span.Start) > 0 {
			keys = append(keys, key)
		}
	}
	return r.addBoundaries(ctx, slices.CompactFunc(keys, bytes.Equal), 0)
}

// listSplitCandidates returns routing keys of span that are evenly spaced in bytes.
func (r *resizer) listSplitCandidates(ctx context.Context, s *survey, span kvkey.Span) (candidates [][]byte, err error) {
	stepBytes := int(r.MaxRangeBytes/candidatesPerRange) + 1
	for {
		var next []byte
		byteCount := 0
		err := s.store.Scan(span, false, func(key []byte, row kvrow.Row, _ hlc.Timestamp) bool {
			if byteCount >= stepBytes {
				next = bytes.Clone(key)
			}
			byteCount += len(key) + len(row)
			return next == nil
		})
		if err != nil || next == nil {
			return candidates, err
		}
		span.Start, candidates = next, append(candidates, kvkey.AppendRoutingKey(nil, next))
		if err := ctxtime.Sleep(ctx, time.Duration(byteCount)*time.Second/maxScanBytesPerSecond); err != nil {
			return nil, err
		}
	}
}
