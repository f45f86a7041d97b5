package ddl

import (
	"context"
	"encoding/json"
	"slices"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// Rewrite records a schema change that gave a regional table a new primary index, or filled new columns in the
// existing one. Its publication is a global commit, so it outlasts the loss of a region whose surviving copy has only
// the old rows. The recovery then repeats it (S20).
// A copy can be arbitrarily old, so the record stays until the table is dropped or truncated.
type Rewrite struct {
	// Key is that of the record, which commits with the publication.
	Key []byte `json:"-"`
	// Source is the old descriptor, with its schema.Change.
	Source *schema.Table
	// Catalog has the other objects that the change may have used, apart from roles.
	Catalog *schema.Catalog
	// Settings holds the results of the change's calls of current_setting.
	Settings map[string]string `json:",omitempty"`
	// Conversion is set by RegionEditor.LoadRewrites.
	Conversion *dml.Conversion `json:"-"`
}

const (
	rewriteDocumentColumn kv.ColumnID = 1
	unusedStorageID                   = uint32(schema.FirstUserOID - 1)
)

// getRewriteKey takes the first column that a rewrite in place has filled, or else zero.
func getRewriteKey(target *schema.Table, filledColumn kv.ColumnID) []byte {
	id := int64(filledColumn)<<32 | int64(target.PrimaryIndex().StorageID)
	return table.GetSystemKey(kv.UnleasedGlobal, schema.RewriteIndex, id)
}

// IsInPlace reports whether the table has kept its primary index.
func (r *Rewrite) IsInPlace() bool {
	return r.Source.HasStorage(r.Source.Change.Target.PrimaryIndex().StorageID)
}

// recordRewrite follows the statement's row work.
func (s *statement) recordRewrite() {
	source := s.rowWork.source
	target := source.Change.Target
	rewrite := &Rewrite{Source: source}
	if rewrite.IsInPlace() && len(source.Change.Fill) == 0 || target.Locality.Kind == schema.Global {
		return
	}
	key := getRewriteKey(target, 0)
	if rewrite.IsInPlace() {
		key = getRewriteKey(target, source.Change.Fill[0])
	}
	inputs := pgerror.Must(dml.FindChangeInputs(s.job.newEnvironment(s.base), s.Context, source))
	used := s.base.Edit()
	for _, role := range s.base.ListRoles() {
		used.Remove(role.OID)
	}
	used.Put(&schema.Role{Object: schema.Object{OID: schema.RootRoleOID}}) // A catalog needs it.
	for _, relation := range s.base.FilterTables(nil) {
		if !slices.Contains(target.Dependencies, relation.OID) && !slices.Contains(inputs.Objects, relation.OID) {
			used.Remove(relation.OID)
		}
	}
	rewrite.Catalog, rewrite.Settings = used.Catalog, inputs.Settings
	document := pgerror.Must(json.Marshal(rewrite))
	row := kv.NewRow(nil).AppendBytes(rewriteDocumentColumn, document)
	pgerror.Raise(s.Context.Txn.Put(key, row, kv.AllColumns))
}

// MovesRows reports whether a row may have got another routing key.
func (r *Rewrite) MovesRows() bool {
	if r.IsInPlace() {
		return false
	}
	target := r.Source.Change.Target
	oldIndex, newIndex := r.Source.PrimaryIndex(), target.PrimaryIndex()
	isComputed := func(id kv.ColumnID) bool {
		column := target.GetColumn(id)
		return r.Source.Change.Conversions[id] != "" || column != nil && column.Generated != ""
	}
	return r.Source.Locality != target.Locality || oldIndex.Keyspace != newIndex.Keyspace ||
		!slices.Equal(oldIndex.ListColumnIDs(), newIndex.ListColumnIDs()) ||
		slices.ContainsFunc(append(newIndex.ListColumnIDs(), target.Locality.RegionColumn), isComputed)
}

// RewriteHistory holds all records, by Key.
type RewriteHistory map[string]*Rewrite

func readRewrites(ctx context.Context, txn kv.Txn) RewriteHistory {
	history := RewriteHistory{}
	span := kv.PrefixSpan(kv.AppendIndexPrefix(nil, kv.UnleasedGlobal, kv.SchemaKeyspace, schema.RewriteIndex))
	options := kv.ReadOptions{Columns: kv.AllColumns}
	pgerror.Raise(table.VisitPairs(ctx, txn, []kv.Scan{{Span: span}}, options, func(pair kv.Pair) error {
		rewrite, fields := &Rewrite{Key: pair.Key}, pair.Row.Fields()
		history[string(pair.Key)] = rewrite
		fields.Next()
		return json.Unmarshal(fields.Bytes, rewrite)
	}))
	return history
}

// ListRewrites returns the rewrites that have led to the rows of relation, oldest first.
func (h RewriteHistory) ListRewrites(relation *schema.Table) (rewrites []*Rewrite) {
	if last := h[string(getRewriteKey(relation, 0))]; last != nil {
		rewrites = append(h.ListRewrites(last.Source), last)
	}
	for id := kv.ColumnID(1); id < relation.NextColumnID; id++ {
		if fill := h[string(getRewriteKey(relation, id))]; fill != nil {
			rewrites = append(rewrites, fill)
		}
	}
	return rewrites
}

// deleteUnusedRewrites reads in a transaction of its own, which conflicts with no schema change. An unused record
// stays unused.
func (m *Manager) deleteUnusedRewrites(ctx context.Context) error {
	var unused RewriteHistory
	err := m.runTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) {
		catalog := pgerror.Must(m.catalogs.GetCatalog(ctx, txn))
		unused = readRewrites(ctx, txn)
		for _, relation := range catalog.ListBaseTables() {
			for _, rewrite := range unused.ListRewrites(relation) {
				delete(unused, string(rewrite.Key))
			}
		}
	})
	if err != nil || len(unused) == 0 {
		return err
	}
	return m.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) {
		for _, rewrite := range unused {
			pgerror.Raise(txn.Delete(rewrite.Key))
		}
	})
}

// listGuardPrefixes returns an unused index prefix in each regional partition of a table that has got a new primary
// index. The collector clears these first, so it keeps the old rows while a group with new ones has no quorum.
func listGuardPrefixes(old, current *schema.Table, regions []string) (prefixes [][]byte) {
	if current == nil || current.Kind != schema.TableKind || current.Locality.Kind == schema.Global ||
		current.HasStorage(old.PrimaryIndex().StorageID) {
		return nil
	}
	for _, span := range listRowSpans(current, regions) {
		partition := kv.GetPartition(span.Start)
		prefixes = append(prefixes, kv.AppendIndexPrefix(nil, partition, current.PrimaryIndex().Keyspace, unusedStorageID))
	}
	return prefixes
}
