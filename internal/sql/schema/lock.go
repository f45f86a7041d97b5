package schema

import (
	"context"
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// reservedOIDKey holds, in reservedOIDColumn, the end of the OIDs that ReserveOIDRange has returned.
var reservedOIDKey = kvkey.AppendIndexPrefix(nil, kvkey.UnleasedGlobal, kvkey.SchemaKeyspace, 0)

const reservedOIDColumn kvrow.ColumnID = 1

// LockCatalog returns the latest catalog, for a statement that edits it. No other transaction can change it, or
// reserve OIDs, until txn ends.
func (c *Cache) LockCatalog(ctx context.Context, txn kv.Txn) (*Catalog, error) {
	var rows [2]kvrow.Row
	keys := [][]byte{kvkey.SchemaVersionKey, reservedOIDKey}
	if err := txn.Get(ctx, keys, kv.ReadOptions{Lock: kv.LockWait}, rows[:]); err != nil {
		return nil, err
	}
	cached, err := c.GetCatalog(ctx, txn)
	if err != nil {
		return nil, err
	}
	reservedEnd, _ := rows[1].GetInt(reservedOIDColumn)
	catalog := *cached
	catalog.nextOID = max(catalog.nextOID, OID(reservedEnd))
	return &catalog, nil
}

// ReserveOIDRange returns the first of count OIDs that nothing else uses once txn commits. c comes from
// LockCatalog. The schema version stays the same.
func (c *Catalog) ReserveOIDRange(txn kv.Txn, count OID) (OID, error) {
	row := kvrow.NewRow(nil).AppendInt(reservedOIDColumn, int64(c.nextOID+count))
	return c.nextOID, txn.Put(reservedOIDKey, row, kvrow.AllColumns)
}

// LockChanged locks the descriptors that Save would write, and the new names.
func (e *Editor) LockChanged(ctx context.Context, txn kv.Txn) error {
	var keys [][]byte
	for _, oid := range e.listAffected(e.listDifferent()) {
		keys = append(keys, getDescriptorKey(oid))
		if descriptor := e.descriptors[oid]; descriptor != nil {
			isOld := func(name qualifiedName) bool { return e.base.names[name] != nil }
			for _, name := range slices.DeleteFunc(listNames(descriptor), isOld) {
				keys = append(keys, getSearchKey(name))
			}
		}
	}
	if len(keys) == 0 {
		return nil
	}
	return txn.Get(ctx, keys, kv.ReadOptions{Lock: kv.LockWait}, make([]kvrow.Row, len(keys)))
}
