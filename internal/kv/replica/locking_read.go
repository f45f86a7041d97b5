package replica

import (
	"slices"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// maxLockingScanWaits bounds the waits of a locking scan for prepared inserts. It reads the
// present, so a steady stream of inserts would otherwise starve it.
const maxLockingScanWaits = 8

// Precedence orders a local transaction's locks before the escrow holds of global transactions (S16).
type Precedence interface {
	// AcquirePreceding takes an exclusive lock on key, or returns what prevents that.
	AcquirePreceding(owner *lock.Owner, key []byte, now hlc.Timestamp) *lock.Conflict
	// CheckPrecedence returns the highest timestamp at which owner can commit writes before all holds that
	// its locks precede: hlc.MaxTimestamp if none is left, and zero if it is too late.
	CheckPrecedence(owner *lock.Owner, writes []protocol.Write, now hlc.Timestamp) hlc.Timestamp
}

// Resume implements Operation.
func (r *Read) Resume(now Instant) {
	if policy := r.Request.LockRows; now.HasLease && (policy == kv.LockNoWait || policy == kv.LockSkipLocked) {
		// The request cannot wait for the Tick that releases the locks of acknowledged commits.
		r.State.endCommitWaits(now)
	}
	r.State.machine.LockAndRead(r, now)
}

// ReadWithLocks is the shared part of Machine.LockAndRead, for a leader with a lease. precedence is nil
// in a group without escrow holds.
func (r *Read) ReadWithLocks(precedence Precedence, now hlc.Timestamp) {
	result := r.tryWithLocks(precedence, now)
	if result.StorageError != nil {
		r.State.ReportStorageError(result.StorageError)
	}
	switch result.State {
	case Answered:
		r.State.Reply(r.Responder, result.Response)
	case AwaitsGlobalDecided:
		// The gateway takes any wait of a locking read for a lock wait, which has no timeout by default.
		r.Cancel(protocol.NotReady)
	}
}

func (r *Read) tryWithLocks(precedence Precedence, now hlc.Timestamp) ReadResult {
	if r.maybeWaitBehindBlockedScan(precedence, now) {
		return ReadResult{State: awaitsLock}
	}
	s, request := r.State, r.Request
	probe := r.newProbe(now)
	refusal := r.checkReadable(&probe, now)
	if refusal.Response != nil {
		return refusal
	}
	if request.VerifiesLocks {
		return ReadResult{Response: s.verifyLocks(request, precedence, now)}
	}
	if request.LockSpans && !request.AllowsMove && !s.tryAdmitBulkRead(request, now) {
		return refuseRead(protocol.Throttled)
	}
	r.evaluate(&probe)
	r.maybeExtendEmptyPage(&probe)
	if probe.Err != nil {
		return failRead(probe.Err)
	}

	owner := s.Leader.Locks.GetOrCreateOwner(request.Txn, now)
	if !owner.BeginRequest(request.LockOptions) {
		return refuseRead(protocol.NotReady)
	}
	if !s.HasMemoryForLocks(owner) {
		return refuseRead(protocol.OutOfMemory)
	}
	s.Leader.Locks.SetGlobalTxn(owner, request.IsGlobalTxn)
	r.response.Status = r.checkConditions(owner, &probe)
	if r.response.Status != protocol.OK {
		return ReadResult{Response: r.response}
	}
	firstRow := r.findFirstRow()
	conflict := r.acquireLocks(owner, probe.Columns, precedence)
	if conflict != nil {
		if request.LockRows == kv.LockNoWait {
			blocker := s.Leader.Locks.FindBlocker(owner, conflict)
			return ReadResult{Response: &protocol.Response{Status: protocol.Blocked, Blocker: blocker}}
		}
		r.recordBlockedScan(firstRow)
		r.BeginWait(protocol.LockWait)
		r.Wait(owner, conflict, r)
		return ReadResult{State: awaitsLock}
	}
	if key := s.Leader.Locks.FindRowPastBudget(owner); key != nil && !request.IsGlobalTxn {
		r.response.ConflictingRead = &protocol.Read{Span: kvkey.Span{Start: key}}
	}
	if owner.HasPreceded() {
		r.response.StableThrough = precedence.CheckPrecedence(owner, nil, now)
		if r.response.StableThrough == 0 {
			return ReadResult{Response: s.RefusePrecedence(owner, lock.PrecedenceLost)}
		}
	}
	if r.locksPredicate() {
		probe.Blocker = nil // Its row does not match, or the lock would not have been granted.
	}
	if r.mayMissUndecidedWrites() && !s.IsDecided(&probe) {
		r.waitCount++
		if r.waitCount > maxLockingScanWaits {
			return refuseRead(protocol.Conflict)
		}
		return r.waitForDecision(&probe)
	}
	return ReadResult{Response: r.response}
}

// These bound the further stored rows that one try of a short locking scan passes.
const (
	minSpareRowCount = 64
	maxSpareRowCount = 4096
)

// maybeExtendEmptyPage evaluates a short scan again while none of its stored rows exists any more. A gateway cannot ask
// for a larger page, which might lock surplus rows, so it would send a request for each deleted row.
func (r *Read) maybeExtendEmptyPage(probe *mvcc.Probe) {
	if cursors := r.Request.Cursors; len(cursors) != 1 || cursors[0].Limit >= minSpareRowCount {
		return
	}
	for rowCount := minSpareRowCount; rowCount <= maxSpareRowCount && probe.Err == nil; rowCount *= 8 {
		if page := &r.response.Pages[0]; len(page.Pairs) > 0 || page.Boundary == nil {
			break
		}
		r.fetched.Reset()
		r.fetched.SpareRowCount = rowCount
		if probe.Err = r.fetchUnlessCurrent(); probe.Err == nil {
			r.evaluate(probe)
		}
	}
	r.fetched.SpareRowCount = 0
}

// mayMissUndecidedWrites reports whether the granted locks leave room for undecided writes of other
// transactions: inserts into a scanned span, or the holds that a shared lock precedes (S16).
func (r *Read) mayMissUndecidedWrites() bool {
	request := r.Request
	isScan := len(request.Cursors) > 0 && request.LockRows != kv.LockSkipLocked
	isScan = isScan && !r.locksPredicate()
	sharedLockPrecedes := request.LockShared && request.MayPrecede && r.response.LockedColumns == 0
	return isScan || sharedLockPrecedes
}

// locksPredicate reports whether the request locks spans, but only their rows that may match its predicate (S30).
func (r *Read) locksPredicate() bool {
	return r.Request.Predicate != "" && (r.Request.LockShared || r.Request.LockSpans)
}

func (r *Read) matchesPredicate(pair kv.Pair) bool {
	return r.State.Versions.EvaluatePredicate.MayMatch(r.Request.Predicate, pair.Key, kv.RowRange{Row: pair.Row})
}

// checkConditions returns OK unless the request's conditions reject its row, which r.response holds.
func (r *Read) checkConditions(owner *lock.Owner, probe *mvcc.Probe) protocol.Status {
	request := r.Request
	if len(request.Guards)+len(request.Constraints) == 0 || len(request.Keys) != 1 {
		return protocol.OK
	}
	update := protocol.Hold{Guards: request.Guards, Constraints: request.Constraints}
	status := r.State.Leader.Locks.CheckConditions(owner, request.Keys[0], &update, r.response.Rows[0])
	if status == protocol.Violated && !r.State.IsDecided(probe) {
		// The error is computed from the row, which must reflect every acknowledged commit.
		return protocol.OK
	}
	return status
}

// IsDecided reports whether the result of probe lacks no write that may have committed at or below its timestamp.
func (s *State) IsDecided(probe *mvcc.Probe) bool {
	return s.getDecidedTimestamp(probe) >= probe.Timestamp
}

// RefusePrecedence returns the response that ends a transaction whose locks cannot stay ahead of the holds.
func (s *State) RefusePrecedence(owner *lock.Owner, outcome lock.PrecedenceOutcome) *protocol.Response {
	s.Leader.Locks.RecordPrecedence(owner, outcome)
	conflictingRead := &protocol.Read{Span: kvkey.Span{Start: owner.GetFirstPrecededKey()}}
	return &protocol.Response{Status: protocol.Conflict, ConflictingRead: conflictingRead}
}

// HasLostLock reports whether owner, which may be nil, has not held each of locks since its timestamp. An owner loses
// its exclusive locks together or not at all.
func (s *State) HasLostLock(owner *lock.Owner, locks []protocol.Read, now hlc.Timestamp) bool {
	return slices.ContainsFunc(locks, func(granted protocol.Read) bool {
		owned, _ := s.Owned.Find(granted.Span)
		if owner == nil || max(owner.CreatedAt, owned.Since) > granted.Timestamp {
			return true
		}
		// A hold that the lock precedes may have taken effect (S16).
		return s.Leader.Locks.HasHoldCommitAbove(owner, granted.Span, granted.Timestamp) &&
			!s.isUnchanged(granted.Span, granted.Timestamp, now)
	})
}

// RefuseLostLock returns the response that ends a transaction after HasLostLock. owner may be nil.
func (s *State) RefuseLostLock(owner *lock.Owner) *protocol.Response {
	if owner != nil && owner.HasPreceded() {
		return s.RefusePrecedence(owner, lock.PrecedenceLost)
	}
	return &protocol.Response{Status: protocol.Conflict}
}

// verifyLocks answers a request with VerifiesLocks.
func (s *State) verifyLocks(request *protocol.ReadRequest, precedence Precedence, now hlc.Timestamp) *protocol.Response {
	owner := s.Leader.Locks.FindOwner(request.Txn)
	// The commit of a preceded hold may not have reached this replica yet.
	isUnstable := owner != nil && owner.HasPreceded() && precedence.CheckPrecedence(owner, nil, now) == 0
	if isUnstable || s.HasLostLock(owner, request.Checks, now) {
		return s.RefuseLostLock(owner)
	}
	return &protocol.Response{Status: protocol.OK}
}

// admitsPrecedence applies PrecedesOnlyIfHot to the lock on key, and sets HasHotRow in r.response.
func (r *Read) admitsPrecedence(key []byte) bool {
	if !r.Request.PrecedesOnlyIfHot {
		return true
	}
	response := r.response
	response.HasHotRow = response.HasHotRow || r.State.Leader.Locks.IsRowHot(key, response.Timestamp)
	return response.HasHotRow
}

// acquireLocks locks what r.response holds, and removes from it the rows that are skipped.
func (r *Read) acquireLocks(owner *lock.Owner, columns kvrow.ColumnSet, precedence Precedence) (conflict *lock.Conflict) {
	request, locks := r.Request, &r.State.Leader.Locks
	// A request without keys asks only for this conflict.
	if conflict := locks.FindPrecedingLock(owner); conflict != nil && (request.LockRows == kv.LockWait || request.GetFirstKey() == nil) {
		return conflict
	}
	if request.SelectsKeys() {
		r.lockFirstKeys(owner)
		return nil
	}
	used := request.UsedColumns
	if used != 0 && len(request.Keys) == 1 && locks.CanLockBesideHolds(owner, request.Keys[0], used) {
		r.response.LockedColumns = used
		return locks.Acquire(owner, kvkey.Span{Start: request.Keys[0]}, lock.Mode{Shared: used, IsUpdate: true})
	}
	rowMode, spanMode := lock.Mode{IsExclusive: request.LockRows != kv.NoLock}, lock.Mode{}
	if request.LockSpans {
		rowMode, spanMode = spanMode, rowMode
	}
	mayPrecede := request.MayPrecede && precedence != nil && !request.LockSpans
	if request.LockShared {
		spanMode.Shared, spanMode.IsPreceding = columns, mayPrecede
	}
	if request.IsSparse {
		// The other half of the share is for the spans that replace the keys.
		return locks.AcquireParts(owner, slices.Collect(request.Spans), spanMode, r.State.LockBudget.GetShare(owner.CountBytes())/2)
	}
	// acquire reports whether span is skipped. After a conflict it does nothing.
	acquire := func(span kvkey.Span, mode lock.Mode) (isSkipped bool) {
		if conflict != nil || mode == (lock.Mode{}) {
			return false
		}
		if mayPrecede && mode.IsExclusive && r.admitsPrecedence(span.Start) {
			conflict = precedence.AcquirePreceding(owner, span.Start, r.response.Timestamp)
			return false
		}
		blocker := locks.AcquireMatching(owner, span, mode, request.Predicate)
		if request.LockRows != kv.LockSkipLocked {
			conflict = blocker
		}
		return blocker != nil
	}
	keys := request.Keys
	if request.LockSpans {
		for _, span := range kvkey.CoverKeys(keys) {
			acquire(span, spanMode)
		}
		keys = nil
	}
	for i, key := range keys {
		isSkipped := acquire(kvkey.Span{Start: key}, rowMode)
		if isSkipped {
			r.response.Rows[i] = nil
		}
		acquire(kvkey.Span{Start: key}, spanMode)
	}
	for i := range request.Cursors {
		page := &r.response.Pages[i]
		// The lock table may keep a key, which the response's memory does not outlast.
		page.Pairs = slices.DeleteFunc(page.Pairs, func(pair kv.Pair) bool {
			return rowMode.IsExclusive && r.matchesPredicate(pair) && acquire(kvkey.Span{Start: slices.Clone(pair.Key)}, rowMode)
		})
		covered, _ := request.Cursors[i].Split(slices.Clone(page.Boundary))
		if request.LockAhead {
			covered = request.Cursors[i].Span
		}
		acquire(covered, spanMode)
	}
	return conflict
}
