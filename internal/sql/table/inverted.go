package table

import (
	"slices"

	"regionsql/internal/sql/inverted"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// addTokenColumn starts the key of an inverted index.
func (x *Index) addTokenColumn() {
	l := x.Layout
	for _, column := range x.Columns {
		source := KeyColumn{Ordinal: l.Width, Expression: column.Expression, Type: column.Type}
		if column.Expression != "" {
			l.Width++
		} else {
			source.Ordinal, source.Type = l.Table.GetOrdinal(column.Column), l.Table.GetColumn(column.Column).Type
		}
		x.TokenSources = append(x.TokenSources, source)
	}
	x.KeyColumns = []KeyColumn{{Ordinal: l.Width, Type: types.Int8}}
	l.Width++
}

// GetInvertedColumn describes TokenSources[position].
func (x *Index) GetInvertedColumn(position int) inverted.Column {
	return inverted.Column{
		Position: position, Type: x.TokenSources[position].Type, OmitsKeys: x.Columns[position].OperatorClass == schema.JSONPathClassName,
	}
}

// ListTokens returns the distinct tokens of row in increasing order, in buffer's capacity.
func (x *Index) ListTokens(buffer []inverted.Token, row []types.Value) []inverted.Token {
	tokens := buffer[:0]
	for i, source := range x.TokenSources {
		tokens = x.GetInvertedColumn(i).AppendTokens(tokens, row[source.Ordinal])
	}
	slices.Sort(tokens)
	return slices.Compact(tokens)
}

// SetToken selects the entry of row whose key AppendKey builds.
func (x *Index) SetToken(row []types.Value, token inverted.Token) {
	row[x.KeyColumns[0].Ordinal] = types.NewInt(int64(token))
}
