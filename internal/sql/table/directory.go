package table

import (
	"fmt"
	"strings"

	"regionsql/internal/kvkey"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// IndexDirectory maps each index prefix of a catalog to its index.
type IndexDirectory map[string]*Index

// NewIndexDirectory returns the directory of catalog in a cluster with regions.
func NewIndexDirectory(catalog *schema.Catalog, regions []string) IndexDirectory {
	directory := IndexDirectory{}
	for _, relation := range catalog.FilterTables(nil) {
		if relation.Change != nil {
			// Writers also maintain the indexes of a schema change in progress.
			directory.addIndexes(NewLayout(relation.Change.Target, regions))
		}
		directory.addIndexes(NewLayout(relation, regions))
	}
	return directory
}

func (d IndexDirectory) addIndexes(layout *Layout) {
	for _, index := range layout.Indexes {
		for _, span := range index.ListSpans() {
			d[string(span.Start)] = index
		}
	}
}

// FindIndex returns the index that key belongs to, or nil.
func (d IndexDirectory) FindIndex(key []byte) *Index {
	return d[string(key[:min(len(key), kvkey.IndexPrefixLength)])]
}

// FormatKeyValues prints encoded, which is the part of a key of x after the index prefix. Bytes that
// are not a whole value of their column are printed in hexadecimal.
func (x *Index) FormatKeyValues(env *types.Env, encoded []byte) string {
	var values []string
	for _, column := range x.KeyColumns {
		value, rest, err := types.DecodeKey(encoded, column.Type)
		if err != nil {
			break
		}
		text := "NULL"
		if !value.IsNull() {
			text = types.FormatText(env, column.Type, value)
		}
		values, encoded = append(values, text), rest
	}
	if len(encoded) > 0 {
		values = append(values, fmt.Sprintf(`\x%x`, encoded))
	}
	return strings.Join(values, ", ")
}
