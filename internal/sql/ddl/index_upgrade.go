package ddl

import (
	"context"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/jobs"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// An index upgrade repairs the entries of an index for which IsOutdated holds.
const indexUpgradeKind = "index upgrade"

// The passes of an upgrade.
const (
	staleEntriesPass = iota
	missingEntriesPass
	duplicatesPass
)

// The counters of an upgrade.
const (
	repairCounter    = "repaired_entries"
	violationCounter = "violations"
	// incompleteCounter is positive if a row cannot have an entry of its own. Its name ends with the row's home.
	incompleteCounter = "incomplete_in_"
)

var errUpgradeAwaitsChange = pgerror.New(pgerrcode.ObjectInUse, "a schema change of the index's table is in progress")

// discoverIndexUpgrades gives a unique index one job per home, because writes wait for it and must not wait for an
// unavailable region.
func (m *Manager) discoverIndexUpgrades(ctx context.Context) error {
	return m.config.Jobs.EnsureJobs(ctx, func(txn kv.Txn) (definitions []jobs.Definition, err error) {
		catalog, err := m.catalogs.GetCatalog(ctx, txn)
		if err != nil || !catalog.HasOutdatedIndexes() {
			return nil, err
		}
		for _, relation := range catalog.ListBaseTables() {
			homes := table.NewLayout(relation, m.getRegions(catalog)).Homes
			for _, index := range relation.Indexes {
				switch outdated := listOutdatedHomes(&index, homes); {
				case !index.IsOutdated():
				case index.Unique && len(outdated) > 0:
					for home := range slices.Chunk(outdated, 1) {
						definitions = append(definitions, defineIndexUpgrade(catalog, relation, &index, home))
					}
				default:
					definitions = append(definitions, defineIndexUpgrade(catalog, relation, &index, outdated))
				}
			}
		}
		return definitions, nil
	})
}

func listOutdatedHomes(index *schema.Index, homes []clusterid.RegionID) []clusterid.RegionID {
	isUpgraded := func(home clusterid.RegionID) bool { return slices.Contains(index.UpgradedHomes, home) }
	return slices.DeleteFunc(slices.Clone(homes), isUpgraded)
}

func defineIndexUpgrade(
	catalog *schema.Catalog, relation *schema.Table, index *schema.Index, homes []clusterid.RegionID,
) jobs.Definition {
	upgrade := &jobspb.IndexUpgrade{Table: relation.OID, StorageId: index.StorageID}
	for _, home := range homes {
		upgrade.Homes = append(upgrade.Homes, uint32(home))
	}
	return jobs.Definition{
		ID: jobs.DeriveID(indexUpgradeKind, index.StorageID, upgrade.Homes), Kind: indexUpgradeKind, Payload: upgrade,
		Description: fmt.Sprintf("index %s of %s", index.Name, catalog.GetFullName(relation)),
		Owner:       relation.Owner, IsIrreversible: true,
	}
}

// findUpgradedIndex returns a nil layout if the index of upgrade has been dropped or rebuilt.
func (m *Manager) findUpgradedIndex(catalog *schema.Catalog, upgrade *jobspb.IndexUpgrade) (_ *table.Layout, position int) {
	relation := catalog.GetTable(upgrade.Table)
	if relation == nil || !relation.HasStorage(upgrade.StorageId) {
		return nil, 0
	}
	position = slices.IndexFunc(relation.Indexes, func(index schema.Index) bool { return index.StorageID == upgrade.StorageId })
	return table.NewLayout(relation, m.getRegions(catalog)), position
}

func (m *Manager) runIndexUpgrade(ctx context.Context, job *jobs.Execution) error {
	upgrade := new(jobspb.IndexUpgrade)
	pgerror.Raise(job.DecodePayload(upgrade))
	layout, position := m.findUpgradedIndex(m.loadCatalog(ctx, job), upgrade)
	if layout == nil {
		return job.CommitAndFinish(ctx, func(kv.Txn) error { return nil })
	}
	index := layout.Indexes[position]
	var entries, rows jobs.Pass
	for _, home := range layout.Homes {
		if slices.Contains(upgrade.Homes, uint32(home)) {
			entries.Spans = append(entries.Spans, index.GetHomeSpan(home))
			rows.Spans = append(rows.Spans, layout.Primary().GetHomeSpan(home))
		}
	}
	passes := []jobs.Pass{staleEntriesPass: entries, missingEntriesPass: rows}
	if index.Unique && index.SpansHomes {
		passes = append(passes, jobs.Pass{Spans: rows.Spans, IsReadOnly: true})
	}
	counters := pgerror.Must(job.ProcessSpans(ctx, passes...))
	pgerror.Raise(job.CommitAndFinish(ctx, func(txn kv.Txn) error { return m.publishUpgrade(ctx, txn, upgrade, counters) }))
	logger := m.config.Logger.With("table", layout.Table.Name, "index", index.Name)
	logger.Info("index upgraded", "homes", upgrade.Homes, "repaired_entries", counters[repairCounter])
	if counters[violationCounter] > 0 {
		logger.Warn("rows violate an upgraded index; correct them and recreate it", "rows", counters[violationCounter])
	}
	return nil
}

func (m *Manager) processUpgradeBatch(ctx context.Context, txn kv.Txn, batch *jobs.Batch) error {
	upgrade := new(jobspb.IndexUpgrade)
	pgerror.Raise(batch.DecodePayload(upgrade))
	catalog := pgerror.Must(m.catalogs.GetCatalog(ctx, txn))
	layout, position := m.findUpgradedIndex(catalog, upgrade)
	pairs := pgerror.Must(batch.ReadRows(ctx, txn, kv.ReadOptions{Columns: kvrow.AllColumns}))
	if layout == nil || len(pairs) == 0 {
		return nil
	} else if layout.Table.Change != nil {
		return errUpgradeAwaitsChange
	}
	session := &jobspb.Session{Database: catalog.GetNamespace(layout.Table.Namespace).Database, SessionRole: schema.RootRoleOID}
	environment, execution := m.newBatchContext(ctx, txn, session, catalog)
	defer restrictToStoredRows(execution.Host, environment.Catalog, layout.Table)()
	checker := pgerror.Must(dml.NewIntegrityChecker(environment, execution, layout.Table))
	check := []func(int, []kv.Pair) error{
		staleEntriesPass: checker.RepairStaleEntries, missingEntriesPass: checker.RepairMissingEntries,
		duplicatesPass: checker.FindDuplicates,
	}[batch.Pass]
	err := check(position, pairs)
	batch.Counters[repairCounter], batch.Counters[violationCounter] = int64(checker.RepairCount), int64(len(checker.Violations))
	batch.Counters[fmt.Sprint(incompleteCounter, kvkey.GetPartition(pairs[0].Key).Home)] = int64(len(checker.IncompleteIndexes))
	return err
}

func (m *Manager) publishUpgrade(ctx context.Context, txn kv.Txn, upgrade *jobspb.IndexUpgrade, counters map[string]int64) error {
	base := pgerror.Must(m.catalogs.LockCatalog(ctx, txn))
	layout, position := m.findUpgradedIndex(base, upgrade)
	if layout == nil || !layout.Table.Indexes[position].IsOutdated() {
		return nil
	} else if layout.Table.Change != nil {
		return errUpgradeAwaitsChange // Its publication requires the descriptor that it started with.
	}
	editor, upgraded := base.Edit(), schema.Clone(layout.Table)
	index := &upgraded.Indexes[position]
	for _, number := range upgrade.Homes {
		home := clusterid.RegionID(number)
		index.UpgradedHomes = schema.SetMembership(index.UpgradedHomes, home, true)
		if counters[fmt.Sprint(incompleteCounter, home)] > 0 {
			homes := schema.SetMembership(upgraded.RepairState.IncompleteHomes[index.StorageID], home, true)
			upgraded.RepairState.AddIncompleteHomes(index.StorageID, homes)
		}
	}
	if len(listOutdatedHomes(index, layout.Homes)) == 0 {
		index.MarkUpToDate()
	}
	editor.Put(upgraded)
	return editor.Save(txn)
}
