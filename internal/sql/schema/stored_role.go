package schema

import (
	"bytes"

	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
)

// FindStoredRole returns the role name among the rows that scan yields, or nil. It needs no transaction, so the
// role is only as current as those rows.
func FindStoredRole(scan func(kvkey.Span) ([]kv.Pair, error), name string) (*Role, error) {
	pairs, err := scan(kvkey.PrefixSpan(getDescriptorPrefix()))
	if err != nil {
		return nil, err
	}
	for _, pair := range pairs {
		if !bytes.Contains(pair.Row, []byte(`{"Role":`)) {
			continue // This spares decoding the tables.
		}
		decoded, err := decodeDocument(pair.Row)
		if err != nil {
			return nil, err
		}
		if decoded.Role != nil && decoded.Role.Name == name {
			return decoded.Role, nil
		}
	}
	return nil, nil
}

// LoadStoredCatalog is FindStoredRole for the whole catalog.
func LoadStoredCatalog(scan func(kvkey.Span) ([]kv.Pair, error)) (*Catalog, error) {
	pairs, err := scan(kvkey.PrefixSpan(getDescriptorPrefix()))
	catalog, empty := newCatalog(), newCatalog()
	for i := 0; i < len(pairs) && err == nil; i++ {
		err = catalog.addStored(pairs[i], empty)
	}
	return catalog, err
}
