package exec

import (
	"bytes"
	"cmp"
	"slices"

	"regionsql/internal/kv"
)

// InvertedScan reads the rows that have the tokens in the one prefix of Access, and may read others. Unless the access
// RequiresAllTokens, it yields a row once for each of those tokens that the row has.
type InvertedScan struct {
	Scan
	// TableScan runs instead if all of no tokens are required, as for @> '{}'.
	TableScan Scan
}

func (n *InvertedScan) Prepare(needed SlotSet) SlotSet {
	n.TableScan.Prepare(needed)
	return n.Scan.Prepare(needed)
}

func (n *InvertedScan) NewIterator(s *State) Iterator {
	return &invertedIterator{s: s, access: &n.Access, indexScan: n.Scan.NewIterator(s), tableScan: n.TableScan.NewIterator(s)}
}

type invertedIterator struct {
	Iterator
	s                    *State
	access               *IndexAccess
	indexScan, tableScan Iterator
}

func (it *invertedIterator) Open() error {
	tokens, err := it.access.Prefixes[0][0].Value.Eval(it.s)
	if err != nil {
		return err
	}
	if it.Iterator = it.indexScan; it.access.RequiresAllTokens && !tokens.IsNull() && len(tokens.Array().Elements) == 0 {
		it.Iterator = it.tableScan
	}
	return it.Iterator.Open()
}

// maxRequiredTokens bounds the spans of an intersection.
const maxRequiredTokens = 16

// scanIntersection advances scans, which are spans of the first required token, in one request. For each, it reads a
// page of every token from the same primary key on. The page that gets farthest supplies the pairs, less those that
// another page rules out. So the cost follows the rarest token, with no statistics.
func (r *indexReader) scanIntersection(scans []kv.Scan, options kv.ReadOptions) error {
	tokenEnd := kv.IndexPrefixLength + len(r.requiredTokens[0].Start)
	var tokenScans []kv.Scan
	for _, scan := range scans {
		prefix, primaryKey := scan.Span.Start[:kv.IndexPrefixLength], scan.Span.Start[tokenEnd:]
		for _, token := range r.requiredTokens {
			span := kv.Span{Start: slices.Concat(prefix, token.Start, primaryKey), End: slices.Concat(prefix, token.End)}
			tokenScans = append(tokenScans, kv.Scan{Span: span, Limit: max(minPageRows, scan.Limit/len(r.requiredTokens)), Done: scan.Done})
		}
	}
	options.Join = nil
	if err := r.s.Txn.Scan(r.s.Ctx, tokenScans, options); err != nil {
		return err
	}
	for i := range scans {
		intersectPages(&scans[i], tokenScans[i*len(r.requiredTokens):][:len(r.requiredTokens)], tokenEnd)
	}
	return nil
}

// intersectPages sets the page and the position of result. In each key, the primary key starts at tokenEnd.
func intersectPages(result *kv.Scan, tokenScans []kv.Scan, tokenEnd int) {
	getUnreadStart := func(scan kv.Scan) []byte {
		if scan.Done {
			return []byte{afterPrefix}
		}
		return scan.Span.Start[tokenEnd:]
	}
	farthest := slices.MaxFunc(tokenScans, func(a, b kv.Scan) int {
		return cmp.Or(bytes.Compare(getUnreadStart(a), getUnreadStart(b)), len(b.Pairs)-len(a.Pairs))
	})
	result.Pairs, result.Done = result.Pairs[:0], farthest.Done
	result.Span.Start = slices.Concat(result.Span.Start[:tokenEnd], getUnreadStart(farthest))
	comparePair := func(pair kv.Pair, primaryKey []byte) int { return bytes.Compare(pair.Key[tokenEnd:], primaryKey) }
	for _, pair := range farthest.Pairs {
		lacksRow := func(scan kv.Scan) bool {
			_, isFound := slices.BinarySearchFunc(scan.Pairs, pair.Key[tokenEnd:], comparePair)
			return !isFound && comparePair(pair, getUnreadStart(scan)) < 0
		}
		if !slices.ContainsFunc(tokenScans, lacksRow) {
			result.Pairs = append(result.Pairs, pair)
		}
	}
}
