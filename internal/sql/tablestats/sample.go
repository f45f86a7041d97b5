package tablestats

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"strings"

	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
)

const (
	// Each level of a sample reads a page of pageRowCount rows from at most maxSpanCount spans.
	pageRowCount = 16
	maxSpanCount = 512
	// maxLevelCount bounds the work for any keys. Evenly spread ones need 26 levels for a billion rows.
	maxLevelCount = 96
	// maxScanBytes is what one call of a ScanFunc should return. A page has at least one row, however wide that is.
	maxScanBytes = 16 << 20
)

// ScanFunc is kv.Txn.Scan. Its calls need not share a snapshot.
type ScanFunc func(scans []kv.Scan) error

// sample is a set of pages in key order, each of which stands for weight pages of the index.
type sample[Rows any] struct {
	pages  []page[Rows]
	weight float64
}

// page is a run of adjacent rows.
type page[Rows any] struct {
	firstKey string
	rows     Rows
}

// takeSample reads a number of rows that is logarithmic in the size of spans. Each level reads the first page of
// every span and halves the rest. Once there are too many spans, it keeps a random half of them, and half
// of the pages so far. So every row is in the result with the probability 1/weight, and a small index is read whole.
func takeSample[Rows any](spans []kvkey.Span, scan ScanFunc, convertRows func([]kv.Pair) Rows) (sample[Rows], error) {
	result := sample[Rows]{weight: 1}
	// With a fixed seed, all nodes draw the same sample of the same rows.
	random := rand.New(rand.NewPCG(0, 0))
	reader := pageReader{scan: scan}
	for level := 0; level < maxLevelCount && len(spans) > 0; level++ {
		if len(spans) > maxSpanCount {
			spans = keepRandomHalf(random, spans)
			result.pages = keepRandomHalf(random, result.pages)
			result.weight *= 2
		}
		var err error
		spans, err = reader.readLevel(spans, func(pairs []kv.Pair) {
			result.pages = append(result.pages, page[Rows]{string(pairs[0].Key), convertRows(pairs)})
		})
		if err != nil {
			return result, err
		}
		slices.SortFunc(result.pages, func(a, b page[Rows]) int { return strings.Compare(a.firstKey, b.firstKey) })
	}
	return result, nil
}

// keepRandomHalf keeps one of every two adjacent elements, so that the result is spread evenly over the keys.
func keepRandomHalf[T any](random *rand.Rand, elements []T) (kept []T) {
	for pair := range slices.Chunk(elements, 2) {
		index := random.IntN(2)
		if index < len(pair) {
			kept = append(kept, pair[index])
		}
	}
	return kept
}

// pageReader sizes its calls of scan by the widest pages so far.
type pageReader struct {
	scan         ScanFunc
	maxSpanBytes int
}

// readLevel is readFirstPages for any number of spans.
func (r *pageReader) readLevel(spans []kvkey.Span, visit func([]kv.Pair)) (halves []kvkey.Span, _ error) {
	for len(spans) > 0 {
		count := min(max(maxScanBytes/(r.maxSpanBytes+1), 1), len(spans))
		added, err := r.readFirstPages(spans[:count], visit)
		if err != nil {
			return nil, err
		}
		halves, spans = append(halves, added...), spans[count:]
	}
	return halves, nil
}

// readFirstPages visits the first page of each of spans, and returns the halves of what remains of them.
func (r *pageReader) readFirstPages(spans []kvkey.Span, visit func([]kv.Pair)) (halves []kvkey.Span, err error) {
	scans := make([]kv.Scan, 0, 2*len(spans))
	for _, span := range spans {
		scans = append(scans, kv.Scan{Span: span, Limit: pageRowCount}, kv.Scan{Span: span, Limit: 1, Reverse: true})
	}
	if err := r.scan(scans); err != nil {
		return nil, err
	}
	for pair := range slices.Chunk(scans, 2) {
		forward, backward := pair[0], pair[1]
		r.maxSpanBytes = max(r.maxSpanBytes, countBytes(forward.Pairs)+countBytes(backward.Pairs))
		if len(forward.Pairs) > 0 {
			visit(forward.Pairs)
		}
		rest := kvkey.Span{Start: bytes.Clone(forward.Span.Start), End: bytes.Clone(forward.Span.End)}
		switch {
		case forward.Done:
		case len(backward.Pairs) > 0:
			halves = append(halves, halveSpan(rest, backward.Pairs[0].Key)...)
		default: // The last range of the span has no rows.
			halves = append(halves, kvkey.Span{Start: rest.Start, End: bytes.Clone(backward.Span.End)})
		}
	}
	return slices.DeleteFunc(halves, kvkey.Span.IsEmpty), nil
}

// halveSpan divides span by the first byte in which its start and lastKey differ. Unlike the arithmetic middle,
// that separates integers of different lengths at once, instead of giving most spans to the few short ones.
func halveSpan(span kvkey.Span, lastKey []byte) []kvkey.Span {
	offset := countCommonBytes(string(span.Start), string(lastKey))
	if offset == len(lastKey) || offset == len(span.Start) {
		return []kvkey.Span{span}
	}
	middleByte := (int(span.Start[offset]) + int(lastKey[offset]) + 1) / 2
	before, inside, _ := span.Cut(kvkey.Span{
		Start: append(bytes.Clone(lastKey[:offset]), byte(middleByte)), End: span.End,
	})
	return []kvkey.Span{before, inside}
}

// EstimateBytes returns the size of the keys and rows in spans, before compression and replication.
func EstimateBytes(spans []kvkey.Span, scan ScanFunc) (int64, error) {
	sampled, err := takeSample(spans, scan, countBytes)
	byteCount := 0
	for _, sampledPage := range sampled.pages {
		byteCount += sampledPage.rows
	}
	return int64(float64(byteCount) * sampled.weight), err
}

func countBytes(pairs []kv.Pair) (byteCount int) {
	for _, pair := range pairs {
		byteCount += len(pair.Key) + len(pair.Row)
	}
	return byteCount
}
