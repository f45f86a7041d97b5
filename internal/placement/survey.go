package placement

import (
	"bytes"
	"cmp"
	"math/big"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/storage"
	"regionsql/internal/topology"
)

// survey measures the ranges of a group in this node's store, which lags the log by a few seconds.
type survey struct {
	view  *topology.Topology
	group clusterid.GroupID
	store *storage.GroupStore
	// indexPrefixes is sorted, and lists the indexes that have rows.
	indexPrefixes [][]byte
}

type sizedRange struct {
	Range
	diskBytes uint64
	// largestIndex is the span of keys that contributes most to diskBytes.
	largestIndex kvkey.Span
}

func (c *Controller) startSurvey(group clusterid.GroupID) (*survey, error) {
	s := &survey{view: c.Registry.Get(), group: group, store: c.Host.Engine.Group(group)}
	for remaining, isFound := storage.AllKeys, true; isFound; {
		isFound = false
		err := s.store.Scan(remaining, false, func(key []byte, _ kvrow.Row, _ hlc.Timestamp) bool {
			index := kvkey.PrefixSpan(key[:kvkey.IndexPrefixLength])
			s.indexPrefixes = append(s.indexPrefixes, index.Start)
			remaining.Start = index.End
			isFound = index.Contains(key)
			return false
		})
		if err != nil {
			return nil, err
		}
	}
	return s, nil
}

// listRanges returns the next ranges of the group from the routing key start, which is nil or a
// result of an earlier call. They lie in one keyspace. next is nil after the last keyspace.
func (s *survey) listRanges(start []byte, maxBoundaryCount int) (ranges []sizedRange, next []byte, err error) {
	index := slices.IndexFunc(s.indexPrefixes, func(prefix []byte) bool {
		return bytes.Compare(getKeyspaceSpan(prefix).End, start) > 0
	})
	if index < 0 {
		return nil, nil, nil
	}
	span := getKeyspaceSpan(s.indexPrefixes[index])
	if span.Contains(start) {
		span.Start = start
	}
	var boundaries []kv.Pair
	boundarySpan := kvkey.Span{Start: makeBoundaryKey(span.Start), End: makeBoundaryKey(span.End)}
	err = s.store.Scan(boundarySpan, false, func(key []byte, row kvrow.Row, _ hlc.Timestamp) bool {
		if len(boundaries) == maxBoundaryCount {
			span.End = kvkey.AppendRoutingKey(nil, key)
			return false
		}
		boundaries = append(boundaries, kv.Pair{Key: bytes.Clone(key), Row: bytes.Clone(row)})
		return true
	})
	if err == nil {
		ranges, err = s.measureOwnedRanges(span, boundaries)
	}
	return ranges, span.End, err
}

// measureOwnedRanges returns the group's ranges in span, which lies in one keyspace.
func (s *survey) measureOwnedRanges(span kvkey.Span, boundaries []kv.Pair) (ranges []sizedRange, err error) {
	for _, listed := range divideSpan(s.view, span, boundaries) {
		if listed.Group == s.group && err == nil {
			ranges = append(ranges, sizedRange{Range: listed})
			err = s.measureRange(&ranges[len(ranges)-1])
		}
	}
	return ranges, err
}

func getKeyspaceSpan(key []byte) kvkey.Span {
	return kvkey.PrefixSpan(key[:kvkey.KeyspacePrefixLength])
}

func (s *survey) measureRange(measured *sizedRange) error {
	var largestBytes uint64
	for _, prefix := range s.indexPrefixes {
		span, overlaps := kvkey.GetIndexSpan(prefix, measured.Span)
		if !overlaps || bytes.Equal(prefix, makeBoundaryKey(prefix[:kvkey.KeyspacePrefixLength])) {
			continue
		}
		size, err := s.store.EstimateBytes(span)
		if err != nil {
			return err
		}
		measured.diskBytes += size
		if size > largestBytes {
			largestBytes, measured.largestIndex = size, span
		}
	}
	return nil
}

// cutIntoParts divides the group's rows into about partCount parts of similar size, in no particular
// order. It halves the largest part repeatedly, which takes a few seeks each time and no scan.
func (s *survey) cutIntoParts(partCount int) (parts []sizedRange, err error) {
	var divisible []sizedRange
	for i, prefix := range s.indexPrefixes {
		if i > 0 && getKeyspaceSpan(prefix).Contains(s.indexPrefixes[i-1]) {
			continue
		}
		owned, err := s.measureOwnedRanges(getKeyspaceSpan(prefix), nil)
		if err != nil {
			return nil, err
		}
		divisible = append(divisible, owned...)
	}
	totalBytes := sumDiskBytes(divisible)
	for len(divisible) > 0 && len(parts)+len(divisible) < partCount {
		slices.SortStableFunc(divisible, func(a, b sizedRange) int { return cmp.Compare(b.diskBytes, a.diskBytes) })
		halves, err := s.halveRange(divisible[0])
		if err != nil {
			return nil, err
		}
		if halves == nil {
			parts = append(parts, divisible[0])
		}
		divisible = append(divisible[1:], halves...)
	}
	// An estimate includes the whole blocks at both ends of its part, so their sum is too high.
	parts = append(parts, divisible...)
	scale := float64(totalBytes) / float64(max(1, sumDiskBytes(parts)))
	for i := range parts {
		parts[i].diskBytes = uint64(scale * float64(parts[i].diskBytes))
	}
	return parts, nil
}

func sumDiskBytes(ranges []sizedRange) (sum uint64) {
	for _, measured := range ranges {
		sum += measured.diskBytes
	}
	return sum
}

// halveRange cuts whole at the first row beyond the middle of its first and last keys. It returns nil
// if whole has fewer than two rows.
func (s *survey) halveRange(whole sizedRange) ([]sizedRange, error) {
	if whole.diskBytes == 0 || whole.largestIndex.Start == nil {
		return nil, nil
	}
	first, firstErr := s.findKey(whole.largestIndex, false)
	last, lastErr := s.findKey(whole.largestIndex, true)
	if err := cmp.Or(firstErr, lastErr); err != nil || first == nil || bytes.Compare(first, last) >= 0 {
		return nil, err
	}
	middle, err := s.findKey(kvkey.Span{Start: computeMiddleKey(first, last), End: whole.largestIndex.End}, false)
	if err != nil || middle == nil {
		return nil, err
	}
	halves := []sizedRange{{Range: whole.Range}, {Range: whole.Range}}
	halves[0].Span.End = kvkey.AppendRoutingKey(nil, middle)
	halves[1].Span.Start = halves[0].Span.End
	if err := s.measureRange(&halves[0]); err != nil {
		return halves, err
	}
	err = s.measureRange(&halves[1])
	return halves, err
}

// findKey returns the first or the last stored key of span, or nil.
func (s *survey) findKey(span kvkey.Span, isLast bool) (found []byte, err error) {
	err = s.store.Scan(span, isLast, func(key []byte, _ kvrow.Row, _ hlc.Timestamp) bool {
		found = bytes.Clone(key)
		return false
	})
	return found, err
}

// computeMiddleKey returns the mean of two keys, read as fractions in base 256.
func computeMiddleKey(first, last []byte) []byte {
	length := max(len(first), len(last)) + 1
	sum := new(big.Int)
	for _, key := range [][]byte{first, last} {
		value := new(big.Int).SetBytes(key)
		sum.Add(sum, value.Lsh(value, uint(8*(length-len(key)))))
	}
	return sum.Rsh(sum, 1).FillBytes(make([]byte, length))
}
