package ddl

import (
	"context"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// LoadRewrites returns the records, with the current roles and regions in their catalogs.
func (e *RegionEditor) LoadRewrites(ctx context.Context) (history RewriteHistory, err error) {
	err = e.manager.runTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) {
		catalog := pgerror.Must(e.manager.catalogs.GetCatalog(ctx, txn))
		current := catalog.Edit()
		for _, descriptor := range current.ListDescriptors() {
			if _, isRole := descriptor.(*schema.Role); !isRole {
				current.Remove(descriptor.GetObject().OID)
			}
		}
		history = readRewrites(ctx, txn)
		for _, rewrite := range history {
			completed := current.Edit()
			for _, descriptor := range rewrite.Catalog.ListDescriptors() {
				if descriptor.GetObject().OID != schema.RootRoleOID {
					completed.Put(descriptor)
				}
			}
			rewrite.Catalog = completed.Catalog
			rewrite.Conversion = dml.NewConversion(rewrite.Settings, rewrite.MovesRows())
			rewrite.replaceRestartedSequences(catalog)
		}
	})
	return history, err
}

// replaceRestartedSequences makes the fills of r draw from the sequence states that later inserts use.
func (r *Rewrite) replaceRestartedSequences(catalog *schema.Catalog) {
	for _, current := range catalog.ListOwnedSequences(r.Source.OID) {
		sequences, column := r.Source.Change.Sequences, current.Sequence.OwnerColumn
		recorded := sequences[column]
		if recorded != nil && (recorded.OID == current.OID || recorded.Name == current.Name) &&
			recorded.Sequence.StateID != current.Sequence.StateID {
			sequences[column] = current
		}
	}
}

// ListSourcePrefixes returns the prefixes of the old rows that rewrite may have stored in the region.
func (e *RegionEditor) ListSourcePrefixes(rewrite *Rewrite) (prefixes [][]byte) {
	layout := table.NewLayout(rewrite.Source, e.manager.getRegions(rewrite.Catalog))
	locality, change := rewrite.Source.Locality, rewrite.Source.Change
	keepsHomes := locality == change.Target.Locality && change.Conversions[locality.RegionColumn] == ""
	for _, home := range layout.Homes {
		if home == e.region || !keepsHomes {
			prefixes = append(prefixes, layout.Primary().AppendPrefix(nil, home))
		}
	}
	return prefixes
}

// LoadUncollectedPrefixes returns the prefixes of the replaced indexes whose collection has not finished.
func (e *RegionEditor) LoadUncollectedPrefixes(ctx context.Context) (map[string]bool, error) {
	prefixes := map[string]bool{}
	return prefixes, e.VisitPages(ctx, []kv.Span{getCleanupSpan()}, func(pairs []kv.Pair) error {
		for _, pair := range pairs {
			for fields := pair.Row.Fields(); fields.Next(); {
				if fields.IsBytes {
					prefixes[string(fields.Bytes)] = true
				}
			}
		}
		return nil
	})
}

// VisitPages reads each page of spans in a transaction of its own.
func (e *RegionEditor) VisitPages(ctx context.Context, spans []kv.Span, visit func([]kv.Pair) error) error {
	for _, span := range spans {
		for scans := make([]kv.Scan, 1); !scans[0].Done; span = scans[0].Span {
			err := e.manager.runTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) {
				scans[0] = kv.Scan{Span: span, Limit: integrityPageRows}
				pgerror.Raise(txn.Scan(ctx, scans, kv.ReadOptions{Columns: kv.AllColumns}))
			})
			if err == nil {
				err = visit(scans[0].Pairs)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// ConvertRows is dml.Conversion.ConvertRows for rewrite, in a copy of session.
func (e *RegionEditor) ConvertRows(ctx context.Context, session *exec.Context, rewrite *Rewrite, pairs []kv.Pair,
	onFailure func(dml.ConversionFailure)) ([]kv.Pair, []string, error) {
	txn := e.manager.store.NewSession().Begin(kv.TxnOptions{ReadOnly: true})
	defer txn.Rollback()
	environment, execution := e.manager.newRootContext(ctx, session, txn, rewrite.Catalog, rewrite.Source)
	// The argument of pg_get_serial_sequence may name the table without its namespace.
	environment.SearchPath = []string{rewrite.Catalog.GetNamespace(rewrite.Source.Namespace).Name}
	execution.Catalog = environment.NewResolver()
	return rewrite.Conversion.ConvertRows(environment, execution, rewrite.Source, pairs, onFailure)
}
