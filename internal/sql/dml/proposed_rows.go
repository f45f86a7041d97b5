package dml

import "regionsql/internal/sql/types"

// proposedRows are new rows that wait for a read which they share.
type proposedRows struct {
	// values holds one extended row for each of origins.
	values    []types.Value
	origins   []keyOrigins
	byteCount int
}

func (p *proposedRows) reset() { p.values, p.origins, p.byteCount = p.values[:0], p.origins[:0], 0 }

func (p *proposedRows) addRow(row []types.Value, origins keyOrigins) {
	p.values, p.origins = append(p.values, row...), append(p.origins, origins)
	p.byteCount += types.MeasureValues(row)
}

func (p *proposedRows) isFull() bool {
	return len(p.origins) >= maxBatchRows || p.byteCount >= maxBatchBytes
}

func (p *proposedRows) getRow(index int) []types.Value {
	width := len(p.values) / len(p.origins)
	return p.values[index*width:][:width]
}

// getRowsFrom returns a view of the rows from index on.
func (p *proposedRows) getRowsFrom(index int) proposedRows {
	return proposedRows{values: p.values[index*len(p.values)/len(p.origins):], origins: p.origins[index:]}
}
