package exec

import (
	"bytes"
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/sql/inverted"
)

// A merge evaluates an inverted.Query on the entries of its tokens, which are each in primary key order. It reads a page
// of every token, and lets the pages that get farthest supply the candidates. So its cost follows the rarest tokens,
// with no statistics. The other tokens are then read as far as that is cheaper than testing the candidates' rows.

// entriesPerRowTest is about how many entries can be read in the time that reading and testing one row takes.
const entriesPerRowTest = 16

// tokenMerge is the state of a merge in one home.
type tokenMerge struct {
	// lists is parallel to the leaves of the query.
	lists []postingList
	// tokenEnd is the offset of the primary key in each key.
	tokenEnd int
}

// postingList has the entries that have been read and not yet consumed, and the scan that continues them.
type postingList struct {
	pairs []kv.Pair
	scan  kv.Scan
}

// candidateList includes each match whose primary key is below end.
type candidateList struct {
	pairs []kv.Pair
	end   []byte
}

var afterAllKeys = []byte{afterPrefix}

// mergeTokens sets the next page of each of the reader's scans from index start on.
func (r *indexReader) mergeTokens(start int, scans []kv.Scan, options kv.ReadOptions) error {
	t := r.tokens
	for _, scan := range r.scans[len(t.merges):] {
		t.merges = append(t.merges, newTokenMerge(scan.Span.Start[:kvkey.IndexPrefixLength], t.spans))
	}
	merges := t.merges[start:][:len(scans)]
	options.Join = nil
	err := r.extendPostingLists(merges, options, func(home int, list *postingList) int {
		if limit := max(minPageRows, scans[home].Limit); len(list.pairs) < limit/2 {
			return limit
		}
		return 0
	})
	if err != nil {
		return err
	}
	candidates := make([]candidateList, len(merges))
	for i := range merges {
		candidates[i], _ = merges[i].evaluate(t.query, merges[i].lists, afterAllKeys)
	}
	isExtended := false
	err = r.extendPostingLists(merges, options, func(home int, list *postingList) int {
		unknownPairs := merges[home].skipBelow(candidates[home].pairs, merges[home].getEnd(list))
		if len(unknownPairs) < minPageRows/4 {
			return 0
		}
		isExtended = true
		return min(entriesPerRowTest*len(unknownPairs), maxRequestRows)
	})
	for i := range merges {
		if isExtended {
			candidates[i], _ = merges[i].evaluate(t.query, merges[i].lists, candidates[i].end)
		}
		scans[i].Pairs, scans[i].Done = append(scans[i].Pairs[:0], candidates[i].pairs...), bytes.Equal(candidates[i].end, afterAllKeys)
		merges[i].advance(candidates[i].end)
	}
	return err
}

func newTokenMerge(indexPrefix []byte, spans []kvkey.Span) tokenMerge {
	m := tokenMerge{make([]postingList, len(spans)), len(indexPrefix) + len(spans[0].Start)}
	for i, span := range spans {
		m.lists[i].scan.Span = kvkey.Span{Start: slices.Concat(indexPrefix, span.Start), End: slices.Concat(indexPrefix, span.End)}
	}
	return m
}

// extendPostingLists reads up to getLimit further entries of each list, in one request.
func (r *indexReader) extendPostingLists(merges []tokenMerge, options kv.ReadOptions, getLimit func(home int, list *postingList) int) error {
	var lists []*postingList
	var scans []kv.Scan
	for home := range merges {
		for i := range merges[home].lists {
			if list := &merges[home].lists[i]; !list.scan.Done {
				if limit := getLimit(home, list); limit > 0 {
					lists, scans = append(lists, list), append(scans, kv.Scan{Span: list.scan.Span, Limit: limit})
				}
			}
		}
	}
	if len(scans) == 0 {
		return nil
	} else if err := r.s.Txn.Scan(r.s.Ctx, scans, options); err != nil {
		return err
	}
	for i, list := range lists {
		list.pairs, list.scan = append(list.pairs, scans[i].Pairs...), kv.Scan{Span: scans[i].Span, Done: scans[i].Done}
	}
	return nil
}

// getEnd returns the primary key up to which list is complete.
func (m *tokenMerge) getEnd(list *postingList) []byte {
	if list.scan.Done {
		return afterAllKeys
	}
	return list.scan.Span.Start[m.tokenEnd:]
}

func (m *tokenMerge) skipBelow(pairs []kv.Pair, primaryKey []byte) []kv.Pair {
	index, _ := slices.BinarySearchFunc(pairs, primaryKey, func(pair kv.Pair, primaryKey []byte) int {
		return bytes.Compare(pair.Key[m.tokenEnd:], primaryKey)
	})
	return pairs[index:]
}

// advance consumes the entries below end, also those that have not been read.
func (m *tokenMerge) advance(end []byte) {
	for i := range m.lists {
		list := &m.lists[i]
		if list.pairs = m.skipBelow(list.pairs, end); bytes.Compare(m.getEnd(list), end) < 0 {
			list.scan.Span.Start = slices.Concat(list.scan.Span.Start[:m.tokenEnd], end)
			list.scan.Done = bytes.Equal(end, afterAllKeys)
		}
	}
}

// evaluate returns the candidates below limit for query, whose leaves are at the start of lists, and the other lists.
func (m *tokenMerge) evaluate(query inverted.Query, lists []postingList, limit []byte) (candidateList, []postingList) {
	if query.IsLeaf() {
		end := slices.MinFunc([][]byte{m.getEnd(&lists[0]), limit}, bytes.Compare)
		pairs := lists[0].pairs
		return candidateList{pairs[:len(pairs)-len(m.skipBelow(pairs, end))], end}, lists[1:]
	}
	operands := make([]candidateList, len(query.Operands))
	for i, operand := range query.Operands {
		operands[i], lists = m.evaluate(operand, lists, limit)
	}
	slices.SortFunc(operands, func(a, b candidateList) int {
		if order := bytes.Compare(b.end, a.end); order != 0 {
			return order
		}
		return len(a.pairs) - len(b.pairs)
	})
	// Each match satisfies one of any sourceCount operands.
	sourceCount := len(operands) - query.MinCount + 1
	result := candidateList{end: operands[sourceCount-1].end}
	for {
		var next *kv.Pair
		primaryKey := result.end
		for _, source := range operands[:sourceCount] {
			if len(source.pairs) > 0 && bytes.Compare(source.pairs[0].Key[m.tokenEnd:], primaryKey) < 0 {
				next, primaryKey = &source.pairs[0], source.pairs[0].Key[m.tokenEnd:]
			}
		}
		if next == nil {
			return result, lists
		}
		missCount := 0
		for i := 0; i < len(operands) && (i < sourceCount || missCount < sourceCount); i++ {
			if !m.consume(&operands[i], primaryKey) {
				missCount++
			}
		}
		if missCount < sourceCount {
			result.pairs = append(result.pairs, *next)
		}
	}
}

// consume removes the candidates up to primaryKey, and reports whether that row may be a match.
func (m *tokenMerge) consume(list *candidateList, primaryKey []byte) bool {
	for ; len(list.pairs) > 0; list.pairs = list.pairs[1:] {
		if order := bytes.Compare(list.pairs[0].Key[m.tokenEnd:], primaryKey); order > 0 {
			return false
		} else if order == 0 {
			list.pairs = list.pairs[1:]
			return true
		}
	}
	return bytes.Compare(primaryKey, list.end) >= 0
}
