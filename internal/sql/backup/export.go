package backup

import (
	"context"
	"encoding/json"
	"io"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

const (
	// batchBytes is the size at which a batch ends. Restore commits each batch in one transaction,
	// which at this size is a bulk one and keeps no state per row in memory; see journal/design/backup.md.
	batchBytes = 8 << 20
	// entryOverheadBytes is added for each entry, which bounds the entries of a batch.
	entryOverheadBytes = 48
)

// PrepareExport returns the manifest for Export. txn is read-only, has a fixed snapshot and has read catalog.
func (s *Service) PrepareExport(
	ctx context.Context, txn kv.Txn, catalog *schema.Catalog, excludedRegions []string,
) (*Manifest, error) {
	manifest := &Manifest{SnapshotTime: txn.ReadTimestamp().Time(), Catalog: omitTransientObjects(catalog), Origin: Origin{
		Version: s.Version, Cluster: s.Cluster, Regions: catalog.GetRegions(s.Store.InitialRegions()), ExcludedRegions: excludedRegions,
		RecordsOrphans: txn.GetClusterVersion() >= clusterversion.Version6,
	}}
	if txn.GetClusterVersion() >= clusterversion.Version6 {
		if err := manifest.readPausedExpiries(ctx, txn); err != nil {
			return nil, err
		}
	}
	if err := manifest.readSequences(ctx, txn); err != nil || len(manifest.Sequences) == 0 {
		return manifest, err
	}
	// A restored cluster has no fence, so it would never skip the lost values.
	return manifest, s.Sequences.CheckPositionsRecovered(ctx, txn)
}

// Export writes the snapshot of txn to output as a stream.
func Export(ctx context.Context, txn kv.Txn, manifest *Manifest, output io.Writer) error {
	writer, err := startStream(output, manifest)
	if err != nil {
		return err
	}
	for _, relation := range manifest.ListRelations(schema.TableKind) {
		layout := table.NewLayout(relation, manifest.Regions)
		layout.Homes = slices.DeleteFunc(layout.Homes, manifest.isExcluded)
		for _, index := range layout.Indexes {
			if err := exportIndex(ctx, txn, index, writer); err != nil {
				return err
			}
		}
	}
	return writer.writeFrame(endFrame, nil)
}

func startStream(output io.Writer, manifest *Manifest) (*frameWriter, error) {
	payload, err := json.Marshal(manifest)
	if err != nil {
		return nil, err
	}
	writer := newFrameWriter(output)
	return writer, writer.writeFrame(manifestFrame, payload)
}

func (o *Origin) isExcluded(home clusterid.RegionID) bool {
	return home != clusterid.GlobalHome && slices.Contains(o.ExcludedRegions, o.Regions[home-1])
}

// omitTransientObjects returns catalog as it would be after the rollback of its online schema changes, and after the
// end of all sessions.
func omitTransientObjects(catalog *schema.Catalog) *schema.Catalog {
	editor := catalog.Edit()
	for _, relation := range catalog.FilterTables(func(relation *schema.Table) bool { return relation.Change != nil }) {
		editor.Put(relation.CloneWithoutChange())
	}
	for _, namespace := range catalog.ListTemporaryNamespaces() {
		editor.RemoveTemporaryNamespace(namespace)
	}
	return editor.Catalog
}

func (m *Manifest) readSequences(ctx context.Context, txn kv.Txn) error {
	m.Sequences = map[schema.OID]SequenceState{}
	for _, relation := range m.ListRelations(schema.SequenceKind) {
		lastValue, isCalled, err := table.ReadSequenceState(ctx, txn, relation.Sequence, kv.NoLock)
		if err != nil {
			return err
		}
		m.Sequences[relation.OID] = SequenceState{lastValue, isCalled}
	}
	return nil
}

// newColumnFilter returns the function that removes the values of dropped columns, which a stored row of index keeps
// until it is next written.
func newColumnFilter(index *table.Index) func(kvrow.Row) kvrow.Row {
	relation := index.Layout.Table
	isLive := func(id kvrow.ColumnID) bool { return relation.GetColumn(id) != nil || dml.IsDuplicatesColumn(id) }
	return func(row kvrow.Row) kvrow.Row { return row.RetainColumns(isLive) }
}

// batchBuilder collects the next batch of one home.
type batchBuilder struct {
	batch
	byteCount int
}

func (b *batchBuilder) addPair(pair kv.Pair, writer *frameWriter) error {
	b.prefix = pair.Key[:kvkey.IndexPrefixLength]
	b.entries = append(b.entries, entry{pair.Key[kvkey.IndexPrefixLength:], pair.Row})
	b.byteCount += len(pair.Key) + len(pair.Row) + entryOverheadBytes
	if b.byteCount < batchBytes {
		return nil
	}
	return b.flush(writer)
}

func (b *batchBuilder) flush(writer *frameWriter) error {
	if len(b.entries) == 0 {
		return nil
	}
	payload := codec.Append(make([]byte, 0, b.byteCount), &b.batch)
	b.entries, b.byteCount = b.entries[:0], 0
	return writer.writeFrame(batchFrame, payload)
}

// exportIndex scans the homes of index in parallel.
func exportIndex(ctx context.Context, txn kv.Txn, index *table.Index, writer *frameWriter) error {
	homes := index.Layout.Homes
	if len(homes) == 0 {
		return nil
	}
	builders := make([]batchBuilder, int(homes[len(homes)-1])+1)
	removeDroppedColumns := newColumnFilter(index)
	err := table.VisitPairs(ctx, txn, table.NewScans(index.ListSpans(), 0), kv.ReadOptions{Columns: kvrow.AllColumns},
		func(pair kv.Pair) error {
			pair.Row = removeDroppedColumns(pair.Row)
			return builders[kvkey.GetPartition(pair.Key).Home].addPair(pair, writer)
		})
	for i := 0; i < len(builders) && err == nil; i++ {
		err = builders[i].flush(writer)
	}
	return err
}
