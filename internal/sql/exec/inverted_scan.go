package exec

import (
	"slices"

	"regionsql/internal/kvkey"
	"regionsql/internal/sql/inverted"
	"regionsql/internal/sql/types"
)

// TokenSearch is a filter that an inverted index supports.
type TokenSearch struct {
	inverted.Search
	Operand Expr
}

// InvertedScan reads the rows that satisfy all Searches of Access. It may read others, and may repeat a row.
type InvertedScan struct {
	Scan
	// TableScan runs instead if a match need not have any token, as for @> '{}'.
	TableScan Scan
}

func (n *InvertedScan) Prepare(needed SlotSet) SlotSet {
	n.TableScan.Prepare(needed)
	return n.Scan.Prepare(needed)
}

func (n *InvertedScan) NewIterator(s *State) Iterator {
	return &invertedIterator{indexScan: scanIterator{indexReader: n.newReader(s)}, tableScan: n.TableScan.NewIterator(s)}
}

type invertedIterator struct {
	Iterator
	indexScan scanIterator
	tableScan Iterator
}

func (it *invertedIterator) Open() error {
	s, access := it.indexScan.s, it.indexScan.access
	queries := make([]inverted.Query, len(access.Searches))
	for i, search := range access.Searches {
		operand, err := search.Operand.Eval(s)
		if err != nil {
			return err
		}
		queries[i] = search.BuildQuery(operand, s.GetSimilarityThreshold(search.Operator))
	}
	if query := inverted.Intersect(queries...); query.AcceptsAll() {
		it.Iterator = it.tableScan
	} else {
		it.Iterator, it.indexScan.tokens = &it.indexScan, newTokenReader(query, access.Index.KeyColumns[0].Order)
	}
	return it.Iterator.Open()
}

// maxMergedTokens bounds the spans of a merge.
const maxMergedTokens = 128

// tokenReader is the state of an indexReader of an inverted index. That merges the entries of several tokens if it can.
// Otherwise it reads spans, one of which has each match.
type tokenReader struct {
	// spans lack the index prefix. In a merge they are those of the leaves of query.
	spans []kvkey.Span
	query inverted.Query
	// merges is parallel to the reader's scans, which each stand for one home.
	merges []tokenMerge
}

func newTokenReader(query inverted.Query, order types.KeyOrder) *tokenReader {
	t := &tokenReader{query: query.RemoveRanges()}
	leaves := t.query.AppendLeaves(nil)
	if len(leaves) == 0 || len(leaves) > maxMergedTokens {
		leaves, _ = query.ListCoveringLeaves()
		t.query = inverted.Query{}
	}
	for _, leaf := range leaves {
		t.spans = append(t.spans, kvkey.Span{
			Start: types.AppendKey(nil, types.NewInt(int64(leaf.First)), order),
			End:   append(types.AppendKey(nil, types.NewInt(int64(leaf.Last)), order), afterPrefix),
		})
	}
	return t
}

func (t *tokenReader) isMerging() bool { return t != nil && len(t.query.Operands) > 0 }

// listGroupSpans returns the span of each group of the reader.
func (t *tokenReader) listGroupSpans() []kvkey.Span {
	if t.isMerging() {
		return slices.Clone(t.spans[:1])
	}
	return slices.Clone(t.spans)
}
