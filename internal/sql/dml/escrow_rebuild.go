package dml

import (
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// This file keeps escrow available during a schema change, when hot rows would otherwise queue
// behind exclusive locks. New CHECK constraints become constraints of the escrow request, and a
// primary index that is being rebuilt receives the same delta.

// convertToSource returns an expression over the target's row as one over the source's.
func (r *rebuild) convertToSource(expression exec.Expr) exec.Expr {
	return exec.Rewrite(expression, func(e exec.Expr) exec.Expr {
		if column, ok := e.(*exec.ColumnRef); ok {
			return r.conversions[slices.IndexFunc(r.conversions,
				func(a assignment) bool { return a.ordinal == column.Slot-r.target.firstSlot })].value
		}
		return nil
	})
}

func (r *rebuild) rebuildsPrimaryIndex() bool {
	return len(r.target.indexes) > 0 && r.target.indexes[0].IsPrimary()
}

// listPrimaryKeyIDs returns the columns that locate a row, in increasing order.
func (r *rowRules) listPrimaryKeyIDs() (ids []kvrow.ColumnID) {
	for _, ordinal := range slices.Sorted(slices.Values(r.layout.ListPrimaryKeyOrdinals())) {
		ids = append(ids, r.table.Columns[ordinal].ID)
	}
	return ids
}

// preservesPrimaryKey reports whether a row of source and its copy are located by the same values.
// Converting the key of a delta would not suffice: a conversion can map two rows to one key, and
// only an exclusive writer checks which of them owns the copy.
func (r *rebuild) preservesPrimaryKey(source *rowRules) bool {
	ids := source.listPrimaryKeyIDs()
	isConverted := func(id kvrow.ColumnID) bool { return source.table.Change.Conversions[id] != "" }
	return slices.Equal(ids, r.target.listPrimaryKeyIDs()) && !slices.ContainsFunc(ids, isConverted)
}

// listExclusiveOrdinals returns the columns of source that escrow cannot change during the rebuild.
func (r *rebuild) listExclusiveOrdinals(source *rowRules) []int {
	target := r.target
	dependents := listValues(target.generated)
	for _, ordinal := range target.listIndexedOrdinals() {
		dependents = append(dependents, exec.NewColumnRef(target.table.Columns[ordinal].Type, target.firstSlot+ordinal))
	}
	for i := range dependents {
		dependents[i] = r.convertToSource(dependents[i])
	}
	for _, conversion := range r.conversions {
		if source.table.Change.Conversions[target.table.Columns[conversion.ordinal].ID] != "" {
			dependents = append(dependents, conversion.value)
		}
	}
	ordinals := source.listReadOrdinals(source.firstSlot, dependents...)
	acceptsDeltas := target.table.Locality.Kind != schema.Global && r.preservesPrimaryKey(source)
	for ordinal, column := range source.table.Columns {
		isCopied := target.table.GetColumn(column.ID) != nil && source.table.Change.Conversions[column.ID] == ""
		if r.rebuildsPrimaryIndex() && !(acceptsDeltas && isCopied) {
			ordinals = append(ordinals, ordinal)
		}
	}
	return ordinals
}

// addToBoth applies request to the source's row, whose key columns are in row, and to its copy if
// the backfill has made one. It requires preservesPrimaryKey.
func (r *rebuild) addToBoth(b *rowWriter, row []types.Value, request *kv.Escrow) (kv.EscrowResult, error) {
	s, savepoint := b.state, b.state.Txn.Savepoint()
	if result, err := s.Txn.Add(s.Ctx, request); err != nil || result != kv.EscrowApplied {
		return result, err
	}
	copied := r.target.allocateRow()
	for _, id := range b.listPrimaryKeyIDs() {
		copied[r.target.table.GetOrdinal(id)] = row[b.table.GetOrdinal(id)]
	}
	if home, err := r.target.layout.GetHome(copied); err == nil {
		result, err := s.Txn.Add(s.Ctx, &kv.Escrow{
			Key: r.target.layout.Primary().AppendKey(nil, home, copied), Delta: request.Delta,
		})
		if err != nil || result != kv.EscrowInapplicable {
			return kv.EscrowApplied, err
		}
	}
	s.Txn.RollbackTo(savepoint)
	return kv.EscrowInapplicable, nil
}
