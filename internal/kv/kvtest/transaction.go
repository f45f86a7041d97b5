package kvtest

import (
	"bytes"
	"cmp"
	"context"
	"math/big"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

type read struct {
	span    kvkey.Span
	columns kvrow.ColumnSet
}

type transaction struct {
	store     *Store
	options   kv.TxnOptions
	statement kv.StatementOptions

	// snapshot is nil before the first use. visible adds the writes of earlier statements to it,
	// and current all writes.
	snapshot, visible, current *tree
	version                    int
	timestamp                  hlc.Timestamp

	reads  []read
	writes []kv.Pair
	// changedColumns is parallel to writes, and may be longer.
	changedColumns []kvrow.ColumnSet
	// statementReads and statementWrites index the current statement's first read and write.
	statementReads, statementWrites int
	// visibleWrites is the number of writes in visible.
	visibleWrites int

	activeView *readView
	lockedKeys []string
	waitsFor   *transaction // Guarded by the database's mutex.
	conflict   error
	// discardError is the result of CheckStatement.
	discardError error
	stats        kv.Stats
}

func applyWrites(rows *tree, writes ...kv.Pair) *tree {
	for _, write := range writes {
		if write.Row == nil {
			rows.Delete(string(write.Key))
		} else {
			rows.Set(string(write.Key), write.Row)
		}
	}
	return rows
}

func (t *transaction) BeginStatement(options kv.StatementOptions) {
	if t.discardError != nil {
		t.conflict, t.discardError = newConflictError(), nil
	}
	t.statement, t.stats = options, kv.Stats{}
	t.statementReads, t.statementWrites, t.visibleWrites = len(t.reads), len(t.writes), len(t.writes)
	if t.snapshot != nil {
		t.visible = t.current.Copy()
	}
}

func (t *transaction) CheckStatement() error { return t.discardError }

func (t *transaction) AcknowledgeDiscard() { t.discardError = nil }

// findStaleReadLocked returns the index of the first read that a later commit changed, or -1.
func (t *transaction) findStaleReadLocked() int {
	if t.version == t.store.version {
		return -1
	}
	return slices.IndexFunc(t.reads, func(r read) bool {
		before, after := listPairs(t.snapshot, r.span, false, 0), listPairs(t.store.latest, r.span, false, 0)
		return !slices.EqualFunc(before, after, func(a, b kv.Pair) bool {
			return bytes.Equal(a.Key, b.Key) && kvrow.EqualColumns(a.Row, b.Row, r.columns)
		})
	})
}

func newConflictError() error {
	return pgerror.New(pgerrcode.SerializationFailure, "could not serialize access due to a concurrent update")
}

// advanceSnapshot moves the snapshot to the latest commit.
func (t *transaction) advanceSnapshot() (err error) {
	t.store.mutex.Lock()
	defer t.store.mutex.Unlock()
	if t.snapshot != nil && t.version == t.store.version {
		return nil
	}
	if stale := t.findStaleReadLocked(); stale >= t.statementReads {
		t.reads, t.writes, err = t.reads[:t.statementReads], t.writes[:t.statementWrites], kv.ErrRestartStatement
		t.discardError = err
	} else if stale >= 0 {
		t.conflict = newConflictError()
		return t.conflict
	}
	t.snapshot, t.version, t.timestamp = t.store.latest.Copy(), t.store.version, hlc.Timestamp(time.Now().UnixNano())
	t.RollbackTo(t.Savepoint())
	return err
}

func (t *transaction) getView(seeStatementWrites bool) *tree {
	if t.snapshot == nil {
		_ = t.advanceSnapshot() // It cannot fail before the first read.
	}
	if seeStatementWrites {
		return t.current
	} else if t.activeView != nil {
		return t.activeView.rows
	}
	return t.visible
}

func (t *transaction) recordRead(span kvkey.Span, options kv.ReadOptions) {
	if options.Lock != kv.NoLock {
		options.Columns = kvrow.AllColumns
	}
	t.stats.Regions |= 1 << t.store.region
	if !options.IsUntracked {
		t.reads = append(t.reads, read{
			kvkey.Span{Start: bytes.Clone(span.Start), End: bytes.Clone(span.End)}, options.Columns,
		})
	}
}

// tryLock returns nil once t holds key, or else a channel to wait on.
func (t *transaction) tryLock(key string, willWait bool) (<-chan struct{}, error) {
	t.store.mutex.Lock()
	defer t.store.mutex.Unlock()
	holder := t.store.locks[key]
	if holder == nil {
		t.store.locks[key], t.lockedKeys = t, append(t.lockedKeys, key)
	}
	if holder == nil || holder == t {
		return nil, nil
	}
	if willWait {
		for waiter := holder; waiter != nil; waiter = waiter.waitsFor {
			if waiter == t {
				t.conflict = pgerror.New(pgerrcode.DeadlockDetected, "deadlock detected")
				return nil, t.conflict
			}
		}
		t.waitsFor = holder
	}
	return t.store.released, nil
}

// ExemptFromBudget implements kv.Txn.
func (t *transaction) ExemptFromBudget() {}

func (t *transaction) AwaitDurableReads(context.Context) error { return nil }

func (t *transaction) RequireRegionDurability() {}

func (t *transaction) RequireExport(clusterid.RegionID, hlc.Timestamp) {}

func (t *transaction) MaybeForward(key []byte) error {
	home := kvkey.GetPartition(key).Home
	if t.options.Forwardable && len(t.lockedKeys) == 0 && home != t.store.region && t.store.getHandler(home) != nil {
		return &kv.ForwardError{Key: bytes.Clone(key)}
	}
	return nil
}

func (t *transaction) DisableForwarding() { t.options.Forwardable = false }

func (t *transaction) lockKey(ctx context.Context, key []byte, policy kv.LockPolicy) (isLocked bool, err error) {
	if t.options.ReadOnly {
		return false, pgerror.New(pgerrcode.InternalError, "lock in a ReadOnly transaction")
	}
	if err := t.MaybeForward(key); err != nil {
		return false, err
	}
	var timeout <-chan time.Time
	if t.statement.LockTimeout > 0 {
		timeout = time.After(t.statement.LockTimeout)
	}
	for err == nil {
		var released <-chan struct{}
		released, err = t.tryLock(string(key), policy == kv.LockWait)
		if released == nil {
			return err == nil, err
		}
		if policy == kv.LockSkipLocked {
			return false, nil
		} else if policy == kv.LockNoWait {
			return false, pgerror.New(pgerrcode.LockNotAvailable, "could not obtain lock on row")
		}
		select {
		case <-released:
		case <-timeout:
			err = pgerror.New(pgerrcode.LockNotAvailable, "canceling statement due to lock timeout")
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
		t.store.mutex.Lock()
		t.waitsFor = nil
		t.store.mutex.Unlock()
	}
	return false, err
}

func (t *transaction) readKeys(ctx context.Context, keys [][]byte, options kv.ReadOptions, rows []kvrow.Row) error {
	if err := t.meetSnapshotRequirement(ctx); err != nil {
		return err
	}
	rowCount := 0
	for i, key := range keys {
		if rows[i] = nil; options.LockLimit > 0 && rowCount == options.LockLimit {
			continue
		}
		if options.Lock != kv.NoLock {
			if isLocked, err := t.lockKey(ctx, key, options.Lock); err != nil {
				return err
			} else if !isLocked {
				continue
			}
			if err := t.advanceSnapshot(); err != nil {
				return err
			}
		}
		if rows[i], _ = t.getView(options.SeeStatementWrites).Get(string(key)); rows[i] != nil {
			rowCount++
		}
		t.recordRead(kvkey.Span{Start: key}, options)
	}
	return context.Cause(ctx)
}

func (*transaction) IsLatestSchemaVersion(int64) bool { return false }

func (t *transaction) GetSchemaVersion(ctx context.Context) (int64, error) {
	var rows [1]kvrow.Row
	err := t.readKeys(ctx, [][]byte{kvkey.SchemaVersionKey},
		kv.ReadOptions{Columns: kvrow.AllColumns, SeeStatementWrites: true}, rows[:])
	version, _ := rows[0].GetInt(1)
	return version, err
}

func (t *transaction) Get(ctx context.Context, keys [][]byte, options kv.ReadOptions, rows []kvrow.Row) error {
	t.store.Gets.Add(1)
	t.store.RowsRead.Add(int64(len(keys)))
	return t.readKeys(ctx, keys, options, rows)
}

func (t *transaction) Scan(ctx context.Context, scans []kv.Scan, options kv.ReadOptions) error {
	t.store.Scans.Add(1)
	if err := t.meetSnapshotRequirement(ctx); err != nil {
		return err
	}
	for i := range scans {
		scans[i].Pairs = nil
		if scans[i].Done {
			continue
		}
		if err := t.scanPage(ctx, &scans[i], options); err != nil {
			return err
		}
		t.store.RowsRead.Add(int64(len(scans[i].Pairs)))
	}
	return context.Cause(ctx)
}

func (t *transaction) scanPage(ctx context.Context, scan *kv.Scan, options kv.ReadOptions) error {
	limit := t.store.PageRows
	if scan.Limit > 0 {
		limit = min(limit, scan.Limit)
	}
	pairs, covered := listPairs(t.getView(options.SeeStatementWrites), scan.Span, scan.Reverse, limit), scan.Span
	scan.Done = len(pairs) < limit || scan.Span.IsPoint()
	if !scan.Done {
		if last := bytes.Clone(pairs[limit-1].Key); scan.Reverse {
			covered.Start, scan.Span.End = last, last
		} else {
			covered.End = append(last, 0)
			scan.Span.Start = covered.End
		}
	}
	if options.Lock != kv.LockSkipLocked {
		t.recordRead(covered, options)
	}
	if options.Lock == kv.NoLock {
		scan.Pairs = pairs
		return nil
	}
	for _, pair := range pairs {
		var rows [1]kvrow.Row
		if err := t.readKeys(ctx, [][]byte{pair.Key}, options, rows[:]); err != nil {
			return err
		}
		if rows[0] != nil {
			scan.Pairs = append(scan.Pairs, kv.Pair{Key: pair.Key, Row: rows[0]})
		}
	}
	return nil
}

func (t *transaction) bufferWrite(key []byte, row kvrow.Row, changed kvrow.ColumnSet) error {
	if t.discardError != nil {
		return t.discardError
	}
	if t.options.ReadOnly {
		return pgerror.New(pgerrcode.InternalError, "write in a ReadOnly transaction")
	}
	if len(key) > kv.MaxKeyBytes || len(row) > kv.MaxRowBytes {
		return pgerror.New(pgerrcode.ProgramLimitExceeded, "key of %d bytes or row of %d bytes is too large",
			len(key), len(row))
	}
	write := kv.Pair{Key: bytes.Clone(key), Row: bytes.Clone(row)}
	applyWrites(t.getView(true), write)
	t.changedColumns = append(t.changedColumns[:len(t.writes)], changed)
	t.writes = append(t.writes, write)
	return nil
}

func (t *transaction) HasWritten(key []byte, columns kvrow.ColumnSet) bool {
	for i, write := range t.writes {
		if bytes.Equal(write.Key, key) && t.changedColumns[i]&columns != 0 {
			return true
		}
	}
	return false
}

func (t *transaction) Put(key []byte, row kvrow.Row, changed kvrow.ColumnSet) error {
	t.store.Puts.Add(1)
	return t.bufferWrite(key, row, changed)
}

func (t *transaction) Delete(key []byte) error {
	t.store.Deletes.Add(1)
	return t.bufferWrite(key, nil, kvrow.AllColumns)
}

// evaluateConditions reports whether all conditions hold, and whether all their fields are integers.
func evaluateConditions(row kvrow.Row, conditions []kv.Condition) (holds, isDefined bool) {
	holds = true
	for _, condition := range conditions {
		sum := new(big.Int)
		for _, term := range condition.Terms {
			value, ok := row.GetInt(term.Column)
			if !ok {
				return false, false
			}
			sum.Add(sum, new(big.Int).Mul(big.NewInt(value), big.NewInt(term.Coefficient)))
		}
		holds = holds && sum.Cmp(big.NewInt(condition.Minimum)) >= 0
	}
	return holds, true
}

// Add takes an exclusive lock, so unlike in the real store concurrent holds wait for each other.
func (t *transaction) Add(ctx context.Context, escrow *kv.Escrow) (kv.EscrowResult, error) {
	if escrow.CommittedRow != nil {
		return kv.EscrowInapplicable, nil
	}
	t.store.Adds.Add(1)
	escrow.Row = nil
	if kvkey.GetPartition(escrow.Key).Home == clusterid.GlobalHome {
		return kv.EscrowInapplicable, nil
	}
	var rows [1]kvrow.Row
	err := t.readKeys(ctx, [][]byte{escrow.Key}, kv.ReadOptions{Lock: kv.LockWait, SeeStatementWrites: true}, rows[:])
	if err != nil || rows[0] == nil {
		return kv.EscrowNoRow, err
	}
	guardsHold, isDefined := evaluateConditions(rows[0], escrow.Guards)
	if isDefined && !guardsHold {
		return kv.EscrowNoRow, nil
	}
	if constraintsHold, _ := evaluateConditions(rows[0], escrow.Constraints); !isDefined {
		return kv.EscrowInapplicable, nil
	} else if !constraintsHold {
		escrow.Row = rows[0]
		return kv.EscrowViolated, nil
	}
	updated := kvrow.ApplyDelta(nil, rows[0], escrow.Delta)
	for i := range escrow.Thresholds {
		wasTrue, isDefined := evaluateConditions(rows[0], escrow.Thresholds[i:i+1])
		if isTrue, _ := evaluateConditions(updated, escrow.Thresholds[i:i+1]); !isDefined || isTrue != wasTrue {
			return kv.EscrowInapplicable, nil
		}
	}
	for change := escrow.Delta.Fields(); change.NextIncrement(); {
		if value, ok := rows[0].GetInt(change.Column); !ok || (value+change.Int < value) != (change.Int < 0) {
			return kv.EscrowInapplicable, nil
		}
	}
	var changed kvrow.ColumnSet
	for fields := escrow.Delta.Fields(); fields.Next(); {
		changed |= fields.Column.Set()
	}
	return kv.EscrowApplied, t.bufferWrite(escrow.Key, updated, changed)
}

func (*transaction) QueueAdd(*kv.Escrow) {}

// PrefersEscrow does not tell deltas from other writes, since Add can follow any.
func (t *transaction) PrefersEscrow(key []byte, hasIncrement bool) bool {
	return hasIncrement || slices.ContainsFunc(t.writes, func(write kv.Pair) bool {
		return bytes.Equal(write.Key, key)
	})
}

func (t *transaction) Savepoint() kv.Savepoint { return kv.Savepoint(len(t.writes)) }

func (t *transaction) RollbackTo(savepoint kv.Savepoint) {
	t.writes, t.statementWrites = t.writes[:savepoint], min(t.statementWrites, int(savepoint))
	t.SetVisibleWrites(kv.Savepoint(t.visibleWrites))
}

func (t *transaction) SetVisibleWrites(position kv.Savepoint) (previous kv.Savepoint) {
	previous, t.visibleWrites = kv.Savepoint(t.visibleWrites), min(int(position), len(t.writes))
	if t.snapshot != nil {
		t.visible = applyWrites(t.snapshot.Copy(), t.writes[:t.visibleWrites]...)
		t.current = applyWrites(t.visible.Copy(), t.writes[t.visibleWrites:]...)
	}
	return previous
}

func (t *transaction) LocksReads() bool { return false }

func (t *transaction) CountQueueRestarts() int { return 0 }

func (t *transaction) StopLockingReads() {}

// RequireSnapshot only refreshes: this store has no uncertainty, and defers no move.
func (t *transaction) RequireSnapshot(_ context.Context, requirement kv.SnapshotRequirement) error {
	if t.discardError == nil && (requirement == kv.RefreshedSnapshot || requirement == kv.CurrentSnapshot) {
		return t.advanceSnapshot()
	}
	return t.discardError
}

func (t *transaction) meetSnapshotRequirement(ctx context.Context) error {
	requirement := t.statement.Snapshot
	t.statement.Snapshot = kv.AnySnapshot
	return t.RequireSnapshot(ctx, requirement)
}

func (t *transaction) ConfirmSnapshot(context.Context) error { return nil }

func (t *transaction) CheckSchemaUse(context.Context) error { return t.discardError }

func (t *transaction) ExceedsStaleness(bound time.Duration) bool {
	return t.timestamp != 0 && time.Since(t.timestamp.Time()) > bound
}

func (t *transaction) ReadTimestamp() hlc.Timestamp {
	t.getView(false)
	return t.timestamp
}

func (t *transaction) Stats() kv.Stats { return t.stats }

func (t *transaction) Commit(context.Context) error {
	defer t.Rollback()
	t.store.Commits.Add(1)
	if err := cmp.Or(t.conflict, t.discardError); err != nil || len(t.writes) == 0 {
		return err
	}
	if t.store.BeforeCommit != nil {
		if err := t.store.BeforeCommit(); err != nil {
			return err
		}
	}
	t.store.mutex.Lock()
	defer t.store.mutex.Unlock()
	if t.findStaleReadLocked() >= 0 {
		return newConflictError()
	}
	applyWrites(t.store.latest, t.writes...)
	t.store.version++
	return nil
}

func (t *transaction) Rollback() {
	if len(t.lockedKeys) == 0 {
		return
	}
	t.store.mutex.Lock()
	defer t.store.mutex.Unlock()
	for _, key := range t.lockedKeys {
		delete(t.store.locks, key)
	}
	close(t.store.released)
	t.lockedKeys, t.store.released = nil, make(chan struct{})
}

// PredictCommit implements kv.Txn. The store has one commit protocol.
func (t *transaction) PredictCommit() kv.CommitKind { return kv.LocalCommit }

func (*transaction) GetClusterVersion() clusterversion.Version {
	return clusterversion.Supported.Latest
}
