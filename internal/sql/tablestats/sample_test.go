package tablestats

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/sql/types"
	"regionsql/internal/testutil"
)

// sortedKeys is an index without values that counts the rows read from it.
type sortedKeys struct {
	keys      [][]byte
	readCount int
}

func newSortedKeys(rowCount int, listKeyValues func(row int) []types.Value) *sortedKeys {
	index := &sortedKeys{}
	for row := range rowCount {
		var key []byte
		for _, value := range listKeyValues(row) {
			key = types.AppendKey(key, value, types.KeyOrder{})
		}
		index.keys = append(index.keys, key)
	}
	slices.SortFunc(index.keys, bytes.Compare)
	return index
}

func (x *sortedKeys) scan(scans []kv.Scan) error {
	for i := range scans {
		scan := &scans[i]
		start, _ := slices.BinarySearchFunc(x.keys, scan.Span.Start, bytes.Compare)
		end, _ := slices.BinarySearchFunc(x.keys, scan.Span.End, bytes.Compare)
		scan.Done = end-start < scan.Limit
		switch {
		case scan.Done:
		case scan.Reverse:
			start = end - scan.Limit
			scan.Span.End = x.keys[start]
		default:
			end = start + scan.Limit
			scan.Span.Start = append(bytes.Clone(x.keys[end-1]), 0)
		}
		for _, key := range x.keys[start:end] {
			scan.Pairs = append(scan.Pairs, kv.Pair{Key: key})
		}
		x.readCount += end - start
	}
	return nil
}

func (x *sortedKeys) takeSample(t *testing.T) sample[[]kv.Pair] {
	sampled, err := takeSample([]kvkey.Span{kvkey.PrefixSpan(nil)}, x.scan, slices.Clone[[]kv.Pair])
	testutil.RequireNoError(t, err)
	return sampled
}

func listIntegers(numbers ...int) (values []types.Value) {
	for _, number := range numbers {
		values = append(values, types.NewInt(int64(number)))
	}
	return values
}

func expectWithin(t *testing.T, name string, actual, expected, maxRatio float64) {
	t.Helper()
	t.Logf("%s is %.5g, expected %.5g", name, actual, expected)
	if actual > expected*maxRatio || expected > actual*maxRatio {
		t.Errorf("%s is not within a factor of %g", name, maxRatio)
	}
}

func TestSampleEstimatesTheRowCountOfAnyKeys(t *testing.T) {
	const maxReadCount = 150_000
	random := rand.New(rand.NewPCG(1, 0))
	for _, test := range []struct {
		name          string
		listKeyValues func(row int) []types.Value
	}{
		{"serial", func(row int) []types.Value { return listIntegers(row) }},
		{"random", func(int) []types.Value { return listIntegers(random.Int()) }},
		{"clustered", func(row int) []types.Value { return listIntegers(row%7<<50 + row) }},
		{"text", func(row int) []types.Value { return []types.Value{types.NewString(fmt.Sprint("user", row))} }},
		{"skewed tenants", func(row int) []types.Value { return listIntegers(int(100*math.Pow(random.Float64(), 4)), row) }},
	} {
		for _, rowCount := range []int{0, 5000, 400_000} {
			maxRatio := 1.0
			if rowCount > pageRowCount*maxSpanCount {
				maxRatio = 1.25
			}
			index := newSortedKeys(rowCount, test.listKeyValues)
			sampled := index.takeSample(t)
			estimate := 0.0
			for _, page := range sampled.pages {
				estimate += float64(len(page.rows)) * sampled.weight
			}
			expectWithin(t, "the row count of "+test.name, estimate, float64(rowCount), maxRatio)
			if index.readCount > maxReadCount {
				t.Errorf("%s: read %d rows, expected at most %d", test.name, index.readCount, maxReadCount)
			}
		}
	}
}

func TestColumnEstimates(t *testing.T) {
	const rowCount = 400_000
	sampled := newSortedKeys(rowCount, func(row int) []types.Value { return listIntegers(row) }).takeSample(t)
	describe := func(getValue func(row int) types.Value) *Column {
		var values []sampledValue
		for index, page := range sampled.pages {
			for _, pair := range page.rows {
				row, _, err := types.DecodeKey(pair.Key, types.Int8)
				testutil.RequireNoError(t, err)
				values = append(values, sampledValue{string(appendKey(nil, getValue(int(row.Int())))), index})
			}
		}
		return newColumn(values, float64(len(values)), rowCount)
	}
	random := rand.New(rand.NewPCG(1, 0))
	drawSkewed := func(int) types.Value { return types.NewInt(int64(1000 * math.Pow(random.Float64(), 3))) }
	skewed := describe(drawSkewed)
	expectWithin(t, "the share of a frequent value", skewed.EstimateEqual(types.NewInt(0)), 0.1, 1.2)
	expectWithin(t, "the share of a rare value", skewed.EstimateEqual(types.NewInt(900)), 0.00036, 3)
	expectWithin(t, "the distinct count of skewed values", skewed.DistinctCount, 1000, 1.2)
	ascending := describe(func(row int) types.Value { return types.NewInt(int64(row / 3)) })
	expectWithin(t, "the distinct count of adjacent duplicates", ascending.DistinctCount, rowCount/3, 2)
	between := ascending.EstimateBelow(types.NewInt(104_000), false) -
		ascending.EstimateBelow(types.NewInt(100_000), false)
	expectWithin(t, "the share of a range", between, 0.03, 1.5)
	long := describe(func(row int) types.Value { return types.NewString(fmt.Sprint(strings.Repeat("x", 200), row)) })
	expectWithin(t, "the distinct count of long values", long.DistinctCount, rowCount, 1.2)
	if !skewed.isSimilarTo(describe(drawSkewed)) {
		t.Error("two samples of one distribution are not similar")
	}
	if skewed.isSimilarTo(describe(func(row int) types.Value { return types.NewInt(int64(row % 1000)) })) {
		t.Error("a skewed and a uniform distribution are similar")
	}
}

func TestPacedScansUseABoundedShareOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var busyTime time.Duration
		startTime := time.Now()
		scan := paceScans(t.Context(), func([]kv.Scan) error {
			time.Sleep(time.Millisecond)
			busyTime += time.Millisecond
			return nil
		})
		testutil.RequireNoError(t, scan(make([]kv.Scan, 100*maxRequestScans)))
		expectWithin(t, "the busy share", busyTime.Seconds()/time.Since(startTime).Seconds(), 0.02, 1.05)
	})
}

func TestSampleOfWideRowsReadsFewAtATime(t *testing.T) {
	const rowCount = 2000
	index, row := newSortedKeys(rowCount, func(row int) []types.Value { return listIntegers(row) }), make([]byte, 256<<10)
	estimate, err := EstimateBytes([]kvkey.Span{kvkey.PrefixSpan(nil)}, func(scans []kv.Scan) error {
		byteCount, err := 0, index.scan(scans)
		for _, scan := range scans {
			for i := range scan.Pairs {
				scan.Pairs[i].Row, byteCount = row, byteCount+len(row)
			}
		}
		if byteCount > maxScanBytes {
			t.Fatalf("one call returns %d bytes, expected at most %d", byteCount, maxScanBytes)
		}
		return err
	})
	if count := int(estimate) / len(row); err != nil || count != rowCount {
		t.Errorf("the estimate is the size of %d rows with the error %v, expected %d", count, err, rowCount)
	}
}
