package ddl

import (
	"context"
	"encoding/json"
	"maps"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// Fill records a schema change that filled new columns in the existing primary index of a regional table. The
// recovery of a region from an earlier backup repeats it. A backup can be arbitrarily old, so the record stays as long
// as that index.
type Fill struct {
	// Key is that of the record, which commits with the publication.
	Key []byte `json:"-"`
	// Source is the old descriptor, with its schema.Change.
	Source *schema.Table
	// Catalog has the other objects that the change may have used, apart from roles.
	Catalog *schema.Catalog
	// Settings holds the results of the change's calls of current_setting.
	Settings map[string]string `json:",omitempty"`
	// Conversion is set by RegionEditor.LoadFills.
	Conversion *dml.Conversion `json:"-"`
}

const fillDocumentColumn kvrow.ColumnID = 1

// getFillKey takes the first column that the change has filled.
func getFillKey(target *schema.Table, filledColumn kvrow.ColumnID) []byte {
	id := int64(filledColumn)<<32 | int64(target.PrimaryIndex().StorageID)
	return table.GetSystemKey(kvkey.UnleasedGlobal, schema.RewriteIndex, id)
}

// recordFill follows the statement's row work.
func (s *statement) recordFill() {
	source := s.rowWork.source
	target := source.Change.Target
	if !source.HasStorage(target.PrimaryIndex().StorageID) || len(source.Change.Fill) == 0 || target.Locality.Kind == schema.Global {
		return
	}
	inputs := pgerror.Must(dml.FindChangeInputs(s.command.newEnvironment(s.base), s.Context, source))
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
	document := pgerror.Must(json.Marshal(&Fill{Source: source, Catalog: used.Catalog, Settings: inputs.Settings}))
	row := kvrow.NewRow(nil).AppendBytes(fillDocumentColumn, document)
	pgerror.Raise(s.Context.Txn.Put(getFillKey(target, source.Change.Fill[0]), row, kvrow.AllColumns))
}

// FillHistory holds all records, by Key.
type FillHistory map[string]*Fill

func readFills(ctx context.Context, txn kv.Txn) FillHistory {
	history := FillHistory{}
	span := kvkey.PrefixSpan(kvkey.AppendIndexPrefix(nil, kvkey.UnleasedGlobal, kvkey.SchemaKeyspace, schema.RewriteIndex))
	options := kv.ReadOptions{Columns: kvrow.AllColumns}
	pgerror.Raise(table.VisitPairs(ctx, txn, []kv.Scan{{Span: span}}, options, func(pair kv.Pair) error {
		fill, fields := &Fill{Key: pair.Key}, pair.Row.Fields()
		history[string(pair.Key)] = fill
		fields.Next()
		return codec.DecodeJSON(fields.Bytes, fill)
	}))
	return history
}

// ListFills returns the fills that have led to the rows of relation, oldest first.
func (h FillHistory) ListFills(relation *schema.Table) (fills []*Fill) {
	for id := kvrow.ColumnID(1); id < relation.NextColumnID; id++ {
		if fill := h[string(getFillKey(relation, id))]; fill != nil {
			fills = append(fills, fill)
		}
	}
	return fills
}

// listSequences returns those from which a repetition of r can draw, also if they have been dropped.
func (r *Fill) listSequences() []*schema.Table {
	named := r.Catalog.FilterTables(func(relation *schema.Table) bool { return relation.Sequence != nil })
	return slices.AppendSeq(named, maps.Values(r.Source.Change.Sequences))
}

// collectSequenceKeys returns the keys of the rows of sequences.
func collectSequenceKeys(sequences []*schema.Table) map[string]bool {
	keys := map[string]bool{}
	for _, relation := range sequences {
		for _, key := range listSequenceStorage(relation) {
			keys[string(key)] = true
		}
	}
	return keys
}

// deleteUnusedFills reads in a transaction of its own, which conflicts with no schema change. An unused record
// stays unused. retainedKeys are the rows of the other records' sequences, which must outlast a DROP SEQUENCE: a repeated
// fill would otherwise start over, with the values of the surviving rows. They are deleted with their last record.
func (m *Manager) deleteUnusedFills(ctx context.Context) (retainedKeys map[string]bool, _ error) {
	var unusedKeys [][]byte
	err := m.runTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) {
		catalog := pgerror.Must(m.catalogs.GetCatalog(ctx, txn))
		history := readFills(ctx, txn)
		unused := maps.Clone(history)
		var retained []*schema.Table
		for _, relation := range catalog.ListBaseTables() {
			for _, fill := range history.ListFills(relation) {
				delete(unused, string(fill.Key))
				retained = append(retained, fill.listSequences()...)
			}
		}
		unusedKeys, retainedKeys = nil, collectSequenceKeys(retained)
		liveKeys := collectSequenceKeys(catalog.FilterTables(func(relation *schema.Table) bool { return relation.Sequence != nil }))
		for _, fill := range unused {
			unusedKeys = append(unusedKeys, fill.Key)
			for key := range collectSequenceKeys(fill.listSequences()) {
				if !retainedKeys[key] && !liveKeys[key] {
					unusedKeys = append(unusedKeys, []byte(key))
				}
			}
		}
	})
	if err != nil || len(unusedKeys) == 0 {
		return retainedKeys, err
	}
	return retainedKeys, m.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) {
		for _, key := range unusedKeys {
			pgerror.Raise(txn.Delete(key))
		}
	})
}

// LoadFills returns the records, with the current roles and regions in their catalogs.
func (e *RegionEditor) LoadFills(ctx context.Context) (history FillHistory, err error) {
	err = e.manager.runTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) {
		catalog := pgerror.Must(e.manager.catalogs.GetCatalog(ctx, txn))
		current := catalog.Edit()
		for _, descriptor := range current.ListDescriptors() {
			if _, isRole := descriptor.(*schema.Role); !isRole {
				current.Remove(descriptor.GetObject().OID)
			}
		}
		history = readFills(ctx, txn)
		for _, fill := range history {
			completed := current.Edit()
			for _, descriptor := range fill.Catalog.ListDescriptors() {
				if descriptor.GetObject().OID != schema.RootRoleOID {
					completed.Put(descriptor)
				}
			}
			fill.Catalog = completed.Catalog
			fill.Conversion = dml.NewConversion(fill.Settings)
			fill.replaceRestartedSequences(catalog)
		}
	})
	return history, err
}

// replaceRestartedSequences makes r draw from the sequence states that later inserts use.
func (r *Fill) replaceRestartedSequences(catalog *schema.Catalog) {
	named := r.Catalog.Edit()
	for _, recorded := range r.Catalog.FilterTables(func(relation *schema.Table) bool { return relation.Sequence != nil }) {
		if current := catalog.GetTable(recorded.OID); current != nil && current.Sequence != nil && current.Sequence.StateID != recorded.Sequence.StateID {
			restarted := schema.Clone(recorded)
			restarted.Sequence = current.Sequence
			named.Put(restarted)
		}
	}
	r.Catalog = named.Catalog
	for _, current := range catalog.ListOwnedSequences(r.Source.OID) {
		sequences, column := r.Source.Change.Sequences, current.Sequence.OwnerColumn
		recorded := sequences[column]
		if recorded != nil && (recorded.OID == current.OID || recorded.Name == current.Name) &&
			recorded.Sequence.StateID != current.Sequence.StateID {
			sequences[column] = current
		}
	}
}

// ConvertRows is dml.Conversion.ConvertRows for fill, in a copy of session.
func (e *RegionEditor) ConvertRows(ctx context.Context, session OperatorSession, fill *Fill, pairs []kv.Pair,
	onFailure func(dml.ConversionFailure)) (_ []kv.Pair, _ []string, err error) {
	defer pgerror.RecoverRaised(&err)
	txn := e.manager.store.NewSession().Begin(kv.TxnOptions{ReadOnly: true})
	defer txn.Rollback()
	environment, execution := session.newContext(ctx, txn, fill.Catalog, fill.Source)
	// The argument of pg_get_serial_sequence may name the table without its namespace.
	environment.SearchPath = []string{fill.Catalog.GetNamespace(fill.Source.Namespace).Name}
	execution.Catalog = environment.NewResolver()
	return fill.Conversion.ConvertRows(environment, execution, fill.Source, pairs, onFailure)
}
