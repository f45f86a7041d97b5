package mvcc

import (
	"bytes"
	"cmp"
	"slices"
	"sort"

	"regionsql/internal/kvkey"
)

// overlaySet finds overlays by their spans. It is immutable, and nil is the empty set.
type overlaySet struct {
	byStart []*overlay
	// maxEnds has the highest end of the spans in each prefix of byStart.
	maxEnds [][]byte
}

// newOverlaySet returns the set of byStart, which is sorted by the starts of the spans.
func newOverlaySet(byStart []*overlay) *overlaySet {
	if len(byStart) == 0 {
		return nil
	}
	s := &overlaySet{byStart, make([][]byte, len(byStart))}
	var maxEnd []byte
	for i, o := range byStart {
		if bytes.Compare(o.span.End, maxEnd) > 0 {
			maxEnd = o.span.End
		}
		s.maxEnds[i] = maxEnd
	}
	return s
}

func (s *overlaySet) listAll() []*overlay {
	if s == nil {
		return nil
	}
	return s.byStart
}

func (s *overlaySet) add(added *overlay) *overlaySet {
	all := s.listAll()
	index := sort.Search(len(all), func(i int) bool { return bytes.Compare(all[i].span.Start, added.span.Start) > 0 })
	return newOverlaySet(slices.Concat(all[:index], []*overlay{added}, all[index:]))
}

func (s *overlaySet) remove(isRemoved func(*overlay) bool) *overlaySet {
	return newOverlaySet(slices.DeleteFunc(slices.Clone(s.listAll()), isRemoved))
}

// listOverlapping returns the overlays that share a key with span, oldest first. The caller must not change the result.
func (s *overlaySet) listOverlapping(span kvkey.Span) []*overlay {
	if s == nil {
		return nil
	}
	return s.searchOverlapping(span)
}

func (s *overlaySet) searchOverlapping(span kvkey.Span) (found []*overlay) {
	end := sort.Search(len(s.byStart), func(i int) bool {
		if span.IsPoint() {
			return bytes.Compare(s.byStart[i].span.Start, span.Start) > 0
		}
		return bytes.Compare(s.byStart[i].span.Start, span.End) >= 0
	})
	for i := end - 1; i >= 0 && bytes.Compare(s.maxEnds[i], span.Start) > 0; i-- {
		switch {
		case bytes.Compare(s.byStart[i].span.End, span.Start) <= 0:
		case found == nil:
			found = s.byStart[i : i+1 : i+1] // A second one is appended to a copy.
		default:
			found = append(found, s.byStart[i])
		}
	}
	slices.SortFunc(found, func(a, b *overlay) int { return cmp.Compare(a.timestamp, b.timestamp) })
	return found
}
