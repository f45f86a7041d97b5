package expiry

import (
	"context"
	"slices"

	"regionsql/internal/jobs"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
)

// countMissingDependents returns how many foreign keys and triggers the table oid still awaits from its dump. Once it has them
// all, it stops awaiting them, so that they can be dropped again.
func (s service) countMissingDependents(ctx context.Context, job *jobs.Execution, oid schema.OID) (missingCount int, err error) {
	// findComplete returns the table if its parameter can be removed. An online change would restore that.
	findComplete := func(catalog *schema.Catalog) *schema.Table {
		relation := catalog.GetTable(oid)
		if missingCount = 0; relation == nil || relation.GetAwaitedDependentCount() == 0 {
			return nil
		}
		missingCount = max(relation.GetAwaitedDependentCount()-catalog.CountDeletionDependents(relation), 0)
		if missingCount > 0 || relation.Change != nil {
			return nil
		}
		return relation
	}
	err = job.RunTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
		catalog, err := s.node.Catalogs.GetCatalog(ctx, txn)
		if err != nil || findComplete(catalog) == nil {
			return err
		} else if catalog, err = s.node.Catalogs.LockCatalog(ctx, txn); err != nil || findComplete(catalog) == nil {
			return err
		}
		editor, relation := catalog.Edit(), schema.Clone(catalog.GetTable(oid))
		relation.Parameters = slices.DeleteFunc(relation.Parameters, schema.IsAwaitedDependentsParameter)
		editor.Put(relation)
		return editor.Save(txn)
	})
	return missingCount, err
}
