package ddl

import (
	"bytes"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/kv"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// One node collects garbage rows and heartbeat rows whose deadline has passed; claims keep two apart during a
// failover. Deadlines come from wall clocks, on which only progress depends: a job whose change was rolled
// back early just fails.
const (
	collectionInterval = 10 * time.Second
	heartbeatInterval  = 5 * time.Second
	heartbeatTimeout   = 30 * time.Second
	// garbageDelay also bounds how long a node's claim on a row keeps other collectors away.
	garbageDelay     = time.Minute
	maxCollectedRows = 16
)

// The columns of both kinds of row.
const (
	deadlineColumn kv.ColumnID = iota + 1
	tableColumn
	changeColumn
	// A garbage row has its index prefixes and sequence keys from this column on.
	firstGarbageColumn
)

func newDeadlineRow(timeout time.Duration) kv.Row {
	return kv.NewRow(nil).AppendInt(deadlineColumn, time.Now().Add(timeout).UnixNano())
}

func getCleanupSpan() kv.Span {
	return kv.PrefixSpan(kv.AppendIndexPrefix(nil, kv.UnleasedGlobal, kv.SchemaKeyspace, schema.CleanupIndex))
}

func newGarbageKey() []byte {
	return table.GetSystemKey(kv.UnleasedGlobal, schema.CleanupIndex, schema.NewRandomID())
}

func newGarbageRow(storage [][]byte) kv.Row {
	row := newDeadlineRow(garbageDelay)
	for i, prefixOrKey := range storage {
		row = row.AppendBytes(firstGarbageColumn+kv.ColumnID(i), prefixOrKey)
	}
	return row
}

func getHeartbeatKey(changeID int64) []byte {
	return table.GetSystemKey(kv.UnleasedGlobal, schema.CleanupIndex, changeID)
}

func writeHeartbeat(txn kv.Txn, source *schema.Table) error {
	row := newDeadlineRow(heartbeatTimeout).AppendInt(tableColumn, int64(source.OID)).AppendInt(changeColumn,
		source.Change.ID)
	return txn.Put(getHeartbeatKey(source.Change.ID), row, kv.AllColumns)
}

func (m *Manager) runHeartbeat(ctx context.Context, source *schema.Table) {
	for session := m.store.NewSession(); ctxtime.Sleep(ctx, heartbeatInterval) == nil; {
		err := kv.RunTransaction(ctx, session, kv.TxnOptions{}, func(txn kv.Txn) error {
			return writeHeartbeat(txn, source)
		})
		if err != nil && ctx.Err() == nil {
			m.logger.Warn("heartbeat of a schema change failed", "table", source.Name, "error", err)
		}
	}
}

// listStorage returns the index prefixes and the sequence keys of relation, which may be nil.
func listStorage(relation *schema.Table, regions []string) (storage [][]byte) {
	for _, version := range listVersions(relation) {
		if version.Sequence != nil {
			storage = append(storage, table.ListSequenceKeys(version.Sequence)...)
		}
		for _, index := range table.NewLayout(version, regions).Indexes {
			for _, span := range index.ListSpans() {
				storage = append(storage, span.Start)
			}
			if index.HasSerialRecord() {
				storage = append(storage, index.AppendSerialPrefix(nil))
			}
		}
	}
	return storage
}

// saveEdits saves editor, and records the storage that it no longer refers to as garbage.
func (m *Manager) saveEdits(txn kv.Txn, base *schema.Catalog, editor *schema.Editor) error {
	var kept [][]byte
	for _, oid := range editor.ListChanged() {
		kept = append(kept, listStorage(editor.GetTable(oid), m.getRegions(base))...)
	}
	slices.SortFunc(kept, bytes.Compare)
	for _, oid := range editor.ListChanged() {
		garbage := slices.DeleteFunc(listStorage(base.GetTable(oid), m.getRegions(base)), func(storage []byte) bool {
			_, isKept := slices.BinarySearchFunc(kept, storage, bytes.Compare)
			return isKept
		})
		if len(garbage) > 0 {
			garbage = append(listGuardPrefixes(base.GetTable(oid), editor.GetTable(oid), m.getRegions(base)), garbage...)
			if err := txn.Put(newGarbageKey(), newGarbageRow(garbage), kv.AllColumns); err != nil {
				return err
			}
		}
	}
	return editor.Save(txn)
}

// cleanupKind is a kind of row. Each has its own collector, so garbage in an unreachable region delays no rollback.
type cleanupKind int

const (
	garbageKind cleanupKind = iota
	heartbeatKind
)

func getCleanupKind(row kv.Row) cleanupKind {
	if _, isHeartbeat := row.GetInt(tableColumn); isHeartbeat {
		return heartbeatKind
	}
	return garbageKind
}

func (m *Manager) runCollector(ctx context.Context, kind cleanupKind, isCollector func() bool) {
	for ctxtime.Sleep(ctx, collectionInterval) == nil {
		if isCollector != nil && !isCollector() {
			continue
		}
		if err := m.collect(ctx, kind); err != nil && ctx.Err() == nil {
			m.logger.Warn("collection of dropped data failed", "error", err)
		}
	}
}

func (m *Manager) collect(ctx context.Context, kind cleanupKind) error {
	for {
		claimed, err := m.claimExpiredRows(ctx, kind)
		if err != nil || len(claimed) == 0 {
			return err
		}
		// A row that fails must not keep the others waiting: they would expire together with it again.
		var cleanups errgroup.Group
		for _, pair := range claimed {
			cleanups.Go(func() error { return m.collectRow(ctx, pair) })
		}
		if err := cleanups.Wait(); err != nil {
			return err
		}
		if err := m.deleteUnusedRewrites(ctx); err != nil {
			return err
		}
	}
}

func (m *Manager) collectRow(ctx context.Context, pair kv.Pair) error {
	if getCleanupKind(pair.Row) == garbageKind {
		return m.clearGarbage(ctx, pair)
	}
	oid, _ := pair.Row.GetInt(tableColumn)
	changeID, _ := pair.Row.GetInt(changeColumn)
	return m.rollBackChange(ctx, schema.OID(oid), changeID)
}

// claimExpiredRows postpones the deadlines of the rows that it returns. If there is none, it only
// reads the local replica.
func (m *Manager) claimExpiredRows(ctx context.Context, kind cleanupKind) (claimed []kv.Pair, err error) {
	span := getCleanupSpan()
	err = kv.RunTransaction(ctx, m.store.NewSession(), kv.TxnOptions{}, func(txn kv.Txn) error {
		claimed = nil
		// A recorded scan would conflict with each schema change that adds a row, and its retry would block them.
		options := kv.ReadOptions{Columns: kv.AllColumns, IsUntracked: true}
		return table.VisitPairs(ctx, txn, []kv.Scan{{Span: span}}, options, func(pair kv.Pair) error {
			deadline, _ := pair.Row.GetInt(deadlineColumn)
			overdue := time.Since(time.Unix(0, deadline))
			if overdue < 0 || len(claimed) == maxCollectedRows || getCleanupKind(pair.Row) != kind {
				return nil
			}
			// This recorded read makes the claim conflict with a renewal of the deadline.
			current, err := table.GetRow(ctx, txn, pair.Key, kv.NoLock)
			if err != nil || !bytes.Equal(current, pair.Row) {
				return err
			}
			claimed = append(claimed, pair)
			delay := kv.NewRow(nil).AppendInt(deadlineColumn, int64(overdue+garbageDelay))
			postponed := kv.ApplyDelta(nil, pair.Row, delay)
			return txn.Put(pair.Key, postponed, kv.AllColumns)
		})
	})
	return claimed, err
}

func (m *Manager) clearGarbage(ctx context.Context, garbage kv.Pair) error {
	keys := [][]byte{garbage.Key}
	for fields := garbage.Row.Fields(); fields.Next(); {
		if len(fields.Bytes) > kv.IndexPrefixLength {
			keys = append(keys, fields.Bytes)
		} else if fields.IsBytes {
			if err := m.store.ClearIndex(ctx, fields.Bytes); err != nil {
				return err
			}
		}
	}
	return kv.RunTransaction(ctx, m.store.NewSession(), kv.TxnOptions{}, func(txn kv.Txn) (err error) {
		for i := 0; i < len(keys) && err == nil; i++ {
			err = txn.Delete(keys[i])
		}
		return err
	})
}
