package host

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/regional"
	"regionsql/internal/kv/replica"
)

// RowState describes the rows of one replica to the recovery of its group.
type RowState struct {
	AppliedIndex uint64
	// LoggedThrough is the timestamp through which the replica has every write, committed or pending.
	LoggedThrough   hlc.Timestamp
	Closed, Flushed hlc.Timestamp
	// LoadedThrough is the result of regional.Machine.GetLoadedThrough.
	LoadedThrough hlc.Timestamp
	// Pins lists the timestamps below Flushed at which the replica can be read.
	Pins []hlc.Timestamp
	// LastRebuildableCommits is the result of regional.Machine.GetLastRebuildableCommits.
	LastRebuildableCommits map[kv.GroupID]hlc.Timestamp
	// LastGlobalCommit is the highest timestamp of any other global commit whose outcome the regional log has.
	LastGlobalCommit hlc.Timestamp
	Owned            replica.Ownership
	// UnrecordedCommits is the result of regional.Machine.ListUnrecordedCommits.
	UnrecordedCommits map[protocol.TxnID]hlc.Timestamp
	// LastDroppedCommits is the result of regional.Machine.GetLastDroppedCommits.
	LastDroppedCommits map[kv.GroupID]hlc.Timestamp
	// RecordCopies is the result of regional.Machine.ListRecordCopies.
	RecordCopies []protocol.CommitRecord
	// Released is the result of regional.Machine.GetReleasedSpan.
	Released replica.OwnedSpan
}

// DescribeRows returns the state of this node's loaded replicas.
func (h *Host) DescribeRows() map[kv.GroupID]RowState {
	states := map[kv.GroupID]RowState{}
	for group, r := range h.getReplicas() {
		r.mutex.RLock()
		state := RowState{AppliedIndex: r.state.AppliedIndex, Closed: r.closed.Get(), Owned: r.state.Owned}
		state.Flushed, state.Pins = r.state.Versions.DescribeRetention()
		if r.regional != nil {
			_, state.LastGlobalCommit = r.regional.GetLogTimestamps()
			state.LastRebuildableCommits = r.regional.GetLastRebuildableCommits()
			state.LoadedThrough = r.regional.GetLoadedThrough()
			state.Released = r.regional.GetReleasedSpan()
			state.UnrecordedCommits = r.regional.ListUnrecordedCommits()
			state.LastDroppedCommits = r.regional.GetLastDroppedCommits()
			state.RecordCopies = r.regional.ListRecordCopies()
		}
		state.LoggedThrough = r.getLoggedThroughLocked()
		if r.state.IsLoaded {
			states[group] = state
		}
		r.mutex.RUnlock()
	}
	return states
}

// getLoggedThroughLocked returns RowState.LoggedThrough.
func (r *Replica) getLoggedThroughLocked() hlc.Timestamp {
	flushed, _ := r.state.Versions.DescribeRetention()
	var lastWrite hlc.Timestamp
	if r.regional != nil {
		// The timestamps of prepares and move steps increase along the log.
		lastWrite, _ = r.regional.GetLogTimestamps()
	}
	return max(r.closed.Get(), flushed, lastWrite)
}

// GetWatermarks returns a copy of the watermarks in this node's global log.
func (h *Host) GetWatermarks() replica.Watermarks {
	watermarks, _ := h.getReportedState()
	return watermarks
}

// SummarizeAttempts returns what this node's replica of a regional group, if any, knows of recent attempts.
func (h *Host) SummarizeAttempts(group kv.GroupID) map[regional.AttemptID]regional.AttemptSummary {
	r := h.findRegional(group)
	if r == nil {
		return nil
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.regional.SummarizeAttempts()
}

// ListSharedCommits runs regional.Machine.ListSharedCommits on this node's replica of group, if any.
func (h *Host) ListSharedCommits(group kv.GroupID) (list regional.SharedCommitList) {
	if r := h.findRegional(group); r != nil {
		r.mutex.RLock()
		defer r.mutex.RUnlock()
		list = r.regional.ListSharedCommits()
	}
	return list
}

// FinishAttempts tells the leader of group, which is not fenced, of those of commits that are unresolved in this
// node's replica. It returns once the log has their outcomes.
func (h *Host) FinishAttempts(ctx context.Context, group kv.GroupID, commits regional.Outcomes) error {
	for {
		unresolvedCount := 0
		for id, summary := range h.SummarizeAttempts(group) {
			if summary.PreparedAt != 0 && commits[id] != 0 {
				unresolvedCount++
				h.Router.BroadcastFinish(protocol.Finish{
					Groups: []kv.GroupID{group}, Txn: id.Txn, Attempt: id.Attempt, CommitTimestamp: commits[id],
					IsFromRecovery: true,
				})
			}
		}
		if unresolvedCount == 0 {
			return nil
		}
		if err := ctxtime.Sleep(ctx, protocol.OutcomeNoticeTimeout); err != nil {
			return fmt.Errorf("group %d has not logged %d commits: %w", group, unresolvedCount, err)
		}
	}
}

// ListGlobalCommits describes the retained commit records that name group.
func (h *Host) ListGlobalCommits(group kv.GroupID) map[regional.AttemptID]regional.AttemptSummary {
	r, commits := h.getGlobal(), map[regional.AttemptID]regional.AttemptSummary{}
	r.mutex.RLock()
	records := r.global.ListCommitRecords()
	r.mutex.RUnlock()
	for _, record := range records {
		for _, participant := range record.Participants {
			if participant.Group == group {
				commits[regional.AttemptID{Txn: record.Txn, Attempt: participant.Attempt}] = regional.AttemptSummary{
					IsGlobal: true, WrittenGroups: regional.ListWrittenGroups(record), CommittedAt: record.Timestamp,
				}
			}
		}
	}
	return commits
}

// EncodeGlobalRecords runs global.Machine.EncodeRecords on this node's replica.
func (h *Host) EncodeGlobalRecords(records []protocol.CommitRecord) ([][]byte, error) {
	r := h.getGlobal()
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.global.EncodeRecords(records)
}

// FencedReplica is this node's replica of a fenced regional group.
type FencedReplica struct {
	replica *Replica
	// Timestamp is that of the reads.
	Timestamp hlc.Timestamp
}

// GetFencedReplica returns the replica of group, for reads of its newest rows.
func (h *Host) GetFencedReplica(group kv.GroupID) (*FencedReplica, error) {
	if !h.GetTopology().IsFenced(group) {
		return nil, fmt.Errorf("this node has no fenced replica of group %d", group)
	}
	return h.GetReplicaForReads(group)
}

// GetReplicaForReads is GetFencedReplica for a group that need not be fenced. The caller must decide no attempt.
func (h *Host) GetReplicaForReads(group kv.GroupID) (*FencedReplica, error) {
	r := h.findRegional(group)
	if r == nil {
		return nil, fmt.Errorf("this node has no replica of group %d", group)
	}
	return &FencedReplica{r, hlc.MaxTimestamp}, nil
}

// DecideAttempts commits the attempts of commits. It takes the outcome of each other attempt from the global log or
// from its unfenced participants, and aborts it if those know of no commit.
func (f *FencedReplica) DecideAttempts(ctx context.Context, commits regional.Outcomes) error {
	for outcomes := commits; ; {
		f.replica.mutex.Lock()
		queries := f.replica.regional.DecideAttempts(outcomes)
		f.replica.finishStep()
		if len(queries) == 0 {
			return nil
		}
		outcomes = f.replica.findOutcomes(queries)
		if err := ctxtime.Sleep(ctx, tickInterval); err != nil {
			return fmt.Errorf("the outcomes of %d transactions are unknown: %w", len(queries), err)
		}
	}
}

func (r *Replica) findOutcomes(queries map[regional.AttemptID]regional.OutcomeQuery) regional.Outcomes {
	outcomes := regional.Outcomes{}
	var calls sync.WaitGroup
	var mutex sync.Mutex
	for id, query := range queries {
		calls.Go(func() {
			commitTimestamp, isKnown := r.findOutcome(query)
			mutex.Lock()
			defer mutex.Unlock()
			if isKnown {
				outcomes[id] = commitTimestamp
			}
		})
	}
	calls.Wait()
	return outcomes
}

// ReadNewest implements move.Reader, for the rows at f.Timestamp.
func (f *FencedReplica) ReadNewest(keys [][]byte, cursors ...protocol.Cursor) (protocol.Page, []kv.Row, error) {
	return f.replica.readRows(f.Timestamp, keys, cursors)
}

// ReplayAttempts returns the rows that the attempts ids, which committed above f.Timestamp, leave when they are
// applied to the rows at f.Timestamp.
func (f *FencedReplica) ReplayAttempts(ids []regional.AttemptID) (pairs []kv.Pair, err error) {
	f.replica.mutex.RLock()
	writes := f.replica.regional.ListWrites(ids)
	f.replica.mutex.RUnlock()
	keys := make([][]byte, len(writes))
	for i, write := range writes {
		keys[i] = write.Key
	}
	_, originalRows, err := f.ReadNewest(keys)
	if err != nil {
		return nil, err
	}
	rows := map[string]kv.Row{}
	for i, key := range keys {
		rows[string(key)] = originalRows[i]
	}
	for _, write := range writes {
		row := write.Value
		if write.Kind == protocol.Add {
			row = kv.ApplyDelta(nil, rows[string(write.Key)], write.Value)
		}
		rows[string(write.Key)] = row
	}
	for key, row := range rows {
		pairs = append(pairs, kv.Pair{Key: []byte(key), Row: row})
	}
	return pairs, nil
}

// GetGlobalWriteTimestamp returns the timestamp of the row of key in the global group, or zero if it is absent. No two
// writes of key may store one value. Only storage reveals the timestamp, so a recent write waits for its flush.
func (h *Host) GetGlobalWriteTimestamp(ctx context.Context, key []byte) (hlc.Timestamp, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*protocol.FlushDelay)
	defer cancel()
	for {
		latest, err := h.ScanLatestGlobal(kv.Span{Start: key, End: append(slices.Clip(key), 0)})
		if err != nil || len(latest) == 0 {
			return 0, err
		}
		row, timestamp, err := h.Engine.Group(kv.GlobalGroup).Get(key)
		if err != nil || slices.Equal(row, latest[0].Row) {
			return timestamp, err
		}
		if err := ctxtime.Sleep(ctx, flushInterval); err != nil {
			return 0, fmt.Errorf("wait for a flush of the global group: %w", err)
		}
	}
}
