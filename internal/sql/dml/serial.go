package dml

import (
	"slices"

	"regionsql/internal/base/invariant"
	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// This file applies S23, which table/serial.go describes, to the rows of a statement.

// serialKey is an index with a serial record, whose column an INSERT fills with nextval in every row.
type serialKey struct {
	index *indexRule
	// dependentIndexes has bit i set if the key of index i contains the column.
	dependentIndexes uint64
}

// keyOrigins says where the keys of a new row come from. Bit i of a field stands for index i.
type keyOrigins struct {
	// fresh keys are known to be stored in no home: they contain a new random UUID, or a draw that passes S23.
	fresh uint64
	// drawn keys are draws of the run of their serial record, and so need no marker.
	drawn uint64
	// hasGuessedRegion is set if region_from found no parent from which to take the region.
	hasGuessedRegion bool
}

func isSequenceCall(expression exec.Expr) bool {
	if cast, ok := expression.(*exec.Cast); ok {
		expression = cast.Input
	}
	call, ok := expression.(*exec.Call)
	return ok && call.Function.Name == "nextval"
}

// findSerialKeys sets n.serialKeys. A column that the statement can also set to another value does not qualify:
// such a value might wait in the batch, unseen by the check of a later draw.
func (n *insertion) findSerialKeys() {
	for i := range n.indexes {
		index := &n.indexes[i]
		if !index.HasSerialRecord() || index.determinesHome {
			continue
		}
		if index.Predicate != "" && n.conflict != nil && len(n.conflict.assignments) > 0 {
			continue // DO UPDATE can move a row into the index, which stores an explicit key.
		}
		ordinal := index.KeyColumns[0].Ordinal
		if !n.table.Columns[ordinal].NotNull || !n.usesOnlyDefault(ordinal) || !isSequenceCall(n.defaults[ordinal]) {
			continue
		}
		key := serialKey{index: index}
		for _, other := range n.indexes {
			if index.Predicate != "" && other.bit != index.bit {
				continue // The record of a partial index knows nothing of the rows outside it.
			}
			if slices.Contains(other.ListColumnIDs(), n.table.Columns[ordinal].ID) {
				key.dependentIndexes |= other.bit
			}
		}
		n.serialKeys = append(n.serialKeys, key)
	}
}

func (n *insertion) usesOnlyDefault(ordinal int) bool {
	isAssigned := func(a assignment) bool { return a.ordinal == ordinal }
	if n.conflict != nil && slices.ContainsFunc(n.conflict.assignments, isAssigned) {
		return false
	}
	return !slices.ContainsFunc(n.rows, func(row []exec.Expr) bool { return row[ordinal] != n.defaults[ordinal] })
}

// isUsuallyFresh reports whether the keys that n inserts into index need no check in other homes, S23 permitting.
func (n *insertion) isUsuallyFresh(index *indexRule) bool {
	isInIndex := func(key serialKey) bool { return key.dependentIndexes&index.bit != 0 }
	return slices.ContainsFunc(n.serialKeys, isInIndex) || n.randomIndexes&index.bit != 0
}

// checkDraw updates origins after the evaluation of the column at ordinal, whose result is value.
func (n *insertion) checkDraw(b *batch, ordinal int, value types.Value, origins *keyOrigins) error {
	s := b.state
	if len(n.layout.Homes) == 1 {
		return nil // There is no other region to spare.
	}
	for _, key := range n.serialKeys {
		if key.index.KeyColumns[0].Ordinal != ordinal || value.IsNull() {
			continue
		}
		invariant.AssertLocal(s.LastDraw.Value == value.Int(), "a serial key is the latest draw")
		status, err := b.checkLastDraw(key.index)
		if err != nil {
			return err
		}
		if status != table.ForeignDraw {
			origins.drawn |= key.index.bit
		}
		if status == table.AbsentDraw {
			origins.fresh |= key.dependentIndexes
		}
	}
	return nil
}

func (b *batch) checkLastDraw(index *indexRule) (table.DrawStatus, error) {
	s := b.state
	// A transaction that has read the record would conflict with another that replaces it.
	if !slices.Contains(s.SerialRecordReads, index.StorageID) {
		err := s.Sequences.MaybeStartRun(s.Ctx, s.Txn, b.schemaVersion, index.Index, s.LastDraw, s.Timeouts)
		if err != nil {
			return table.ForeignDraw, err
		}
	}
	record, err := b.getSerialRecord(index)
	if err != nil {
		return table.ForeignDraw, err
	}
	// local_only allows the one global transaction that starts a run, which no schema can avoid.
	return record.CheckDraw(s.Ctx, s.GetUncheckedTxn(), s.LastDraw)
}

func (b *batch) getSerialRecord(index *indexRule) (*table.SerialRecord, error) {
	if record := b.serialRecords[index]; record != nil {
		return record, nil
	}
	record, err := table.ReadSerialRecord(b.state.Ctx, b.state.Txn, index.Index, kv.ReadOptions{})
	if err != nil {
		return nil, err
	}
	if !slices.Contains(b.state.SerialRecordReads, index.StorageID) {
		b.state.SerialRecordReads = append(b.state.SerialRecordReads, index.StorageID)
	}
	if b.serialRecords == nil {
		b.serialRecords = map[*indexRule]*table.SerialRecord{}
	}
	b.serialRecords[index] = record
	return record, nil
}

// markExplicitKey keeps later draws from trusting S23 for the key of row in index, which is not a draw itself.
func (b *batch) markExplicitKey(index *indexRule, row []types.Value) error {
	key := row[index.KeyColumns[0].Ordinal]
	record, err := b.getSerialRecord(index)
	if err != nil || key.IsNull() {
		return err
	}
	b.hasExplicitSerialKey = true
	return record.MarkKey(b.state.Ctx, b.state.Txn, key.Int())
}

// confirmOrigins returns the origins of a row that is about to be written. Since its draws, another mutation may have
// stored the same value as an explicit key in another home.
func (n *insertion) confirmOrigins(b *batch, origins keyOrigins) keyOrigins {
	if n.mutationCount > 1 && b.hasExplicitSerialKey {
		origins.fresh &= n.randomIndexes
	}
	return origins
}
