package tablestats

import (
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// maxColumnCount bounds the memory of a sample. Later columns have no statistics.
const maxColumnCount = 100

// sampledRows holds the values of a page, column by column. Each is a length byte and a key, which is empty for NULL.
type sampledRows struct {
	keys                string
	rowCount, byteCount int
}

// rowConverter produces sampledRows with one allocation each.
type rowConverter struct {
	decoder *table.Decoder
	values  []types.Value
	columns [][]byte
	buffer  []byte
}

func newRowConverter(layout *table.Layout) *rowConverter {
	return &rowConverter{decoder: layout.Primary().NewFullDecoder(), values: make([]types.Value, layout.Width),
		columns: make([][]byte, min(len(layout.Table.Columns), maxColumnCount))}
}

func (c *rowConverter) convertRows(pairs []kv.Pair) sampledRows {
	rows := sampledRows{byteCount: countBytes(pairs)}
	for _, pair := range pairs {
		if c.decoder.Decode(pair.Key, pair.Row, c.values) != nil {
			continue // A query that reads the row reports it.
		}
		rows.rowCount++
		for i, value := range c.values[:len(c.columns)] {
			c.addValue(i, value)
		}
	}
	c.buffer = c.buffer[:0]
	for i, column := range c.columns {
		c.buffer = append(c.buffer, column...)
		c.columns[i] = column[:0]
	}
	rows.keys = string(c.buffer)
	return rows
}

func (c *rowConverter) addValue(ordinal int, value types.Value) {
	if value.Kind() == types.JSONBKind {
		value = types.NewString(value.Text()) // The text is canonical, and much cheaper to encode.
	}
	c.buffer = c.buffer[:0]
	if !value.IsNull() {
		c.buffer = appendKey(c.buffer, value)
	}
	c.columns[ordinal] = append(append(c.columns[ordinal], byte(len(c.buffer))), c.buffer...)
}

// takeColumn removes the first column of r, and appends its values other than NULL.
func (r *sampledRows) takeColumn(values []sampledValue, pageIndex int) []sampledValue {
	for range r.rowCount {
		end := 1 + int(r.keys[0])
		if end > 1 {
			values = append(values, sampledValue{r.keys[1:end], pageIndex})
		}
		r.keys = r.keys[end:]
	}
	return values
}

// analyzeTable samples the rows of a table in homes. It assumes that the table's other homes have similar rows.
func analyzeTable(layout *table.Layout, homes []clusterid.RegionID, scan ScanFunc) (*Table, error) {
	var spans []kvkey.Span
	for _, home := range homes {
		spans = append(spans, layout.Primary().GetHomeSpan(home))
	}
	sampled, err := takeSample(spans, scan, newRowConverter(layout).convertRows)
	if err != nil {
		return nil, err
	}
	sampled.weight *= float64(len(layout.Homes)) / float64(len(homes))
	result := summarizeSample(layout, sampled)
	if len(homes) < len(layout.Homes) {
		delete(result.Columns, layout.Table.Locality.RegionColumn)
	}
	return result, nil
}

func summarizeSample(layout *table.Layout, sampled sample[sampledRows]) *Table {
	var sampledCount, byteCount float64
	for _, page := range sampled.pages {
		sampledCount += float64(page.rows.rowCount)
		byteCount += float64(page.rows.byteCount)
	}
	result := &Table{RowCount: sampledCount * sampled.weight, RowBytes: byteCount / max(1, sampledCount)}
	if sampledCount < minDescribedRows {
		return result
	}
	result.Columns = map[kvrow.ColumnID]*Column{}
	values := make([]sampledValue, 0, int(sampledCount))
	for ordinal := range min(len(layout.Table.Columns), maxColumnCount) {
		values = values[:0]
		for i := range sampled.pages {
			values = sampled.pages[i].rows.takeColumn(values, i)
		}
		result.Columns[layout.Table.Columns[ordinal].ID] = newColumn(values, sampledCount, result.RowCount)
	}
	return result
}
