package subscription

import (
	"context"

	"google.golang.org/protobuf/types/known/emptypb"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/jobs"
	"regionsql/internal/kv"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/schema"
)

// Before cluster version 6, no foreign key recorded the orphans that a subscription had stored, and a dropped subscription
// leaves no trace. So the activation of that version is followed by one search of each table with region_from.
const upgradeKind = "subscription upgrade"

// EnqueueUpgrade creates the job that starts those searches. It must commit before cluster version 6 becomes active, and
// after every node has a binary for it.
func EnqueueUpgrade(txn kv.Txn) error {
	return jobs.Enqueue(txn, jobs.Definition{
		ID: schema.NewRandomID(), Kind: upgradeKind, Description: "orphans from before cluster version 6",
		Owner: schema.RootRoleOID, Payload: new(emptypb.Empty), IsIrreversible: true,
	})
}

func (s *Service) runUpgrade(ctx context.Context, execution *jobs.Execution) error {
	for !s.storesExtendedProgress() {
		if err := ctxtime.Sleep(ctx, catalogPollInterval); err != nil {
			return err
		}
	}
	defer s.Jobs.WakeCoordinator()
	return execution.CommitAndFinish(ctx, func(txn kv.Txn) error {
		catalog, err := s.Catalogs.GetCatalog(ctx, txn)
		if err != nil {
			return err
		}
		// A worker that gets its lock later sees the version, and so commits no orphan without recording it.
		for _, subscription := range catalog.ListSubscriptions() {
			if _, err := readProgress(ctx, txn, subscription.OID, kv.LockWait); err != nil {
				return err
			}
		}
		return ddl.StartOrphanSearches(ctx, txn, s.Jobs, catalog, catalog.ListBaseTables())
	})
}
