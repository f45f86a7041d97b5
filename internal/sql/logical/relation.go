package logical

import (
	"slices"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv/changelog"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// relation is a published table in one catalog. Its methods raise their errors.
type relation struct {
	catalog *schema.Catalog
	table   *schema.Table
	// entries has the table's membership in each requested publication. operations is their union.
	entries    []schema.PublicationEntry
	operations schema.Operations
	// shardEncoding is nil unless the slot's shard depends on another encoding of the keys than the stored one.
	shardEncoding *schema.KeyEncoding

	// The other fields are set by compile.
	decoder *table.Decoder
	// ordinals lists the published columns. isIdentity is parallel to the table's columns.
	ordinals   []int
	isIdentity []bool
	// hasIdentityKey is false if the identity is the whole row, or nothing.
	hasIdentityKey bool
	uniqueKeys     []uniqueKey
	oldRow, newRow []types.Value
	// filters is parallel to entries, and has nil for one without a row filter.
	filters     []exec.Expr
	filterState *exec.State
	filterSlot  int
}

// uniqueKey describes a unique secondary index.
type uniqueKey struct {
	// ordinals are the columns on which its entries depend. keyOrdinals are the plain columns of its key.
	ordinals, keyOrdinals []int
	areNullsEqual         bool
}

type relationSet map[changelog.IndexID]*relation

func getIndexID(published *schema.Table) changelog.IndexID {
	return changelog.NewIndexID(published.PrimaryIndex().Keyspace, published.PrimaryIndex().StorageID)
}

func (s relationSet) addIndexesTo(indexes changelog.IndexSet) {
	for index := range s {
		indexes[index] = true
	}
}

// listRelations returns the tables that the requested publications have in catalog.
func (d *Decoder) listRelations(catalog *schema.Catalog) relationSet {
	relations := relationSet{}
	publications, _ := d.plugin.listPublications(catalog, d.slot.Database)
	for _, candidate := range catalog.ListTables(d.slot.Database) {
		r := &relation{catalog: catalog, table: candidate}
		for _, publication := range publications {
			if entry, isPublished := publication.FindEntry(catalog, candidate); isPublished {
				r.entries, r.operations = append(r.entries, entry), r.operations|publication.Operations
			}
		}
		if len(r.entries) == 0 {
			continue
		} else if relations[getIndexID(candidate)] = r; d.slot.Shard.Count > 1 {
			r.shardEncoding = candidate.FindKeyEncoding(d.slot.SkippedKeyEncodings[candidate.OID])
			d.readsAllShards = d.readsAllShards || r.shardEncoding != nil
		}
	}
	return relations
}

func (r *relation) getNamespaceName() string { return r.catalog.GetNamespace(r.table.Namespace).Name }

// compile does nothing after its first call.
func (r *relation) compile(d *Decoder) {
	if r.decoder != nil {
		return
	}
	layout := table.NewLayout(r.table, r.catalog.GetRegions(d.InitialRegions))
	r.oldRow, r.newRow = make([]types.Value, layout.Width), make([]types.Value, layout.Width)
	r.isIdentity = make([]bool, len(r.table.Columns))
	index := r.table.FindIdentityIndex()
	r.hasIdentityKey = index != nil
	for ordinal, column := range r.table.Columns {
		if r.publishesColumn(&column, d.plugin.hasGeneratedColumns()) {
			r.ordinals = append(r.ordinals, ordinal)
		}
		r.isIdentity[ordinal] = r.table.ReplicaIdentity == schema.FullIdentity ||
			index != nil && slices.Contains(index.ListColumnIDs(), column.ID)
	}
	for _, secondary := range r.table.Indexes[1:] {
		if secondary.Unique {
			r.uniqueKeys = append(r.uniqueKeys, r.newUniqueKey(&secondary))
		}
	}
	r.compileFilters(d)
	r.decoder = layout.Primary().NewFullDecoder()
}

func (r *relation) publishesColumn(column *schema.Column, hasGeneratedColumns bool) bool {
	if column.Hidden || column.Generated != "" && !hasGeneratedColumns {
		return false
	}
	isListed := func(entry schema.PublicationEntry) bool {
		return len(entry.Columns) == 0 || slices.Contains(entry.Columns, column.ID)
	}
	for _, entry := range r.entries[1:] {
		if isListed(entry) != isListed(r.entries[0]) {
			pgerror.Raise(pgerror.Unsupported(`using different column lists for table "%s.%s" in different publications`,
				r.getNamespaceName(), r.table.Name))
		}
	}
	return isListed(r.entries[0])
}

func (r *relation) newUniqueKey(index *schema.Index) (key uniqueKey) {
	expressions := []string{index.Predicate}
	key.areNullsEqual = index.NullsNotDistinct
	for _, column := range index.Columns {
		if expressions = append(expressions, column.Expression); column.Expression == "" {
			key.keyOrdinals = append(key.keyOrdinals, r.table.GetOrdinal(column.Column))
		}
	}
	key.ordinals = slices.Clone(key.keyOrdinals)
	for _, text := range slices.DeleteFunc(expressions, func(text string) bool { return text == "" }) {
		for _, name := range pgerror.Must(parse.ListColumnNames(text)) {
			if ordinal := r.table.FindColumn(name); ordinal >= 0 {
				key.ordinals = append(key.ordinals, ordinal)
			}
		}
	}
	return key
}

func (r *relation) compileFilters(d *Decoder) {
	if !slices.ContainsFunc(r.entries, func(entry schema.PublicationEntry) bool { return entry.Filter != "" }) {
		return
	}
	environment := *d.Environment
	// No code of the table's owner runs as the consumer, even if a domain has got a check since the filter was stored.
	environment.Catalog, environment.Routines, environment.SkipsDomainChecks = r.catalog, nil, true
	scope := plan.NewScope(&environment)
	r.filterSlot, r.filters = scope.AddRow(r.table, r.table.Name), make([]exec.Expr, len(r.entries))
	for i, entry := range r.entries {
		if entry.Filter != "" {
			r.filters[i] = pgerror.Must(scope.CompileStoredCondition(entry.Filter))
		}
	}
	r.filterState = scope.NewState(d.Context)
}

// isSerialKey reports whether key is a serial record or marker (S23). Those share the IndexID of the rows, in another partition.
func (r *relation) isSerialKey(key []byte) bool {
	return r.table.Locality.Kind == schema.RegionalByRow && kvkey.GetPartition(key).Home == clusterid.GlobalHome
}

// decodeRow returns nil for an absent row.
func (r *relation) decodeRow(key []byte, stored kvrow.Row, row []types.Value) []types.Value {
	if stored == nil {
		return nil
	}
	pgerror.Raise(r.decoder.Decode(key, stored, row))
	return row
}

// publishesRow reports whether a publication of operation has row.
func (r *relation) publishesRow(operation schema.Operations, row []types.Value) bool {
	if r.filters == nil {
		return r.operations&operation != 0
	}
	copy(r.filterState.Slots[r.filterSlot:], row[:len(r.table.Columns)])
	for i, filter := range r.filters {
		if r.entries[i].Operations&operation == 0 {
			continue
		}
		if filter == nil || pgerror.Must(filter.Eval(r.filterState)).Bool() {
			return true
		}
	}
	return false
}

func differsIn(oldRow, newRow []types.Value, ordinals []int) bool {
	return slices.ContainsFunc(ordinals, func(ordinal int) bool { return !isSameValue(oldRow[ordinal], newRow[ordinal]) })
}

func isSameValue(a, b types.Value) bool {
	if a.IsNull() || b.IsNull() {
		return a.IsNull() && b.IsNull()
	}
	return types.Equal(a, b)
}

// hasSameText also distinguishes equal values such as 11 and 11.0, which a consumer may use as two keys.
func hasSameText(t types.Type, a, b types.Value) bool {
	return isSameValue(a, b) && (a.IsNull() || t.IsKeyLossless() || types.FormatText(nil, t, a) == types.FormatText(nil, t, b))
}

// needsOldRow reports whether an update must carry the old identity.
func (r *relation) needsOldRow(oldRow, newRow []types.Value) bool {
	if !r.hasIdentityKey {
		return r.table.ReplicaIdentity == schema.FullIdentity
	}
	for ordinal, isIdentity := range r.isIdentity {
		if isIdentity && !hasSameText(r.table.Columns[ordinal].Type, oldRow[ordinal], newRow[ordinal]) {
			return true
		}
	}
	return false
}

// hasLosslessKey reports whether the key of a deleted row has the values of the primary key, without that row.
func (r *relation) hasLosslessKey() bool {
	return !slices.ContainsFunc(r.table.PrimaryIndex().Columns, func(part schema.IndexColumn) bool {
		return !r.table.GetColumn(part.Column).Type.IsKeyLossless()
	})
}

// canSplitUpdates reports whether a consumer can apply an update as a deletion and an insertion.
func (r *relation) canSplitUpdates() bool {
	const both = schema.PublishesDelete | schema.PublishesInsert
	return r.operations&both == both && slices.Contains(r.isIdentity, true)
}
