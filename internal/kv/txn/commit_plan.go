package txn

import (
	"slices"

	"regionsql/internal/base/invariant"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/txn/commit"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// PredictCommit implements kv.Txn.
func (t *transaction) PredictCommit() kv.CommitKind {
	if t.isBulk() {
		return kv.GlobalCommit
	}
	if t.writes.getPosition() == 0 {
		return kv.NoCommit
	}
	isGlobal := t.attempts.HasLocksIn(clusterid.GlobalGroup)
	for written := range t.writes.listFinal {
		isGlobal = isGlobal || kvkey.GetPartition(written.Key).Home != t.gateway.host.Region
	}
	for _, read := range t.reads.spans {
		isGlobal = isGlobal || t.isRemote(kvkey.GetPartition(read.Span.Start).Home)
	}
	if isGlobal {
		return kv.GlobalCommit
	}
	return kv.LocalCommit
}

// partitionByGroup assigns the reads and writes to the groups that own them now.
func (t *transaction) partitionByGroup(stagedWrites []protocol.Write) commit.Plan {
	const typicalParticipantCount = 4
	memory := t.session.committer.memory
	plan := commit.Plan{ByteCount: t.byteCount, Participants: memory.participantLists.Make(typicalParticipantCount)}
	for i, read := range t.reads.spans {
		remainingCount := len(t.reads.spans) - i
		if kvkey.GetPartition(read.Span.Start).Home == clusterid.GlobalHome {
			plan.GlobalReads = append(reserveCapacity(&memory.reads, plan.GlobalReads, remainingCount), read)
			continue
		}
		t.gateway.splitByGroup(read, func(group clusterid.GroupID, part protocol.Read) {
			prepare := memory.getOrAddPrepare(&plan, group, part.Span.Start)
			prepare.Reads = append(reserveCapacity(&memory.reads, prepare.Reads, remainingCount), part)
		})
	}
	if t.options.CommitsRuns && !t.isBulk() {
		stagedWrites = t.buildInlineRuns()
	}
	if t.isBulk() || t.options.CommitsRuns {
		for _, write := range stagedWrites {
			t.assignWrite(&plan, write)
		}
	} else {
		for written := range t.writes.listFinal {
			t.assignWrite(&plan, written.Write)
		}
	}
	t.assignAssumedKeys(&plan)
	t.assignRequiredLocks(&plan)
	t.assignReceipt(&plan)
	plan.After = t.requiredExports
	for _, participant := range plan.Participants {
		participant.IsExported = t.gateway.isExported(participant.Prepare.Group)
		if t.isRemote(participant.Home) {
			t.describeRemoteParticipant(participant)
		}
	}
	return plan
}

func (t *transaction) assignWrite(plan *commit.Plan, write protocol.Write) {
	group := t.gateway.router.RouteKey(write.Key)
	if group != clusterid.GlobalGroup {
		memory := t.session.committer.memory
		prepare := memory.getOrAddPrepare(plan, group, write.Key)
		prepare.Writes = append(reserveCapacity(&memory.writes, prepare.Writes, t.writes.getPosition()), write)
		if write.Kind == protocol.Add && len(t.session.deferral.holds) > 0 {
			prepare.HasDeferredHolds = true
		}
		return
	}
	invariant.Assert(write.Kind != protocol.Add, "a global row has no deltas")
	if write.Kind == protocol.Replace && write.Changed&kvrow.Existence == 0 {
		write.Kind, write.Value = protocol.Patch, kvrow.ReplaceColumns(nil, nil, write.Value, write.Changed)
	}
	plan.GlobalWrites = append(plan.GlobalWrites, write)
}

// getOrAddPrepare returns the prepare for group, which owns key.
func (m *commitMemory) getOrAddPrepare(plan *commit.Plan, group clusterid.GroupID, key []byte) *protocol.PrepareRequest {
	participant := plan.FindParticipant(group)
	if participant == nil {
		participant = m.participants.New(commit.Participant{
			Prepare: protocol.PrepareRequest{Group: group}, Home: kvkey.GetPartition(key).Home,
		})
		plan.Participants = append(plan.Participants, participant)
	}
	return &participant.Prepare
}

// describeRemoteParticipant fills in what can spare participant a round trip.
func (t *transaction) describeRemoteParticipant(participant *commit.Participant) {
	transport, leader := t.gateway.host.Transport, t.gateway.router.FindLeader(participant.Prepare.Group)
	verifiesLocks := t.isBulk() || len(participant.Prepare.RequiredLocks) > 0
	if !verifiesLocks && !slices.ContainsFunc(participant.Prepare.Reads, t.needsPrepare) {
		t.fillLoggedAttempts(participant)
		participant.IsLeaderReachable = transport.IsReachable(leader)
	}
}

// needsPrepare reports whether the attempts that have logged the deltas of its row do not protect read.
func (t *transaction) needsPrepare(read protocol.Read) bool {
	end := t.writes.getPosition()
	entry := t.writes.find(read.Span.Start, end)
	if entry == nil || !read.Span.IsPoint() {
		return true
	}
	// Both read and a logged one are valid at the snapshot, so they agree. A hold protects the row's existence.
	unprotected := read.Columns &^ kvrow.Existence
	for ; entry != nil; entry = t.writes.findBefore(entry.previous, end) {
		unprotected &^= entry.loggedReadColumns
	}
	return unprotected != 0
}

// fillLoggedAttempts lists the attempts in which statements have logged the deltas that the writes of participant
// sum, with their timestamps. It lists none if one is missing or aborted, or if its row has moved.
func (t *transaction) fillLoggedAttempts(participant *commit.Participant) {
	var attempts []protocol.Participant
	prepare, end := &participant.Prepare, t.writes.getPosition()
	oldest, newest := hlc.MaxTimestamp, hlc.Timestamp(0)
	for _, write := range prepare.Writes {
		for entry := t.writes.find(write.Key, end); entry != nil; entry = t.writes.findBefore(entry.previous, end) {
			if !t.attempts.CanCommit(entry.logged.Attempt) || entry.logged.Group != prepare.Group {
				return
			}
			attempts = append(attempts, entry.logged)
			oldest, newest = min(oldest, entry.loggedAt), max(newest, entry.loggedAt)
		}
	}
	participant.LoggedAttempts, participant.OldestLoggedAt, participant.NewestLoggedAt = attempts, oldest, newest
}
