package replica

import (
	"cmp"
	"slices"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
)

const (
	// maxAwaitedLag is how far, beyond the clock bound, a horizon may be behind a read that waits
	// for it. A replica that is further behind is not about to catch up.
	maxAwaitedLag = 3 * time.Second
	// maxLockingScanWaits bounds the waits of a locking scan for prepared inserts. It reads the
	// present, so a steady stream of inserts would otherwise starve it.
	maxLockingScanWaits = 8
)

// readOperation serves a protocol.ReadRequest. After any wait it starts again from the beginning.
type readOperation struct {
	operation
	request   *protocol.ReadRequest
	waitCount int
	// firstContact outlasts a wait, or a read of a hot row would meet new prepares each time.
	firstContact hlc.Timestamp
	response     protocol.Response
	firstRow     [1]kv.Row
}

func (o *readOperation) run() {
	r := o.replica
	fetched, err := o.fetch()
	if err != nil {
		// The zero value is fetched again under the mutex, unless the replica has been removed.
		fetched = mvcc.Fetched{}
	}
	if o.request.TakesLocks() {
		r.mutex.Lock()
		o.lockAndReadLocked(&fetched)
		r.unlock()
		return
	}
	r.mutex.RLock()
	response := o.readSnapshotLocked(&fetched)
	r.mutex.RUnlock()
	if response != nil {
		o.responder.Respond(response)
	}
}

// Resume implements lock.Continuation. The first attempt has loaded the rows into a cache.
func (o *readOperation) Resume() { o.lockAndReadLocked(new(mvcc.Fetched)) }

func (o *readOperation) fetch() (mvcc.Fetched, error) {
	timestamp := o.request.Timestamp
	if o.request.TakesLocks() {
		timestamp = hlc.MaxTimestamp
	}
	return o.replica.versions.Fetch(o.request.Keys, o.request.Cursors, timestamp)
}

func (o *readOperation) reportStorageError(err error) *protocol.Response {
	o.replica.host.OnStorageError(err)
	return o.replica.newRefusal(protocol.NotLeader)
}

// checkReadableLocked makes fetched current, and refuses a read of keys that the group does not
// own now, or that may have changed between timestamp and their move here (S4, S5).
func (o *readOperation) checkReadableLocked(fetched *mvcc.Fetched, timestamp hlc.Timestamp) *protocol.Response {
	r := o.replica
	if !r.isLoaded {
		return r.newRefusal(protocol.NotLeader)
	}
	for span := range o.request.Spans {
		if owned, isOwned := r.owned.find(span); !isOwned {
			return r.newRefusal(protocol.NotOwner)
		} else if owned.since > timestamp && !r.isUnchangedLocked(span, timestamp, owned.since) {
			return &protocol.Response{Status: protocol.Uncertain, Timestamp: max(owned.since, r.host.Clock.Now())}
		}
	}
	if !r.versions.IsCurrent(fetched) {
		var err error
		if *fetched, err = o.fetch(); err != nil {
			return o.reportStorageError(err)
		}
	}
	return nil
}

// readSnapshotLocked serves a read without locks. It returns nil if the read now waits.
func (o *readOperation) readSnapshotLocked(fetched *mvcc.Fetched) *protocol.Response {
	r, request := o.replica, o.request
	probe := mvcc.Probe{Columns: request.Columns | kv.Existence, Timestamp: request.Timestamp}

	// A leader's clock is at or above every timestamp that it serves, so later writes land above
	// the read. A future timestamp must not advance the clock (S1): it waits to be closed.
	var leaderTime hlc.Timestamp
	if r.leader != nil && r.global == nil {
		if now := r.host.Clock.Now(); now >= request.Timestamp {
			leaderTime = now
		}
	}
	switch {
	case leaderTime != 0:
		o.firstContact = cmp.Or(request.FirstContact, o.firstContact, leaderTime)
		probe.UncertaintyLimit, probe.FirstContact = request.UncertaintyLimit, o.firstContact
	case request.UncertaintyLimit > request.Timestamp || !r.isLoaded:
		return r.newRefusal(protocol.NotLeader)
	default:
		probe.Timestamp = min(probe.Timestamp, r.closed.get())
		if probe.Timestamp < request.Timestamp && r.global != nil {
			probe.Timestamp = r.extendClosedByLeaseLocked(request.Spans, request.Timestamp)
		}
		if !o.acceptsTimestamp(probe.Timestamp) {
			(*r.log.Load()).NoteRead()
			return o.waitForHorizon(&r.closed, request.Timestamp)
		}
	}

	for initial := probe; ; probe = initial {
		if refusal := o.checkReadableLocked(fetched, probe.Timestamp); refusal != nil {
			return refusal
		}
		if o.evaluateLocked(fetched, &probe); probe.Err != nil {
			return o.reportStorageError(probe.Err)
		}
		// A bounded-stale read steps below an undecided write rather than wait for it.
		initial.Timestamp = r.getDecidedTimestampLocked(&probe)
		if initial.Timestamp >= probe.Horizon() || probe.IsTooOld {
			break
		}
		if request.OldestTimestamp == 0 || !o.acceptsTimestamp(initial.Timestamp) {
			return o.waitForDecisionLocked(&probe)
		}
	}
	switch {
	case leaderTime != 0 && !r.hasLeaseLocked():
		return r.newRefusal(protocol.NotLeader)
	case probe.IsTooOld:
		return r.newRefusal(protocol.TooOld)
	case probe.IsUncertain:
		return &protocol.Response{Status: protocol.Uncertain, Timestamp: leaderTime, LeaderTime: o.firstContact}
	}
	o.response.LeaderTime = o.firstContact
	o.response.Status = r.verifyChecksLocked(request, probe.Timestamp)
	return &o.response
}

func (o *readOperation) acceptsTimestamp(timestamp hlc.Timestamp) bool {
	oldest := o.request.OldestTimestamp
	return timestamp == o.request.Timestamp || oldest != 0 && timestamp >= oldest
}

// evaluateLocked fills o.response with the rows at probe.Timestamp.
func (o *readOperation) evaluateLocked(fetched *mvcc.Fetched, probe *mvcc.Probe) {
	versions, request := o.replica.versions, o.request
	rows := slices.Grow(o.firstRow[:0], len(request.Keys))
	for i, key := range request.Keys {
		rows = append(rows, versions.Get(key, fetched, i, probe))
	}
	pages := make([]protocol.Page, len(request.Cursors))
	for i := range pages {
		pages[i] = versions.Scan(&request.Cursors[i], fetched, i, probe)
	}
	for _, check := range request.Checks {
		probe.Columns = check.Columns
		versions.Inspect(check.Span, probe)
	}
	o.response = protocol.Response{Timestamp: probe.Timestamp, LastChange: probe.LastChange, Rows: rows, Pages: pages}
}

// getDecidedTimestampLocked returns the timestamp through which no write that probe met is undecided.
func (r *Replica) getDecidedTimestampLocked(probe *mvcc.Probe) hlc.Timestamp {
	decided := hlc.MaxTimestamp
	if probe.MetGlobalIntent {
		// Commits reach this replica, under its mutex, before the horizon passes them.
		decided = r.host.globalDecided.get()
	}
	if probe.Blocker != nil {
		decided = min(decided, probe.Blocker.Timestamp-1)
	}
	return decided
}

// waitForDecisionLocked parks the read and returns nil, or returns a refusal.
func (o *readOperation) waitForDecisionLocked(probe *mvcc.Probe) *protocol.Response {
	if probe.Blocker == nil {
		return o.waitForHorizon(&o.replica.host.globalDecided, probe.Horizon())
	}
	if !probe.Blocker.AddWaiter(o.run, maxParkedReads) {
		return o.replica.newRefusal(protocol.NotReady)
	}
	return nil
}

// waitForHorizon parks the read and returns nil, or returns a refusal. A locking read is refused,
// because its gateway takes any wait for a lock wait, which has no timeout by default.
func (o *readOperation) waitForHorizon(awaited *horizon, timestamp hlc.Timestamp) *protocol.Response {
	r := o.replica
	isNear := timestamp.Sub(awaited.get()) < maxAwaitedLag+2*r.host.Clock.MaxOffset()
	if o.request.OldestTimestamp == 0 && !o.request.TakesLocks() && isNear && awaited.wait(timestamp, o.run) {
		return nil
	}
	return r.newRefusal(protocol.NotReady)
}

// verifyChecksLocked reports whether each of request.Checks has the same result at timestamp.
func (r *Replica) verifyChecksLocked(request *protocol.ReadRequest, timestamp hlc.Timestamp) protocol.Status {
	status := protocol.OK
	var owner *lock.Owner
	if r.leader != nil {
		owner = r.leader.locks.FindOwner(request.Txn)
	}
	for _, check := range request.Checks {
		older, newer := min(check.Timestamp, timestamp), max(check.Timestamp, timestamp)
		if r.versions.FindNextChange(check.Span, check.Columns, older) <= newer {
			return protocol.Conflict
		}
		if !r.remembersChangesLocked(check.Span, older) && (older < check.Timestamp || !r.isLockedSinceReadLocked(owner, check)) {
			status = protocol.TooOld
		}
	}
	return status
}

// remembersChangesLocked reports whether every change of span above timestamp is in memory.
func (r *Replica) remembersChangesLocked(span kv.Span, timestamp hlc.Timestamp) bool {
	return timestamp >= max(r.owned.getChangesSince(span), r.versions.GetThreshold(span.Start))
}

// isUnchangedLocked reports whether span certainly has no version in (after, through].
func (r *Replica) isUnchangedLocked(span kv.Span, after, through hlc.Timestamp) bool {
	return r.remembersChangesLocked(span, after) && r.versions.FindNextChange(span, kv.AllColumns, after) > through
}

// lockAndReadLocked serves a read that takes locks, at the leader's clock.
func (o *readOperation) lockAndReadLocked(fetched *mvcc.Fetched) {
	if response := o.attemptLockingReadLocked(fetched); response != nil {
		o.replica.replyLocked(o.responder, response)
	}
}

func (o *readOperation) attemptLockingReadLocked(fetched *mvcc.Fetched) *protocol.Response {
	r, request := o.replica, o.request
	now := r.host.Clock.Now()
	if !r.hasLeaseLocked() {
		return r.newRefusal(protocol.NotLeader)
	}
	if r.global != nil {
		if now <= r.leader.global.inheritedThrough {
			return r.newRefusal(protocol.NotReady)
		}
		if now > r.closed.get() {
			return o.waitForHorizon(&r.closed, now)
		}
	}
	if refusal := o.checkReadableLocked(fetched, now); refusal != nil {
		return refusal
	}
	if request.VerifiesLocks {
		return &protocol.Response{Status: r.verifyLocksLocked(request, now)}
	}
	probe := mvcc.Probe{Columns: request.Columns | kv.Existence, Timestamp: now}
	for span := range request.Spans {
		probe.LastChange = max(probe.LastChange, r.owned.getChangesSince(span))
	}
	if o.evaluateLocked(fetched, &probe); probe.Err != nil {
		return o.reportStorageError(probe.Err)
	}

	owner := r.leader.locks.GetOrCreateOwner(request.Txn, now)
	r.leader.locks.SetDeferred(owner, request.IsDeferred)
	if conflict := o.acquireLocksLocked(owner, probe.Columns); conflict != nil {
		if request.LockRows == kv.LockNoWait {
			return r.newRefusal(protocol.Blocked)
		}
		o.waitLocked(owner, conflict, o)
		return nil
	}
	if owner.HasPreceded() {
		if o.response.StableThrough = r.checkPrecedenceLocked(owner, nil, now); o.response.StableThrough == 0 {
			return r.newRefusal(protocol.Conflict)
		}
	}
	// No locked row has an undecided write, so what remains are inserts into a scanned span, and
	// the transaction's own logged deltas.
	if len(request.Cursors) > 0 && request.LockRows != kv.LockSkipLocked && r.getDecidedTimestampLocked(&probe) < now {
		if o.waitCount++; o.waitCount > maxLockingScanWaits {
			return r.newRefusal(protocol.Conflict)
		}
		return o.waitForDecisionLocked(&probe)
	}
	return &o.response
}

// verifyLocksLocked answers a request with VerifiesLocks. An owner loses its locks together or not at all.
func (r *Replica) verifyLocksLocked(request *protocol.ReadRequest, now hlc.Timestamp) protocol.Status {
	owner := r.leader.locks.FindOwner(request.Txn)
	for _, check := range request.Checks {
		owned, _ := r.owned.find(check.Span)
		if owner == nil || max(owner.CreatedAt, owned.since) > check.Timestamp {
			return protocol.Conflict
		}
		// A hold that the lock precedes may have taken effect (S16).
		if owner.HasPrecededIn(check.Span) && !r.isUnchangedLocked(check.Span, check.Timestamp, now) {
			return protocol.Conflict
		}
	}
	return protocol.OK
}

// acquireLocksLocked locks what o.response holds, and removes from it the rows that are skipped.
func (o *readOperation) acquireLocksLocked(owner *lock.Owner, columns kv.ColumnSet) (conflict *lock.Conflict) {
	request, locks := o.request, &o.replica.leader.locks
	rowMode, spanMode := lock.Mode{IsExclusive: request.LockRows != kv.NoLock}, lock.Mode{}
	if request.LockSpans {
		rowMode, spanMode = spanMode, rowMode
	}
	if request.LockShared {
		spanMode.Shared = columns
	}
	// acquire reports whether span is skipped. After a conflict it does nothing.
	acquire := func(span kv.Span, mode lock.Mode) bool {
		if conflict != nil || mode == (lock.Mode{}) {
			return false
		}
		blocker := locks.Acquire(owner, span, mode)
		if request.LockRows != kv.LockSkipLocked {
			conflict = blocker
		}
		return blocker != nil
	}
	keys := request.Keys
	if request.LockSpans {
		for _, span := range kv.CoverKeys(keys) {
			acquire(span, spanMode)
		}
		keys = nil
	}
	for i, key := range keys {
		if conflict == nil && request.MayPrecede {
			conflict = o.replica.acquirePrecedingLocked(owner, key, o.response.Timestamp)
		} else if acquire(kv.Span{Start: key}, rowMode) {
			o.response.Rows[i] = nil
		}
		acquire(kv.Span{Start: key}, spanMode)
	}
	for i := range request.Cursors {
		page := &o.response.Pages[i]
		page.Pairs = slices.DeleteFunc(page.Pairs, func(pair kv.Pair) bool { return acquire(kv.Span{Start: pair.Key}, rowMode) })
		covered, _ := request.Cursors[i].Split(page.Boundary)
		if request.LockAhead {
			covered = request.Cursors[i].Span
		}
		acquire(covered, spanMode)
	}
	return conflict
}
