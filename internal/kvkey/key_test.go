package kvkey

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/tidwall/btree"
)

// listTestKeys returns sorted keys of one index.
func listTestKeys(keyspace, index uint32) (keys [][]byte) {
	for _, suffix := range []string{"", "\x00", "a", "a\x00", "ab", "b", "\xfe\xff"} {
		keys = append(keys, append(AppendIndexPrefix(nil, Partition{1, 2}, keyspace, index), suffix...))
	}
	return keys
}

// listSpans returns every non-empty span between two of the sorted keys.
func listSpans(keys [][]byte) (spans []Span) {
	for i, start := range keys {
		for _, end := range keys[i+1:] {
			spans = append(spans, Span{start, end})
		}
	}
	return spans
}

func TestSpanOperationsMatchEnumeration(t *testing.T) {
	keys := listTestKeys(16, 1)
	spans := listSpans(keys)
	for _, key := range keys {
		spans = append(spans, Span{Start: key})
	}
	for _, span := range spans {
		for _, other := range spans {
			isShared := func(key []byte) bool { return span.Contains(key) && other.Contains(key) }
			if span.Overlaps(other) != slices.ContainsFunc(keys, isShared) {
				t.Fatalf("%q.Overlaps(%q) is wrong", span, other)
			}
			if span.IsPoint() || other.IsPoint() {
				continue
			}
			before, inside, after := span.Cut(other)
			for _, key := range keys {
				if inside.Contains(key) != isShared(key) ||
					before.Contains(key) != (span.Contains(key) && bytes.Compare(key, other.Start) < 0) ||
					after.Contains(key) != (span.Contains(key) && bytes.Compare(key, other.End) >= 0) {
					t.Fatalf("%q.Cut(%q) has key %q in the wrong part", span, other, key)
				}
			}
		}
	}
}

func TestIndexSpanHoldsTheKeysOfItsRoutingSpan(t *testing.T) {
	var routingKeys [][]byte
	for _, key := range slices.Concat(listTestKeys(16, 9), listTestKeys(17, 9), listTestKeys(18, 9)) {
		routingKeys = append(routingKeys, AppendRoutingKey(nil, key))
	}
	keys := listTestKeys(17, 1)
	for _, routingSpan := range append(listSpans(routingKeys), GetPartition(keys[0]).RoutingSpan()) {
		span, overlaps := GetIndexSpan(keys[0], routingSpan)
		for _, key := range keys {
			if (overlaps && span.Contains(key)) != routingSpan.Contains(AppendRoutingKey(nil, key)) {
				t.Fatalf("span %q of routing span %q is wrong about key %q", span, routingSpan, key)
			}
		}
	}
}

func TestIterateSpanMatchesFilter(t *testing.T) {
	keys, tree := listTestKeys(16, 1), new(btree.Map[string, []byte])
	for _, key := range keys {
		tree.Set(ViewKey(key), key)
	}
	for _, span := range listSpans(keys) {
		expected := slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool { return !span.Contains(key) })
		for _, reverse := range []bool{false, true} {
			if actual := slices.Collect(IterateSpan(tree, span, reverse)); !slices.EqualFunc(actual, expected, bytes.Equal) {
				t.Fatalf("span %q, reverse %t: got %q, expected %q", span, reverse, actual, expected)
			}
			slices.Reverse(expected)
		}
	}
}

func TestCoverIsTheSmallestSpanPerIndex(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	for range 200 {
		var cover Cover
		var covered [][]byte
		indexes := [][][]byte{listTestKeys(16, 2), listTestKeys(16, 1)}
		for _, keys := range indexes {
			positions := random.Perm(len(keys))[:1+random.IntN(3)]
			for _, position := range positions {
				cover.Add(keys[position])
			}
			covered = append(covered, keys[slices.Min(positions):slices.Max(positions)+1]...)
		}
		for _, span := range slices.Concat(listSpans(indexes[0]), listSpans(indexes[1])) {
			expected := slices.ContainsFunc(covered, span.Contains)
			if cover.Overlaps(span) != expected || slices.ContainsFunc(cover.ListSpans(), span.Overlaps) != expected {
				t.Fatalf("cover %q: expected overlap with %q to be %t", cover.ListSpans(), span, expected)
			}
		}
	}
}
