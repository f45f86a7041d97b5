package backup

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/jobs"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

const restoreKind = ddl.RestoreKind

var errRegionChange = pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
	"a region is being added or dropped during the restore")

// restorePlan maps the schema of a backup to the cluster. A restore writes its entries under storage identifiers that no
// catalog has ever referred to, so they are invisible until one transaction publishes the descriptors.
type restorePlan struct {
	*jobspb.Restore
	service  *Service
	manifest *Manifest
	// warnings describe what the last importSelection has omitted.
	warnings []string
}

func (p *restorePlan) isPartial() bool {
	return p.Selection.GetDatabase() != "" || len(p.Selection.GetTables()) > 0
}

// editCatalog saves edit in txn. A restore of a whole cluster needs one with only the objects that it was initialized with.
func (p *restorePlan) editCatalog(ctx context.Context, txn kv.Txn, edit func(*schema.Editor) error) error {
	catalog, err := p.service.Catalogs.LockCatalog(ctx, txn)
	if err != nil {
		return err
	}
	// Until the end of a global recovery, the catalog lacks the skip of the lost identifiers.
	if p.service.Feeds != nil {
		if err := catalog.CheckRecoveryFinished(p.service.getGlobalFenceTime(), "restores"); err != nil {
			return err
		}
	}
	editor := catalog.Edit()
	if !p.isPartial() {
		for _, descriptor := range catalog.ListDescriptors() {
			if object := descriptor.GetObject(); object.OID >= schema.FirstUserOID {
				return pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
					`a restore needs an empty cluster, but this one has a role, database, schema or relation "%s"`,
					object.Name)
			}
		}
		editor.ReserveOIDs(p.manifest.Catalog)
	}
	if err := edit(editor); err != nil {
		return err
	}
	return editor.Save(txn)
}

// reserveStorage completes the plan in the transaction that creates the job.
func (p *restorePlan) reserveStorage(ctx context.Context, txn kv.Txn) error {
	return p.editCatalog(ctx, txn, func(editor *schema.Editor) (err error) {
		p.Regions, p.RegionGeneration = editor.GetRegions(p.service.Store.InitialRegions()), editor.GetRegionGeneration()
		if err := p.checkRegions(); err != nil {
			return err
		} else if len(editor.ListReadOnlyRegions()) > 0 {
			return errRegionChange
		}
		relations := p.manifest.ListRelations(schema.TableKind)
		if p.isPartial() {
			// A trial finds the conflicts before any row is loaded.
			if relations, err = p.trySelection(editor.Catalog); err != nil {
				return err
			}
			editor.ReserveOIDs(editor.Catalog)
		}
		p.StorageIds, p.Keyspaces, p.Keys = map[uint32]uint32{}, map[uint32]uint32{}, nil
		for _, relation := range relations {
			for _, index := range relation.Indexes {
				if p.StorageIds[index.StorageID] = editor.AllocateOID(); !p.isPartial() {
					p.Keyspaces[index.Keyspace] = index.Keyspace
				} else if p.Keyspaces[index.Keyspace] == 0 {
					p.Keyspaces[index.Keyspace] = editor.AllocateOID()
				}
			}
			p.Keys = append(p.Keys, ddl.ListStorage(p.convertRelation(relation), p.Regions)...)
		}
		if p.Point != nil {
			if txn.GetClusterVersion() >= clusterversion.Version6 {
				compressManifest(p.Point)
			}
			p.Point.ProgressId = editor.AllocateOID()
			p.Keys = slices.AppendSeq(p.Keys, maps.Values(p.listProgressPrefixes()))
		}
		return nil
	})
}

// checkRegions requires the regions of a whole cluster to keep their order, so the primary region stays the same.
func (p *restorePlan) checkRegions() error {
	backupRegions, clusterRegions := schema.ListRegionNames(p.manifest.Regions), schema.ListRegionNames(p.Regions)
	isMissing := func(name string) bool { return !slices.Contains(clusterRegions, name) }
	if p.isPartial() && !slices.ContainsFunc(backupRegions, isMissing) ||
		slices.Equal(backupRegions, clusterRegions[:min(len(backupRegions), len(clusterRegions))]) {
		return nil
	}
	return pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
		"the cluster has the regions %s, but the backup needs one that was initialized with --regions %s",
		strings.Join(clusterRegions, ","), strings.Join(backupRegions, ","))
}

// listTables returns those of the backup that are restored.
func (p *restorePlan) listTables() []*schema.Table {
	return p.manifest.Catalog.FilterTables(func(relation *schema.Table) bool {
		return relation.Kind == schema.TableKind && p.StorageIds[relation.PrimaryIndex().StorageID] != 0
	})
}

// convertRelation returns a copy of original with the homes and the storage that it has in the cluster. It also renews
// the identifier of a sequence's state: if the backup came from this cluster, the old one may await the garbage collector.
func (p *restorePlan) convertRelation(original *schema.Table) *schema.Table {
	relation := schema.Clone(original)
	relation.Locality.Partition = p.convertPartition(relation.Locality.Partition)
	relation.RepairState = schema.RepairState{}
	for _, home := range p.listUnrepairedHomes(original) {
		relation.RepairState.UnrepairedHomes = append(relation.RepairState.UnrepairedHomes, p.convertPartition(kvkey.Partition{Home: home}).Home)
	}
	for i, index := range original.Indexes {
		converted := &relation.Indexes[i]
		converted.Keyspace, converted.StorageID = p.Keyspaces[index.Keyspace], p.StorageIds[index.StorageID]
		var homes []clusterid.RegionID
		for _, home := range original.RepairState.IncompleteHomes[index.StorageID] {
			if home == clusterid.GlobalHome || p.manifest.Regions[home-1] != "" { // Release 0.4.0 kept dropped regions here.
				homes = append(homes, p.convertPartition(kvkey.Partition{Home: home}).Home)
			}
		}
		relation.RepairState.AddIncompleteHomes(converted.StorageID, homes)
		converted.UpgradedHomes = nil // The regions of this cluster may have other identifiers.
	}
	if relation.Sequence != nil {
		relation.Sequence.StateID = schema.NewRandomID()
	}
	return relation
}

// listUnrepairedHomes returns the homes of the backup in which a recovery had yet to repair the indexes of original.
func (p *restorePlan) listUnrepairedHomes(original *schema.Table) []clusterid.RegionID {
	return slices.DeleteFunc(slices.Clone(original.RepairState.UnrepairedHomes), p.manifest.isExcluded)
}

// describeRepairs returns a line for each restored table and region that needs that repair.
func (p *restorePlan) describeRepairs() (lines []string) {
	for _, relation := range p.listTables() {
		for _, home := range p.listUnrepairedHomes(relation) {
			lines = append(lines, fmt.Sprintf("Warning: a recovery had not yet repaired %s. Its indexes are unusable until: regionsql region recover %s --accept-data-loss",
				p.manifest.Catalog.GetFullName(relation), p.manifest.getRegionName(home)))
		}
	}
	return lines
}

// nameHomeRegion gives relation, whose locality is converted, a home_region if the default in this cluster is another region.
func (p *restorePlan) nameHomeRegion(relation *schema.Table) {
	home := relation.Locality.Partition.Home
	isNamed := slices.ContainsFunc(relation.Parameters, func(parameter schema.Parameter) bool { return parameter.Name == "home_region" })
	if relation.Locality.Kind == schema.Regional && home != clusterid.PrimaryRegion && !isNamed {
		relation.Parameters = append(relation.Parameters, schema.Parameter{Name: "home_region", Value: p.Regions[home-1]})
	}
}

// convertPartition finds the home of a partition of the backup by its name. Dropped regions leave gaps between the
// identifiers of either cluster.
func (p *restorePlan) convertPartition(partition kvkey.Partition) kvkey.Partition {
	if partition.Home != clusterid.GlobalHome {
		partition.Home, _ = schema.FindRegion(p.Regions, p.manifest.Regions[partition.Home-1])
	}
	return partition
}

// convertPrefix returns the prefix in the cluster for the entries of index that share the home of key.
func (p *restorePlan) convertPrefix(index *table.Index, key []byte) []byte {
	return kvkey.AppendIndexPrefix(nil, p.convertPartition(kvkey.GetPartition(key)), p.Keyspaces[index.Keyspace], p.StorageIds[index.StorageID])
}

func (p *restorePlan) ensurePartitions(ctx context.Context) error {
	var relations []*schema.Table
	for _, relation := range p.listTables() {
		relations = append(relations, p.convertRelation(relation))
	}
	return ddl.EnsurePartitions(ctx, p.service.Store, relations, p.Regions)
}

// publishCatalog makes the restored objects visible once txn commits.
func (p *restorePlan) publishCatalog(ctx context.Context, txn kv.Txn) error {
	return p.editCatalog(ctx, txn, func(editor *schema.Editor) (err error) {
		if editor.GetRegionGeneration() != p.RegionGeneration {
			return errRegionChange
		}
		var relations map[schema.OID]*schema.Table
		if !p.isPartial() {
			relations = p.replaceCatalog(editor)
		} else if relations, err = p.importSelection(editor); err != nil {
			return err
		}
		if err := p.restorePausedExpiries(txn, editor.Catalog, relations); err != nil {
			return err
		}
		for oid, relation := range relations {
			if state := p.manifest.Sequences[oid]; relation.Sequence != nil {
				if err := table.WriteSequenceState(txn, relation.Sequence, state.LastValue, state.IsCalled); err != nil {
					return err
				}
			}
		}
		if p.manifest.RecordsOrphans || txn.GetClusterVersion() < clusterversion.Version6 { // Its activation starts the searches.
			return nil
		}
		return ddl.StartOrphanSearches(ctx, txn, p.service.Jobs, editor.Catalog, slices.Collect(maps.Values(relations)))
	})
}

// replaceCatalog keeps the password of root. It returns the relations that it has added.
func (p *restorePlan) replaceCatalog(editor *schema.Editor) (relations map[schema.OID]*schema.Table) {
	root := schema.Clone(p.manifest.Catalog.GetRole(schema.RootRoleOID))
	root.Verifier = editor.GetRole(schema.RootRoleOID).Verifier
	for _, descriptor := range editor.ListDescriptors() {
		editor.Remove(descriptor.GetObject().OID)
	}
	for _, descriptor := range p.manifest.Catalog.ListDescriptors() {
		editor.Put(descriptor)
	}
	for _, role := range editor.ListRoles() {
		restored := schema.Clone(role)
		restored.RestoreID = schema.NewRandomID()
		editor.Put(restored)
	}
	editor.Put(root)
	for _, subscription := range editor.ListSubscriptions() {
		restored := schema.Clone(subscription)
		restored.ClusterID = "" // No cluster has the progress for the restored rows, not even the backup's own.
		editor.Put(restored)
	}
	editor.RecordOIDNumbering(p.manifest.getDefaultOIDNumbering())
	relations = map[schema.OID]*schema.Table{}
	for _, original := range p.manifest.Catalog.FilterTables(nil) {
		relations[original.OID] = p.convertRelation(original)
		editor.Put(relations[original.OID])
	}
	return relations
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

func discardRestoredRows(_ context.Context, txn kv.Txn, job *jobs.Execution) error {
	var payload jobspb.Restore
	pgerror.Raise(job.DecodePayload(&payload))
	return ddl.DiscardStorage(txn, payload.Keys, schema.RootRoleOID, "rows of a failed restore")
}
