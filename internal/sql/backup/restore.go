package backup

import (
	"context"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/errgroup"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/jobs"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

const (
	restoreKind = "restore"
	// maxConcurrentBatches hides the latency of commits across regions, and bounds memory.
	maxConcurrentBatches = 6
	// maxBatchAttempts bounds the attempts of a batch that is refused or has an unknown outcome.
	maxBatchAttempts = 10
	// batchUnavailableTimeout is long, because a group refuses writes while its storage is behind.
	batchUnavailableTimeout = 30 * time.Second
)

var errRegionChange = pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
	"a region is being added or dropped during the restore")

// restore is one call of Restore. It writes the entries under storage identifiers that no catalog
// has ever referred to, so they are invisible until one transaction publishes the catalog.
type restore struct {
	*reader
	store    kv.Store
	catalogs schema.Cache
	// relations are those of the backup, with their new storage identifiers.
	relations map[schema.OID]*schema.Table
	job       *jobs.AttachedJob
	// homes are those of the batches so far.
	homes   []kv.RegionID
	stripes map[kv.Partition]*partitionStripes
	// regions and regionGeneration are those of the cluster when the restore began.
	regions          []string
	regionGeneration int64
}

// Restore loads the backup in input into an empty cluster, and returns the number of rows. The role
// root keeps its password. After any error but 40003 the cluster is still empty.
// warn receives the result of Manifest.DescribeMissingRows.
func Restore(
	ctx context.Context, store kv.Store, registry *jobs.Registry, input io.Reader, warn func(line string),
) (rowCount int64, err error) {
	r := &restore{store: store, stripes: map[kv.Partition]*partitionStripes{}}
	if r.reader, err = newReader(input); err != nil {
		return 0, err
	}
	for _, line := range r.manifest.DescribeMissingRows() {
		warn(line)
	}
	defineJob := func(txn kv.Txn) (jobs.Definition, error) {
		err := r.editEmptyCatalog(ctx, txn, r.reserveStorage)
		return r.defineJob(), err
	}
	isLoaded := false
	err = registry.RunAttached(ctx, schema.NewRandomID(), defineJob, func(job *jobs.AttachedJob) (err error) {
		r.job = job
		if err := ddl.EnsurePartitions(ctx, store, slices.Collect(maps.Values(r.relations)), r.regions); err != nil {
			return err
		}
		if rowCount, err = r.loadBatches(ctx); err != nil {
			return err
		}
		isLoaded = true
		return job.Finish(ctx, r.homes, func(txn kv.Txn) error { return r.editEmptyCatalog(ctx, txn, r.publishCatalog) })
	})
	if !isLoaded {
		return 0, convertUnknownOutcome(err)
	}
	registry.WakeCoordinator() // The backup may have outdated indexes.
	return rowCount, err
}

func (r *restore) defineJob() jobs.Definition {
	storage := new(jobspb.Storage)
	for _, relation := range r.relations {
		storage.Keys = append(storage.Keys, ddl.ListStorage(relation, r.regions)...)
	}
	return jobs.Definition{
		Kind: restoreKind, Owner: schema.RootRoleOID, Payload: storage,
		Description: "backup of " + r.manifest.SnapshotTime.UTC().Format(time.RFC3339),
	}
}

// RegisterJobs lets this node discard the rows of a restore that has failed.
func RegisterJobs(registry *jobs.Registry) {
	registry.Register(jobs.Kind{Name: restoreKind, RollBack: func(_ context.Context, txn kv.Txn, job *jobs.Execution) error {
		var storage jobspb.Storage
		pgerror.Raise(job.DecodePayload(&storage))
		return ddl.DiscardStorage(txn, storage.Keys, schema.RootRoleOID, "rows of a failed restore")
	}})
}

// convertUnknownOutcome is for the transactions before the last one, which publish nothing.
func convertUnknownOutcome(err error) error {
	if pgerror.GetCode(err) == pgerrcode.StatementCompletionUnknown {
		return pgerror.New(pgerror.RegionUnavailable, "nothing was restored, because a write was not confirmed")
	}
	return err
}

// checkRegions requires the regions to keep their order, so the primary region stays the same.
func checkRegions(backupRegions, clusterRegions []string) error {
	if slices.Equal(backupRegions, clusterRegions[:min(len(backupRegions), len(clusterRegions))]) {
		return nil
	}
	return pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
		"the cluster has the regions %s, but the backup needs one that was initialized with --regions %s",
		strings.Join(clusterRegions, ","), strings.Join(backupRegions, ","))
}

// editEmptyCatalog saves edit in txn if the cluster has only the objects that it was initialized with.
func (r *restore) editEmptyCatalog(ctx context.Context, txn kv.Txn, edit func(kv.Txn, *schema.Editor) error) error {
	catalog, err := r.catalogs.LockCatalog(ctx, txn)
	if err != nil {
		return err
	}
	for _, descriptor := range catalog.ListDescriptors() {
		if object := descriptor.GetObject(); object.OID >= schema.FirstUserOID {
			return pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
				`a restore needs an empty cluster, but this one has a role, database, schema or relation "%s"`,
				object.Name)
		}
	}
	editor := catalog.Edit()
	editor.ReserveOIDs(r.manifest.Catalog)
	if err := edit(txn, editor); err != nil {
		return err
	}
	return editor.Save(txn)
}

// reserveStorage also renews the identifiers of sequence states: if the backup came from this
// cluster, the old ones may still await the garbage collector.
func (r *restore) reserveStorage(_ kv.Txn, editor *schema.Editor) error {
	r.regions, r.regionGeneration = editor.GetRegions(r.store.InitialRegions()), editor.GetRegionGeneration()
	if err := checkRegions(schema.ListRegionNames(r.manifest.Regions), schema.ListRegionNames(r.regions)); err != nil {
		return err
	}
	if len(editor.ListReadOnlyRegions()) > 0 {
		return errRegionChange
	}
	r.relations = map[schema.OID]*schema.Table{}
	for _, original := range r.manifest.Catalog.FilterTables(nil) {
		relation := schema.Clone(original)
		relation.Locality.Partition = r.convertPartition(relation.Locality.Partition)
		relation.Damage = schema.Damage{} // A backup has no entries of an unrepaired index.
		for j, index := range original.Indexes {
			relation.Indexes[j].StorageID = editor.AllocateOID()
			var homes []kv.RegionID
			for _, home := range original.Damage.IncompleteHomes[index.StorageID] {
				homes = append(homes, r.convertPartition(kv.Partition{Home: home}).Home)
			}
			relation.Damage.AddIncompleteHomes(relation.Indexes[j].StorageID, homes)
			relation.Indexes[j].UpgradedHomes = nil // The regions of this cluster may have other identifiers.
		}
		if relation.Sequence != nil {
			relation.Sequence.StateID = schema.NewRandomID()
		}
		r.relations[relation.OID] = relation
	}
	return nil
}

// convertPartition finds the home of a partition of the backup by its name. Dropped regions leave gaps between the
// identifiers of either cluster.
func (r *restore) convertPartition(partition kv.Partition) kv.Partition {
	if partition.Home != kv.GlobalHome {
		partition.Home, _ = schema.FindRegion(r.regions, r.manifest.Regions[partition.Home-1])
	}
	return partition
}

func (r *restore) loadBatches(ctx context.Context) (rowCount int64, err error) {
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.SetLimit(maxConcurrentBatches)
	for err == nil {
		var next *batch
		var index *table.Index
		if next, index, err = r.readBatch(); err != nil {
			break
		}
		r.homes = schema.SetMembership(r.homes, r.convertPartition(kv.GetPartition(next.prefix)).Home, true)
		rowCount += int64(countRows(next, index))
		r.maybeStartStripe(ctx, next, index)
		tasks.Go(func() error { return r.commitBatch(ctx, next, index) })
		err = context.Cause(ctx)
	}
	if taskErr := tasks.Wait(); err == io.EOF {
		err = taskErr
	}
	return rowCount, err
}

// countRows does not count the entries of secondary indexes.
func countRows(entries *batch, index *table.Index) int {
	if !index.IsPrimary() {
		return 0
	}
	return len(entries.entries)
}

// commitBatch may repeat a transaction whose outcome is unknown, because its writes are idempotent.
func (r *restore) commitBatch(ctx context.Context, next *batch, index *table.Index) (err error) {
	target := r.relations[index.Layout.Table.OID].Indexes[slices.Index(index.Layout.Indexes, index)]
	partition := r.convertPartition(kv.GetPartition(next.prefix))
	key := kv.AppendIndexPrefix(nil, partition, target.Keyspace, target.StorageID)
	options := kv.TxnOptions{AllowsOversizedRows: true}
	for range maxBatchAttempts {
		err = r.job.CommitBatch(ctx, countRows(next, index), options, func(txn kv.Txn) (err error) {
			txn.BeginStatement(kv.StatementOptions{UnavailableTimeout: batchUnavailableTimeout})
			for i := 0; i < len(next.entries) && err == nil; i++ {
				key = append(key[:kv.IndexPrefixLength], next.entries[i].keySuffix...)
				err = txn.Put(key, next.entries[i].row, kv.AllColumns)
			}
			return err
		})
		code := pgerror.GetCode(err)
		if code != pgerrcode.StatementCompletionUnknown && code != pgerror.RegionUnavailable {
			break
		}
	}
	return err
}

func (r *restore) publishCatalog(txn kv.Txn, editor *schema.Editor) error {
	if editor.GetRegionGeneration() != r.regionGeneration {
		return errRegionChange
	}
	root := schema.Clone(r.manifest.Catalog.GetRole(schema.RootRoleOID))
	root.Verifier = editor.GetRole(schema.RootRoleOID).Verifier
	for _, descriptor := range editor.ListDescriptors() {
		editor.Remove(descriptor.GetObject().OID)
	}
	for _, descriptor := range r.manifest.Catalog.ListDescriptors() {
		editor.Put(descriptor)
	}
	for _, role := range editor.ListRoles() {
		restored := schema.Clone(role)
		restored.RestoreID = schema.NewRandomID()
		editor.Put(restored)
	}
	editor.Put(root)
	editor.RecordOIDNumbering(r.manifest.getDefaultOIDNumbering())
	for oid, relation := range r.relations {
		editor.Put(relation)
		if relation.Sequence == nil {
			continue
		}
		state := r.manifest.Sequences[oid]
		if err := table.WriteSequenceState(txn, relation.Sequence, state.LastValue, state.IsCalled); err != nil {
			return err
		}
	}
	return nil
}

// getDefaultOIDNumbering returns the numbering of the release that wrote the backup.
func (o *Origin) getDefaultOIDNumbering() schema.OIDNumbering {
	switch {
	case o.Cluster == "" && strings.HasPrefix(o.Version, "0.1."):
		return schema.Release1Numbering
	case o.Cluster == "" && strings.HasPrefix(o.Version, "0.2."):
		return schema.Release2Numbering
	}
	return schema.FixedNumbering
}
