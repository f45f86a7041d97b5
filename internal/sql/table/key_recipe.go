package table

import (
	"errors"
	"math"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/types"
)

// A key recipe lets a node without the table's descriptor derive a primary key from an entry of a secondary
// index. It is the primary index's prefix without the home, and then for each key column:
//
//	flags (1 byte) | index in recipeTypes (1) | position in the entry's key, or column ID in its value (1)
const (
	homeLength        = 1
	recipeColumnBytes = 3
)

const (
	recipeDescending = 1 << iota
	recipeInValue
)

// recipeTypes has one type for each kind of value that a recipe supports.
var recipeTypes = []types.Type{types.Int8, types.Text, types.UUID}

var errRecipeMismatch = errors.New("the key recipe does not match the index entry")

// NewKeyRecipe returns the kv.IndexJoin.KeyRecipe of the secondary index x, or nil if its table has none.
func (x *Index) NewKeyRecipe() []byte {
	primary := x.Layout.Primary()
	recipe := primary.AppendPrefix(nil, clusterid.GlobalHome)[homeLength:]
	for _, column := range primary.KeyColumns {
		var flags byte
		if column.Order.Descending {
			flags |= recipeDescending
		}
		source := slices.IndexFunc(x.KeyColumns, func(other KeyColumn) bool { return other.Ordinal == column.Ordinal })
		for _, f := range x.fields {
			if f.ordinal == column.Ordinal {
				flags, source = flags|recipeInValue, int(f.id)
			}
		}
		hasSameKind := func(candidate types.Type) bool { return candidate.Info().Kind == column.Type.Info().Kind }
		typeIndex := slices.IndexFunc(recipeTypes, hasSameKind)
		if typeIndex < 0 || source < 0 || source > math.MaxUint8 {
			return nil
		}
		recipe = append(recipe, flags, byte(typeIndex), byte(source))
	}
	return recipe
}

// DeriveKey is the kv.KeyDeriver for the results of NewKeyRecipe.
func DeriveKey(buffer, recipe []byte, entry kv.Pair) ([]byte, error) {
	const prefixLength = kvkey.IndexPrefixLength - homeLength
	if len(recipe) < prefixLength {
		return nil, errRecipeMismatch
	}
	buffer = append(append(buffer, entry.Key[:homeLength]...), recipe[:prefixLength]...)
	for column := range slices.Chunk(recipe[prefixLength:], recipeColumnBytes) {
		if len(column) < recipeColumnBytes || int(column[1]) >= len(recipeTypes) {
			return nil, errRecipeMismatch
		}
		flags, columnType, source := column[0], recipeTypes[column[1]], column[2]
		var value types.Value
		var err error
		if flags&recipeInValue != 0 {
			value, err = decodeValueColumn(entry.Row, kvrow.ColumnID(source), columnType)
		} else {
			value, err = decodeKeyColumn(entry.Key, int(source), columnType)
		}
		if err != nil {
			return nil, err
		}
		buffer = types.AppendKey(buffer, value, types.KeyOrder{Descending: flags&recipeDescending != 0})
	}
	return buffer, nil
}

func decodeValueColumn(row kvrow.Row, id kvrow.ColumnID, columnType types.Type) (types.Value, error) {
	reader := row.Fields()
	if !reader.SeekColumn(id) {
		return types.Null, errRecipeMismatch
	}
	return types.DecodeField(&reader, columnType)
}

func decodeKeyColumn(key []byte, position int, columnType types.Type) (value types.Value, err error) {
	key = key[kvkey.IndexPrefixLength:]
	for range position {
		key, err = types.SkipKey(key)
		if err != nil {
			return types.Null, err
		}
	}
	value, _, err = types.DecodeKey(key, columnType)
	return value, err
}
