package txn

import (
	"errors"
	"slices"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/router"
)

const (
	arenaChunkBytes = 1 << 10
	// maxRetainedEntries bounds the slices that a session reuses.
	maxRetainedEntries = 64
	// entryOverheadBytes is the memory of a recorded read or write besides its key and row.
	entryOverheadBytes = 64
	// maxContendedKeys bounds what a session remembers of failed transactions.
	maxContendedKeys = 256
	// globalConflictsBeforeLocking is how many transactions in a row fail on a global row before the
	// next locks its global reads. That makes it a global transaction, which is much slower than a
	// plain retry, and a row that has just changed rarely changes again at once.
	globalConflictsBeforeLocking = 2
)

// session implements kv.Session. It holds what outlives a transaction.
type session struct {
	gateway *Gateway
	current transaction

	// The conflicts of the immediately preceding transactions.
	hadConflict            bool
	globalConflictCount    int
	precedenceFailureCount int
	yieldFailureCount      int
	// contendedKeys are the keys that they wrote. A retry that took shared locks on those would
	// deadlock with other retries when it upgrades them.
	contendedKeys map[string]struct{}

	schema schemaVersion
	// batch is the scratch space of read.
	batch readBatch
	// arena is the unused rest of a chunk. Copies are never overwritten, as replicas keep them.
	arena []byte
	calls *router.Session
}

// NewSession implements kv.Store.
func (g *Gateway) NewSession() kv.Session {
	s := &session{gateway: g}
	s.calls = g.router.NewSession(&s.current)
	return s
}

// Begin implements kv.Session.
func (s *session) Begin(options kv.TxnOptions) kv.Txn {
	t := &s.current
	conditions := recycleSlice(t.conditions)
	*t = transaction{
		session: s, options: options, locksReads: s.hadConflict && !options.ReadOnly,
		reads: t.reads, writes: writeBuffer{entries: t.writes.entries}, contacts: t.contacts[:0], lockedGroups: t.lockedGroups[:0],
	}
	t.conditions = conditions
	t.processID = options.ProcessID
	t.calls.BeginStatement(kv.StatementOptions{}, &t.statement.stats)
	return t
}

func (s *session) copyBytes(data []byte) []byte {
	if data == nil || len(data) > arenaChunkBytes/4 {
		return slices.Clone(data)
	}
	if len(data) > len(s.arena) {
		s.arena = make([]byte, arenaChunkBytes)
	}
	copied := s.arena[:len(data):len(data)]
	s.arena = s.arena[copy(copied, data):]
	return copied
}

func (s *session) addContendedKey(key []byte) {
	if s.contendedKeys == nil {
		s.contendedKeys = map[string]struct{}{}
	}
	if len(s.contendedKeys) < maxContendedKeys {
		s.contendedKeys[string(key)] = struct{}{}
	}
}

// transaction implements kv.Txn.
type transaction struct {
	*session
	registration
	options   kv.TxnOptions
	statement statementState

	// snapshot is zero before the first read. Every read is valid at it.
	snapshot hlc.Timestamp
	// uncertaintyLimit bounds the timestamps of the commits acknowledged before the first fresh
	// read. It is zero while the transaction is bounded-stale.
	uncertaintyLimit hlc.Timestamp
	contacts         []contact
	isSnapshotFixed  bool
	hasReadSchema    bool
	// newestGlobalChange is the latest change of a global row that a read has reflected.
	newestGlobalChange hlc.Timestamp

	// reads and conditions are the read set.
	reads      []protocol.Read
	conditions []conditionRead
	// aheadOfSnapshotFrom is set while the snapshot follows a locking read: the lowest timestamp of its results.
	aheadOfSnapshotFrom hlc.Timestamp
	// requiredLocks lists the rows locked since RequireLocks set requiresLocks, up to the first write.
	requiredLocks []protocol.Read
	requiresLocks bool
	// omitsReads is set once a read-only transaction with a fixed snapshot stops recording.
	omitsReads bool
	writes     writeBuffer
	byteCount  int

	locksReads   bool
	lockedGroups []kv.GroupID
	lastRound    protocol.Round
	// abortedThrough is the last round that abortRounds has abandoned.
	abortedThrough protocol.Round
	dependent      dependentRound
	restartCount   int
	// awaitsPartitionedRegion is set if the latest request found another region unreachable.
	awaitsPartitionedRegion bool
	// releaseBatchSlot is set once the transaction has passed the gate.
	releaseBatchSlot func()
	remoteLock       remoteLock
	// locksOtherHomes is set once a global row or a row of another region may be locked.
	locksOtherHomes bool
	// stableThrough is set once one of its locks has preceded escrow holds (precedence.go).
	stableThrough hlc.Timestamp
	hasYielded    bool

	failure           error
	hasGlobalConflict bool
	hasEnded          bool
}

type statementState struct {
	kv.StatementOptions
	// lockedAhead is a global span that is locked, recorded as read, and current at the snapshot.
	lockedAhead *kv.Span
	// These count the entries of earlier statements.
	firstRead, firstCondition, firstRequiredLock, firstWrite int
	// oldestSnapshot is the bound of a bounded-stale statement, once it has read.
	oldestSnapshot  hlc.Timestamp
	exposesSnapshot bool
	readsSchema     bool
	stats           kv.Stats
}

// contact is a leader's clock at the transaction's first read in its group (S5).
type contact struct {
	group kv.GroupID
	time  hlc.Timestamp
}

// BeginStatement implements kv.Txn.
func (t *transaction) BeginStatement(options kv.StatementOptions) {
	t.statement = statementState{StatementOptions: options, firstRead: len(t.reads), firstWrite: t.writes.getPosition()}
	t.calls.BeginStatement(options, &t.statement.stats)
	t.statement.firstCondition, t.statement.firstRequiredLock = len(t.conditions), len(t.requiredLocks)
}

// Stats implements kv.Txn.
func (t *transaction) Stats() kv.Stats { return t.statement.stats }

// Savepoint implements kv.Txn.
func (t *transaction) Savepoint() kv.Savepoint { return kv.Savepoint(t.writes.getPosition()) }

// RollbackTo implements kv.Txn.
func (t *transaction) RollbackTo(savepoint kv.Savepoint) {
	t.byteCount -= t.writes.truncate(int(savepoint))
	t.markConditionsRolledBack(int(savepoint))
	t.statement.firstWrite = min(t.statement.firstWrite, int(savepoint))
}

func (t *transaction) recordLock(group kv.GroupID) {
	if !slices.Contains(t.lockedGroups, group) {
		t.lockedGroups = append(t.lockedGroups, group)
	}
}

// Rollback implements kv.Txn.
func (t *transaction) Rollback() {
	if !t.hasEnded {
		t.end(0)
	}
}

// end releases the locks in lockedGroups. lastRound is committed at commitTimestamp, or aborted if
// that is zero.
func (t *transaction) end(commitTimestamp hlc.Timestamp) {
	if len(t.lockedGroups) > 0 {
		t.gateway.router.SendFinish(protocol.Finish{Groups: t.lockedGroups, Txn: t.id, Round: t.lastRound, CommitTimestamp: commitTimestamp})
	}
	if t.id.Start != 0 {
		t.gateway.registry.remove(&t.registration)
	}
	t.recordOutcome()
	if t.releaseBatchSlot != nil {
		t.releaseBatchSlot()
	}
	if t.isBulk() {
		if err := t.writes.spilled.close(); err != nil {
			t.gateway.host.Logger.Warn("could not remove a transaction's temporary files", "error", err)
		}
	}
	t.reads, t.writes = recycleSlice(t.reads), writeBuffer{entries: recycleSlice(t.writes.entries)}
	t.hasEnded, t.failure = true, errEnded
}

// recordOutcome makes the session's next transaction less optimistic if this one failed on a conflict.
func (t *transaction) recordOutcome() {
	switch {
	case !pgerror.IsRetryable(t.failure):
		t.hadConflict, t.contendedKeys = false, nil
		t.globalConflictCount, t.precedenceFailureCount, t.yieldFailureCount = 0, 0, 0
	case t.hasPreceded() && (t.locksOtherHomes || !t.hasYielded):
		t.reportPrecedenceFailure()
	case t.hasYielded && t.yieldFailureCount < maxYieldFailures:
		t.yieldFailureCount++
	default:
		t.hadConflict = true
		for _, written := range t.writes.entries {
			if written.Kind == protocol.Replace {
				t.addContendedKey(written.Key)
			}
		}
		if t.hasGlobalConflict {
			t.globalConflictCount++
		}
	}
}

var errEnded = errors.New("txn: the transaction has ended")

func recycleSlice[T any](entries []T) []T {
	if cap(entries) > maxRetainedEntries {
		return nil
	}
	clear(entries)
	return entries[:0]
}
