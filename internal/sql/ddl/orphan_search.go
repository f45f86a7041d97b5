package ddl

import (
	"context"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/jobs"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/schema"
)

// An orphan search reads a table with region_from. If a row has no parent in its own home, the job sets MayHaveOrphans, so
// that later parents move their children. A move of children then takes each row to the parent that it has by then.
// The payload of both names the table's primary index.
const (
	orphanSearchKind = "orphan search"
	childMoveKind    = "move of children"

	orphanCounter = "batches_with_orphans"
)

// StartOrphanSearches creates a job for each of tables that has a foreign key of region_from.
func StartOrphanSearches(ctx context.Context, txn kv.Txn, registry *jobs.Registry, catalog *schema.Catalog, tables []*schema.Table) error {
	for _, child := range tables {
		if schema.FindRegionKey(child.ForeignKeys) == nil {
			continue
		} else if _, err := registry.CreateUnlessActive(ctx, txn, defineOrphanJob(orphanSearchKind, catalog, child)); err != nil {
			return err
		}
	}
	return nil
}

func defineOrphanJob(kind string, catalog *schema.Catalog, child *schema.Table) jobs.Definition {
	storageID := child.PrimaryIndex().StorageID
	return jobs.Definition{
		ID: jobs.DeriveID(kind, storageID), Kind: kind, Payload: &jobspb.IndexUpgrade{Table: child.OID, StorageId: storageID},
		Description: catalog.GetFullName(child), Owner: child.Owner, RedactsErrors: child.IsUnreplicated(),
	}
}

func (m *Manager) registerOrphanJobs() {
	for _, kind := range []string{orphanSearchKind, childMoveKind} {
		m.config.Jobs.Register(jobs.Kind{
			Name:     kind,
			Run:      func(ctx context.Context, job *jobs.Execution) error { return m.runOrphanJob(ctx, job, kind) },
			RollBack: func(context.Context, kv.Txn, *jobs.Execution) error { return nil }, // Each batch is a repair by itself.
			ProcessBatch: func(ctx context.Context, txn kv.Txn, batch *jobs.Batch) error {
				return m.processOrphanBatch(ctx, txn, batch, kind)
			},
		})
	}
}

// findChildTable returns nil if the table of payload has been dropped, or has lost region_from.
func findChildTable(catalog *schema.Catalog, payload *jobspb.IndexUpgrade) (child *schema.Table, isRewritten bool) {
	if child = catalog.GetTable(payload.Table); child == nil || schema.FindRegionKey(child.ForeignKeys) == nil {
		return nil, false
	}
	return child, !child.HasStorage(payload.StorageId)
}

func (m *Manager) runOrphanJob(ctx context.Context, job *jobs.Execution, kind string) error {
	payload := new(jobspb.IndexUpgrade)
	pgerror.Raise(job.DecodePayload(payload))
	var counters map[string]int64
	catalog := m.loadCatalog(ctx, job)
	if child, isRewritten := findChildTable(catalog, payload); child != nil && !isRewritten {
		counters = pgerror.Must(job.ProcessSpans(ctx, jobs.Pass{Spans: listRowSpans(child, m.getRegions(catalog)), IsReadOnly: kind == orphanSearchKind}))
	}
	defer m.config.Jobs.WakeCoordinator()
	return job.CommitAndFinish(ctx, func(txn kv.Txn) error {
		catalog, nextKind := pgerror.Must(m.catalogs.LockCatalog(ctx, txn)), kind
		child, isRewritten := findChildTable(catalog, payload)
		if child == nil || !isRewritten && counters[orphanCounter] == 0 {
			return nil
		} else if counters[orphanCounter] > 0 {
			nextKind = childMoveKind
			if marked := schema.MarkOrphans(child); marked != nil {
				editor := catalog.Edit()
				editor.Put(marked)
				pgerror.Raise(editor.Save(txn))
			}
		}
		_, err := m.config.Jobs.CreateUnlessActive(ctx, txn, defineOrphanJob(nextKind, catalog, child))
		return err
	})
}

func (m *Manager) processOrphanBatch(ctx context.Context, txn kv.Txn, batch *jobs.Batch, kind string) error {
	payload := new(jobspb.IndexUpgrade)
	pgerror.Raise(batch.DecodePayload(payload))
	catalog := pgerror.Must(m.catalogs.GetCatalog(ctx, txn))
	child, isRewritten := findChildTable(catalog, payload)
	if child == nil || isRewritten {
		return nil
	}
	session := &jobspb.Session{Database: catalog.GetNamespace(child.Namespace).Database, SessionRole: schema.RootRoleOID}
	environment, execution := m.newBatchContext(ctx, txn, session, catalog)
	defer restrictToStoredRows(execution.Host, catalog, child)()
	readRows := func(options kv.ReadOptions, visit func(kv.Pair) error) error {
		pairs, err := batch.ReadRows(ctx, txn, options)
		for i := 0; i < len(pairs) && err == nil; i++ {
			err = visit(pairs[i])
		}
		return err
	}
	if kind == childMoveKind {
		return dml.MoveStoredChildren(environment, execution, child, readRows)
	}
	err := dml.ValidateForeignKey(environment, execution, schema.Reference{Child: child, ForeignKey: *schema.FindRegionKey(child.ForeignKeys)}, readRows)
	if err != nil && pgerror.GetCode(err) == pgerrcode.ForeignKeyViolation {
		batch.Counters[orphanCounter], err = 1, nil
	}
	return err
}
