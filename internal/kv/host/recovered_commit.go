package host

import (
	"fmt"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/regional"
)

const (
	recoveredCommitIndex              = 3 // Of kv.TopologyKeyspace.
	recoveredCommitColumn kv.ColumnID = 1
)

var recoveredCommitPrefix = kv.AppendIndexPrefix(nil, kv.UnleasedGlobal, kv.TopologyKeyspace, recoveredCommitIndex)

// RecoveredCommit is a row of the global group. A recovery stores it before it retires the groups that know of a
// commit, if another participant has no leader to log that (S20).
type RecoveredCommit struct {
	ID           regional.AttemptID
	CommittedAt  hlc.Timestamp
	Participants []kv.GroupID
}

// Code implements codec.Message.
func (r *RecoveredCommit) Code(c *codec.Codec) {
	r.ID.Txn.Code(c)
	codec.Uint(c, &r.ID.Attempt)
	codec.Int(c, &r.CommittedAt)
	codec.Slice(c, &r.Participants, codec.Uint)
}

// getRecoveredCommitKey follows the rule of kv.PrefixSpan with a leading zero byte.
func getRecoveredCommitKey(id regional.AttemptID) []byte {
	return codec.Append(append(slices.Clip(recoveredCommitPrefix), 0), &RecoveredCommit{ID: id})
}

// PutRow writes r in txn.
func (r *RecoveredCommit) PutRow(txn kv.Txn) error {
	row := kv.NewRow(nil).AppendBytes(recoveredCommitColumn, codec.Append(nil, r))
	return txn.Put(getRecoveredCommitKey(r.ID), row, kv.AllColumns)
}

// ListRecoveredCommits returns those that this node's global replica has applied.
func (h *Host) ListRecoveredCommits() ([]RecoveredCommit, error) {
	return h.scanRecoveredCommits(kv.PrefixSpan(recoveredCommitPrefix))
}

func (h *Host) scanRecoveredCommits(span kv.Span) ([]RecoveredCommit, error) {
	pairs, err := h.ScanLatestGlobal(span)
	commits := make([]RecoveredCommit, len(pairs))
	for i, pair := range pairs {
		for fields := pair.Row.Fields(); fields.Next(); {
			if err := codec.Decode(fields.Bytes, &commits[i]); err != nil {
				return nil, fmt.Errorf("decode a recovered commit: %w", err)
			}
		}
	}
	return commits, err
}

// findRecoveredOutcome requires that the fenced participants of attempt id have retired. commitTimestamp is zero if
// their recoveries knew of no commit.
func (h *Host) findRecoveredOutcome(id regional.AttemptID) (commitTimestamp hlc.Timestamp, isKnown bool) {
	// A node can learn of a retirement before its global replica has the earlier rows. An unloaded one returns none.
	key, now := getRecoveredCommitKey(id), h.Clock.Now()
	wasCurrent := h.getGlobal().closed.Get() >= now
	commits, err := h.scanRecoveredCommits(kv.Span{Start: key, End: append(slices.Clip(key), 0)})
	if err == nil && len(commits) > 0 {
		return commits[0].CommittedAt, true
	}
	return 0, err == nil && wasCurrent && h.getGlobal().closed.Get() >= now
}
