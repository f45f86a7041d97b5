package host

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/regional"
	"regionsql/internal/kv/replica"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// RowState describes the rows of one replica to the recovery of its group.
type RowState struct {
	AppliedIndex uint64
	// LoggedThrough is the timestamp through which the replica has every write, committed or pending.
	LoggedThrough   hlc.Timestamp
	Closed, Flushed hlc.Timestamp
	// LastWrite is at or above every version, prepare and move step of a regional replica.
	LastWrite hlc.Timestamp
}

// DescribeRows returns the state of this node's loaded replicas.
func (h *Host) DescribeRows() map[clusterid.GroupID]RowState {
	states := map[clusterid.GroupID]RowState{}
	for group, r := range h.getReplicas() {
		r.mutex.RLock()
		state := RowState{AppliedIndex: r.state.AppliedIndex, Closed: r.closed.Get(), Flushed: r.state.Versions.GetFlushed()}
		state.LoggedThrough = max(state.Closed, state.Flushed)
		if r.regional != nil {
			// The timestamps of prepares and move steps increase along the log.
			lastWrite := r.regional.GetLastWriteTimestamp()
			state.LoggedThrough, state.LastWrite = max(state.LoggedThrough, lastWrite), max(r.state.Versions.Newest(), lastWrite)
		}
		if r.state.IsLoaded {
			states[group] = state
		}
		r.mutex.RUnlock()
	}
	return states
}

// GetWatermarks returns a copy of the watermarks in this node's global log.
func (h *Host) GetWatermarks() replica.Watermarks {
	watermarks, _ := h.getReportedState()
	return watermarks
}

// SummarizeAttempts returns what this node's replica of a regional group, if any, knows of recent attempts.
func (h *Host) SummarizeAttempts(group clusterid.GroupID) map[regional.AttemptID]regional.AttemptSummary {
	r := h.findRegional(group)
	if r == nil {
		return nil
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.regional.SummarizeAttempts()
}

// FinishAttempts tells the leader of group, which is not fenced, of those of commits that are unresolved in this
// node's replica. It returns once the log has their outcomes.
func (h *Host) FinishAttempts(ctx context.Context, group clusterid.GroupID, commits regional.Outcomes) error {
	for {
		unresolvedCount := 0
		for id, summary := range h.SummarizeAttempts(group) {
			if summary.PreparedAt != 0 && commits[id] != 0 {
				unresolvedCount++
				h.Router.BroadcastFinish(protocol.Finish{
					Groups: []clusterid.GroupID{group}, Txn: id.Txn, Attempt: id.Attempt, CommitTimestamp: commits[id],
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

// FencedReplica is a state of a regional group that no further log entry changes.
type FencedReplica struct{ replica *Replica }

// GetFencedReplica returns this node's replica of group. Unless the group is fenced, only DescribeState and
// GetReleasedSpans may be called.
func (h *Host) GetFencedReplica(group clusterid.GroupID) (*FencedReplica, error) {
	r := h.findRegional(group)
	if r == nil {
		return nil, fmt.Errorf("this node has no replica of group %d", group)
	}
	return &FencedReplica{r}, nil
}

// DescribeState returns the recent attempts and the owned spans.
func (f *FencedReplica) DescribeState() (map[regional.AttemptID]regional.AttemptSummary, replica.Ownership) {
	f.replica.mutex.RLock()
	defer f.replica.mutex.RUnlock()
	return f.replica.regional.SummarizeAttempts(), f.replica.state.Owned
}

// GetReleasedSpans is regional.Machine.GetReleasedSpans.
func (f *FencedReplica) GetReleasedSpans() replica.Ownership {
	f.replica.mutex.RLock()
	defer f.replica.mutex.RUnlock()
	return f.replica.regional.GetReleasedSpans()
}

// DecideAttempts commits the attempts of commits. It takes the outcome of each other attempt from the global log or
// from its unfenced participants, and aborts it if those know of no commit.
func (f *FencedReplica) DecideAttempts(ctx context.Context, commits regional.Outcomes) error {
	if group := f.replica.state.Group.ID; !f.replica.host.GetTopology().IsFenced(group) {
		return fmt.Errorf("this node knows no fence of group %d", group)
	}
	for outcomes := commits; ; {
		f.replica.mutex.Lock()
		f.replica.regional.LookUpCommitRecords() // Nothing passes new records to a Replay.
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

// ReadNewest implements move.Reader.
func (f *FencedReplica) ReadNewest(keys [][]byte, cursors ...protocol.Cursor) (protocol.Page, []kvrow.Row, error) {
	return f.replica.ReadNewest(keys, cursors...)
}

// GetGlobalWriteTimestamp returns the timestamp of the row of key in the global group, or zero if it is absent. No two
// writes of key may store one value. Only storage reveals the timestamp, so a recent write waits for its flush.
func (h *Host) GetGlobalWriteTimestamp(ctx context.Context, key []byte) (hlc.Timestamp, error) {
	ctx, cancel := context.WithTimeout(ctx, 10*protocol.FlushDelay)
	defer cancel()
	for {
		latest, err := h.ScanLatestGlobal(kvkey.Span{Start: key, End: append(slices.Clip(key), 0)})
		if err != nil || len(latest) == 0 {
			return 0, err
		}
		row, timestamp, err := h.Engine.Group(clusterid.GlobalGroup).Get(key)
		if err != nil || slices.Equal(row, latest[0].Row) {
			return timestamp, err
		}
		if err := ctxtime.Sleep(ctx, flushInterval); err != nil {
			return 0, fmt.Errorf("wait for a flush of the global group: %w", err)
		}
	}
}
