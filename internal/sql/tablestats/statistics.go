// Package tablestats estimates the row count of each table and the distribution of each column, for the planner.
//
// Each node samples for itself and keeps the results in memory. So statistics add nothing to any log, conflict with
// no transaction, and store no value outside the regions that have its row (journal/design/table-statistics.md).
package tablestats

import (
	"cmp"
	"encoding/binary"
	"hash/crc32"
	"iter"
	"math"
	"slices"
	"sort"
	"strings"

	"regionsql/internal/kvrow"
	"regionsql/internal/sql/types"
)

const (
	// minDescribedRows is the size below which a table has only a row count: its next rows may be quite different.
	minDescribedRows = 100
	// maxStepCount bounds a histogram. Every value with a larger share than one step is a step's key.
	maxStepCount = 200
	// minFrequentCount is the number of sampled pages with a value from which its sampled frequency is trusted.
	minFrequentCount = 8
	// maxKeyPrefixBytes is the part of a long value that keeps its order. A checksum stands for the rest.
	maxKeyPrefixBytes = 60
)

// Table describes the rows of one table. It is immutable.
type Table struct {
	RowCount float64
	// RowBytes is the average size of a row with its key.
	RowBytes float64
	// Columns lacks the columns about which nothing is known.
	Columns map[kvrow.ColumnID]*Column
}

// Column is the distribution of one column. All fractions are of the table's rows.
type Column struct {
	NullFraction  float64
	DistinctCount float64
	// MaxFraction bounds the results of EstimateEqual.
	MaxFraction float64
	// rareFraction is the share of each value that is not frequent.
	rareFraction float64
	// steps is a histogram of equal depth, from the lowest to the highest sampled value.
	steps []step
}

type step struct {
	key                          string
	belowFraction, equalFraction float64
	isFrequent                   bool
}

// appendKey appends a bounded key that, apart from values with a long common prefix, has the order of value.
func appendKey(buffer []byte, value types.Value) []byte {
	key := types.AppendKey(buffer, value, types.KeyOrder{})
	if len(key) <= maxKeyPrefixBytes {
		return key
	}
	return binary.BigEndian.AppendUint32(key[:maxKeyPrefixBytes], crc32.ChecksumIEEE(key))
}

// findStep returns the first step whose key is at least key.
func (c *Column) findStep(key []byte) (index int, isEqual bool) {
	index = sort.Search(len(c.steps), func(i int) bool { return c.steps[i].key >= string(key) })
	return index, index < len(c.steps) && c.steps[index].key == string(key)
}

// EstimateEqual returns the fraction of the rows that equal value.
func (c *Column) EstimateEqual(value types.Value) float64 {
	if value.IsNull() {
		return 0
	}
	index, isEqual := c.findStep(appendKey(nil, value))
	if isEqual && c.steps[index].isFrequent {
		return c.steps[index].equalFraction
	}
	return c.rareFraction
}

// EstimateMatchingText returns the fraction of the rows of a text column for which matches is true.
func (c *Column) EstimateMatchingText(matches func(string) bool) (fraction float64) {
	end := 0.0
	for _, s := range c.steps {
		// A step also stands for the rows since the previous one. Its key has a tag and a terminator.
		start := end
		end = s.belowFraction + s.equalFraction
		if matches(strings.ToValidUTF8(s.key[1:max(1, min(len(s.key)-2, maxKeyPrefixBytes))], "")) {
			fraction += end - start
		}
	}
	return fraction
}

// EstimateBelow returns the fraction of the rows that are less than value or, with isInclusive, equal to it.
func (c *Column) EstimateBelow(value types.Value, isInclusive bool) float64 {
	return c.estimateBelowKey(appendKey(nil, value), isInclusive)
}

func (c *Column) estimateBelowKey(key []byte, isInclusive bool) float64 {
	index, isEqual := c.findStep(key)
	switch {
	case index == len(c.steps):
		return 1 - c.NullFraction
	case isEqual && isInclusive:
		return c.steps[index].belowFraction + c.steps[index].equalFraction
	case isEqual || index == 0:
		return c.steps[index].belowFraction
	}
	lower, upper := c.steps[index-1], c.steps[index]
	start := lower.belowFraction + lower.equalFraction
	return start + (upper.belowFraction-start)*interpolateKey(lower.key, string(key), upper.key)
}

// interpolateKey returns the position of key between lower, at 0, and upper, at 1.
func interpolateKey(lower, key, upper string) float64 {
	offset := countCommonBytes(lower, upper)
	start := readNumber(lower, offset)
	return float64(readNumber(key, offset)-start) / float64(max(1, readNumber(upper, offset)-start))
}

func countCommonBytes(a, b string) (count int) {
	for count < min(len(a), len(b)) && a[count] == b[count] {
		count++
	}
	return count
}

// readNumber returns the eight bytes of key from offset, padded with zeros.
func readNumber(key string, offset int) uint64 {
	var digits [8]byte
	copy(digits[:], key[offset:])
	return binary.BigEndian.Uint64(digits[:])
}

// sampledValue is a value other than NULL, with the page of adjacent rows that it came from.
type sampledValue struct {
	key  string
	page int
}

// valueCount says how many sampled rows and pages have a value. Its first two pages count as one if they are
// consecutive, because a few adjacent rows may lie in both.
type valueCount struct {
	key                 string
	rowCount, pageCount int
}

// countValues iterates over the distinct ones of the sorted values.
func countValues(values []sampledValue) iter.Seq[valueCount] {
	return func(yield func(valueCount) bool) {
		for rest := values; len(rest) > 0; {
			count := valueCount{key: rest[0].key, rowCount: 1, pageCount: 1}
			for i := 1; i < len(rest) && rest[i].key == count.key; i++ {
				count.rowCount++
				if rest[i].page > max(rest[0].page+1, rest[i-1].page) {
					count.pageCount++
				}
			}
			if !yield(count) {
				return
			}
			rest = rest[count.rowCount:]
		}
	}
}

// estimateDistinctCount is the first-order jackknife of Haas and Stokes. It counts a value once for each
// page, because equal values in adjacent rows say nothing about the rest of the table.
func estimateDistinctCount(values []sampledValue, sampledFraction float64) float64 {
	var distinctCount, occurrenceCount, singletonCount float64
	for count := range countValues(values) {
		distinctCount++
		occurrenceCount += float64(count.pageCount)
		if count.pageCount == 1 {
			singletonCount++
		}
	}
	return max(1, distinctCount/(1-(1-sampledFraction)*singletonCount/max(1, occurrenceCount)))
}

// newColumn summarizes the values of sampledCount of a table's rowCount rows.
func newColumn(values []sampledValue, sampledCount, rowCount float64) *Column {
	slices.SortFunc(values, func(a, b sampledValue) int { return cmp.Or(strings.Compare(a.key, b.key), a.page-b.page) })
	c := &Column{
		NullFraction:  1 - float64(len(values))/sampledCount,
		DistinctCount: estimateDistinctCount(values, sampledCount/rowCount),
	}
	rareFraction, rareCount := 1-c.NullFraction, c.DistinctCount
	rowsPerStep := len(values) / maxStepCount
	if c.DistinctCount <= maxStepCount {
		rowsPerStep = 0
	}
	belowCount, nextStepAt := 0, 0
	for count := range countValues(values) {
		added := step{count.key, float64(belowCount) / sampledCount, float64(count.rowCount) / sampledCount, false}
		belowCount += count.rowCount
		if belowCount <= nextStepAt && belowCount < len(values) {
			continue
		}
		added.isFrequent = count.pageCount >= minFrequentCount || sampledCount == rowCount
		if added.isFrequent {
			rareFraction -= added.equalFraction
			rareCount--
			c.MaxFraction = max(c.MaxFraction, added.equalFraction)
		}
		added.key = strings.Clone(added.key) // It is part of a whole page.
		c.steps = append(c.steps, added)
		nextStepAt = belowCount + rowsPerStep
	}
	c.rareFraction = max(rareFraction/max(1, rareCount), 1/rowCount)
	c.MaxFraction = max(c.MaxFraction, c.rareFraction)
	return c
}

// Statistics replace the earlier ones, and plans are compiled again, once a count has changed by maxCountRatio or
// maxShiftedFraction of the rows have moved within a histogram. Both are well above the sampling error.
const (
	maxCountRatio      = 2
	maxShiftedFraction = 0.1
)

func areSimilarCounts(a, b float64) bool { return max(a, b) <= maxCountRatio*max(1, min(a, b)) }

func (t *Table) isSimilarTo(other *Table) bool {
	if !areSimilarCounts(t.RowCount, other.RowCount) || len(t.Columns) != len(other.Columns) {
		return false
	}
	for id, column := range t.Columns {
		if other.Columns[id] == nil || !column.isSimilarTo(other.Columns[id]) {
			return false
		}
	}
	return true
}

func (c *Column) isSimilarTo(other *Column) bool {
	isShifted := func(s step) bool {
		return math.Abs(s.belowFraction-other.estimateBelowKey([]byte(s.key), false)) > maxShiftedFraction ||
			math.Abs(s.belowFraction+s.equalFraction-other.estimateBelowKey([]byte(s.key), true)) > maxShiftedFraction
	}
	return areSimilarCounts(c.DistinctCount, other.DistinctCount) &&
		math.Abs(c.NullFraction-other.NullFraction) <= maxShiftedFraction && !slices.ContainsFunc(c.steps, isShifted)
}
