package sql

import (
	"bytes"
	"slices"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sessionlock"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// lockedRows are the table rows behind the unfetched rows of a FOR UPDATE cursor. DECLARE locks and
// computes all of its rows. PostgreSQL does so at each FETCH, and skips a row that the transaction itself
// has meanwhile updated or deleted, so FETCH compares each with its current version.
type lockedRows struct {
	// keys and versions have keysPerRow elements for each buffered row.
	keysPerRow int
	keys       [][]byte
	versions   []kv.Row
	// untracked are the tables that are locked within a subquery or a view, whose keys are unknown.
	untracked []schema.OID
	// writeCount is transaction.writeCount after the DECLARE.
	writeCount int
}

// startLockingCursor runs p, which locks rows, to its end. The caller sends the first sentCount rows at once.
func (s *Session) startLockingCursor(p *prepared, values []types.Value, sentCount int64) (result, error) {
	compiled, layouts, err := plan.CompileWithLockedKeys(s.newEnvironment(p.statement.Source),
		p.statement.Node.GetSelectStmt(), slices.Clone(p.plan.ParameterTypes))
	if err != nil {
		return result{}, err
	}
	withKeys := &prepared{plan: &compiledPlan{Statement: compiled}, isDescribed: p.isDescribed, literalEnv: p.literalEnv}
	r, err := s.startPlan(withKeys, values)
	if err == nil {
		err = s.readAllRowsAhead(&r)
	}
	if err != nil {
		return r, err
	}
	locked := &lockedRows{keysPerRow: len(layouts), writeCount: s.transaction.writeCount}
	for _, access := range compiled.Accesses {
		isTracked := slices.ContainsFunc(layouts, func(l *table.Layout) bool { return l.Table.OID == access.Table.OID })
		if access.Privilege == "UPDATE" && !isTracked {
			locked.untracked = append(locked.untracked, access.Table.OID)
		}
	}
	for i, row := range r.buffered {
		r.buffered[i] = row[:len(r.columns)]
		if int64(i) < sentCount {
			continue
		}
		if err := locked.addKeys(layouts, row[len(r.columns):]); err != nil {
			return r, err
		}
	}
	locked.versions = make([]kv.Row, len(locked.keys))
	r.locked = locked
	return r, s.execution.Txn.Get(s.execution.Ctx, locked.keys, lockedRowOptions, locked.versions)
}

// lockedRowOptions reread a row that the transaction has already read under a lock.
var lockedRowOptions = kv.ReadOptions{Columns: kv.AllColumns, IsUntracked: true}

func (l *lockedRows) addKeys(layouts []*table.Layout, keyValues []types.Value) error {
	for _, layout := range layouts {
		row := make([]types.Value, len(layout.Table.Columns))
		for _, ordinal := range exec.ListKeySlots(layout, 0) {
			row[ordinal], keyValues = keyValues[0], keyValues[1:]
		}
		home, err := layout.GetHome(row)
		if err != nil {
			return err
		}
		l.keys = append(l.keys, layout.Primary().AppendKey(nil, home, row))
	}
	return nil
}

// takeUnchangedRows consumes rows of r until it has count rows that the transaction has not changed.
func (s *Session) takeUnchangedRows(r *result, count int64) (*result, error) {
	l := r.locked
	hasWritten := s.transaction.writeCount != l.writeCount && len(r.buffered) > 0
	for _, relation := range l.untracked {
		if hasWritten && s.locks.HasTransactionLock(sessionlock.NewTableLock(relation, sessionlock.RowExclusive)) {
			return nil, pgerror.Unsupported(
				"FETCH from a cursor that locks a subquery or view, after a write to its table")
		}
	}
	s.execution.Txn.BeginStatement(r.options)
	isEqual := func(a, b kv.Row) bool { return bytes.Equal(a, b) }
	taken := &result{columns: r.columns}
	for int64(len(taken.buffered)) < count && len(r.buffered) > 0 {
		batch := r.buffered[:min(count-int64(len(taken.buffered)), int64(len(r.buffered)))]
		keyCount := len(batch) * l.keysPerRow
		current := slices.Clone(l.versions[:keyCount])
		if hasWritten {
			if err := s.execution.Txn.Get(s.execution.Ctx, l.keys[:keyCount], lockedRowOptions, current); err != nil {
				return nil, err
			}
		}
		for i, row := range batch {
			start, end := i*l.keysPerRow, (i+1)*l.keysPerRow
			if slices.EqualFunc(current[start:end], l.versions[start:end], isEqual) {
				taken.buffered = append(taken.buffered, row)
			}
		}
		r.buffered, l.keys, l.versions = r.buffered[len(batch):], l.keys[keyCount:], l.versions[keyCount:]
	}
	return taken, nil
}
