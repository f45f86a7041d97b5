package expiry

import (
	"context"

	"regionsql/internal/jobs"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
)

// countMissingDependents returns how many foreign keys and triggers the table oid still awaits from its dump.
func (s service) countMissingDependents(ctx context.Context, job *jobs.Execution, oid schema.OID) (missingCount int, err error) {
	err = job.RunTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) error {
		catalog, err := s.node.Catalogs.GetCatalog(ctx, txn)
		if missingCount = 0; err != nil {
			return err
		}
		if relation := catalog.GetTable(oid); relation != nil && relation.GetAwaitedDependentCount() > 0 {
			missingCount = max(relation.GetAwaitedDependentCount()-catalog.CountDeletionDependents(relation), 0)
		}
		return nil
	})
	return missingCount, err
}
