package logical

import (
	"maps"
	"math"

	"regionsql/internal/kv/changelog"
	"regionsql/internal/sql/schema"
)

const lastOperationNumber = math.MaxUint64

// catalogHistory follows the catalog from one statement of a transaction to the next. Its methods raise their errors.
type catalogHistory struct {
	// relations are those of the current operation. They belong to catalog, which is only set if there are changes.
	relations relationSet
	catalog   *schema.Catalog
	// changes follow the current operation.
	changes []schema.CatalogChange
	// isRecorded is true for each table that was published when the transaction began or created it. Only test_decoding
	// has others, and only in a transaction that has not seen schema.Database.RecordsOperations.
	isRecorded map[schema.OID]bool
}

// start begins with the committed catalog and its relations. It returns the indexes that any statement's relations have.
func (h *catalogHistory) start(d *Decoder, catalog *schema.Catalog, relations relationSet) changelog.IndexSet {
	h.catalog, h.isRecorded = catalog, map[schema.OID]bool{}
	indexes := changelog.IndexSet{}
	recordsAll := h.changes[0].RecordsAllOperations(d.slot.Database)
	addRelations := func(relations relationSet) {
		for index, r := range relations {
			if _, isKnown := h.isRecorded[r.table.OID]; !isKnown {
				h.isRecorded[r.table.OID] = recordsAll || r.catalog.IsPublished(r.table)
			}
			indexes[index] = true
		}
	}
	addRelations(relations)
	for _, change := range h.changes {
		catalog = change.ApplyTo(catalog)
		addRelations(d.listRelations(catalog))
	}
	h.relations = h.selectRelations(relations, true)
	return indexes
}

func (h *catalogHistory) selectRelations(relations relationSet, isRecorded bool) relationSet {
	selected := maps.Clone(relations)
	maps.DeleteFunc(selected, func(_ changelog.IndexID, r *relation) bool { return h.isRecorded[r.table.OID] != isRecorded })
	return selected
}

// advance sends the truncations that precede the operation number, and returns the relations of that operation.
func (h *catalogHistory) advance(t *transaction, number uint64) relationSet {
	for ; len(h.changes) > 0 && h.changes[0].Number < number; h.changes = h.changes[1:] {
		previous := h.catalog
		h.catalog = h.changes[0].ApplyTo(previous)
		h.relations = h.selectRelations(t.decoder.listRelations(h.catalog), true)
		var truncated []*relation
		var flags schema.Truncation
		for _, r := range h.relations {
			if old := previous.GetTable(r.table.OID); old != nil && old.LastTruncation != r.table.LastTruncation {
				truncated, flags = append(truncated, r), r.table.LastTruncation
			}
		}
		t.sendTruncation(truncated, flags)
	}
	return h.relations
}
