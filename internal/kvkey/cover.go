package kvkey

import (
	"bytes"
	"slices"
)

// Cover is the smallest span per index that contains the keys added to it. It retains those keys.
type Cover struct{ bounds []keyBounds }

type keyBounds struct{ first, last []byte }

// Add extends the cover to key.
func (c *Cover) Add(key []byte) {
	index := slices.IndexFunc(c.bounds, func(bounds keyBounds) bool {
		return bytes.HasPrefix(key, bounds.first[:IndexPrefixLength])
	})
	switch {
	case index < 0:
		c.bounds = append(c.bounds, keyBounds{key, key})
	case bytes.Compare(key, c.bounds[index].last) > 0:
		c.bounds[index].last = key
	case bytes.Compare(key, c.bounds[index].first) < 0:
		c.bounds[index].first = key
	}
}

// Overlaps reports whether the cover shares a key with span.
func (c *Cover) Overlaps(span Span) bool {
	return slices.ContainsFunc(c.bounds, func(bounds keyBounds) bool {
		return span.Contains(bounds.first) ||
			bytes.Compare(bounds.first, span.Start) <= 0 && bytes.Compare(span.Start, bounds.last) <= 0
	})
}

// ListSpans returns the spans, which share no memory with the keys.
func (c *Cover) ListSpans() []Span {
	spans := make([]Span, len(c.bounds))
	for i, bounds := range c.bounds {
		spans[i] = Span{Start: bytes.Clone(bounds.first), End: append(bytes.Clone(bounds.last), 0)}
	}
	return spans
}

// CoverKeys returns the spans of the Cover of keys.
func CoverKeys(keys [][]byte) []Span {
	var cover Cover
	for _, key := range keys {
		cover.Add(key)
	}
	return cover.ListSpans()
}
