package ddl

import (
	"context"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
)

// Releases up to 0.3.0 had no jobs. They kept a row in schema.CleanupIndex for each schema change in progress, with
// these columns, and one for the storage of each drop or restore, in its columns of bytes.
const (
	cleanupTableColumn  kvrow.ColumnID = 2
	cleanupChangeColumn kvrow.ColumnID = 3

	maxConvertedRows = 64
)

func getCleanupSpan() kvkey.Span {
	return kvkey.PrefixSpan(kvkey.AppendIndexPrefix(nil, kvkey.UnleasedGlobal, kvkey.SchemaKeyspace, schema.CleanupIndex))
}

// convertCleanupRows rolls back those schema changes, whose statements are lost, and discards that storage.
func (m *Manager) convertCleanupRows(ctx context.Context) (err error) {
	for isDone := false; !isDone && err == nil; {
		err = m.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) {
			scans := []kv.Scan{{Span: getCleanupSpan(), Limit: maxConvertedRows}}
			for !scans[0].Done && len(scans[0].Pairs) == 0 {
				pgerror.Raise(txn.Scan(ctx, scans, kv.ReadOptions{Columns: kvrow.AllColumns}))
			}
			if isDone = len(scans[0].Pairs) == 0; isDone {
				return
			}
			base := pgerror.Must(m.catalogs.LockCatalog(ctx, txn))
			editor := base.Edit()
			for _, pair := range scans[0].Pairs {
				convertCleanupRow(txn, editor, pair.Row)
				pgerror.Raise(txn.Delete(pair.Key))
			}
			pgerror.Raise(m.saveAndDiscard(ctx, txn, base, editor))
		})
	}
	return err
}

func convertCleanupRow(txn kv.Txn, editor *schema.Editor, row kvrow.Row) {
	if oid, isChange := row.GetInt(cleanupTableColumn); isChange {
		changeID, _ := row.GetInt(cleanupChangeColumn)
		removeChange(editor, schema.OID(oid), changeID)
		return
	}
	var storage [][]byte
	for fields := row.Fields(); fields.Next(); {
		if fields.IsBytes {
			storage = append(storage, fields.Bytes)
		}
	}
	pgerror.Raise(DiscardStorage(txn, storage, schema.RootRoleOID, "unused storage of an earlier release"))
}
