package ddl

import (
	"context"
	"encoding/json"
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

// deleteUnusedFills reads in a transaction of its own, which conflicts with no schema change. An unused record
// stays unused.
func (m *Manager) deleteUnusedFills(ctx context.Context) error {
	var unused FillHistory
	err := m.runTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) {
		catalog := pgerror.Must(m.catalogs.GetCatalog(ctx, txn))
		unused = readFills(ctx, txn)
		for _, relation := range catalog.ListBaseTables() {
			for _, fill := range unused.ListFills(relation) {
				delete(unused, string(fill.Key))
			}
		}
	})
	if err != nil || len(unused) == 0 {
		return err
	}
	return m.runTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) {
		for _, fill := range unused {
			pgerror.Raise(txn.Delete(fill.Key))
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
