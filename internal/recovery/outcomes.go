package recovery

import (
	"maps"
	"slices"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/host"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/regional"
	"regionsql/internal/kv/replica"
)

// This file decides, without any I/O, which transactions a recovered region keeps.

type attemptSummaries = map[regional.AttemptID]regional.AttemptSummary

// attemptState is the result of host.Host.SummarizeAttempts.
type attemptState struct {
	Summaries     attemptSummaries
	GlobalCommits regional.Outcomes
}

// sourceState describes the copy from which a group is rebuilt.
type sourceState struct {
	host.RowState
	attemptState
}

// sourceSet has an element for each lost group, which is nil if the group has no copy.
type sourceSet map[kv.GroupID]*sourceState

// listSummaries iterates over the attempts of all sources.
func (sources sourceSet) listSummaries(yield func(regional.AttemptID, regional.AttemptSummary) bool) {
	for source := range sources.listCopies {
		for id, summary := range source.Summaries {
			if !yield(id, summary) {
				return
			}
		}
	}
}

func (sources sourceSet) listCopies(yield func(*sourceState) bool) {
	for _, source := range sources {
		if source != nil && !yield(source) {
			return
		}
	}
}

// decideCommits commits the local attempts that are among known, or that the sources of all participants have (S14).
func (sources sourceSet) decideCommits(known attemptSummaries) regional.Outcomes {
	commits := regional.Outcomes{}
	for id, summary := range sources.listSummaries {
		if commit, isKnown := known[id]; isKnown {
			commits[id] = commit.CommittedAt
			continue
		}
		var timestamps []hlc.Timestamp
		for _, group := range summary.Participants {
			source := sources[group]
			if source != nil && source.Summaries[id].PreparedAt != 0 && !source.Summaries[id].IsAborted {
				timestamps = append(timestamps, source.Summaries[id].PreparedAt)
			}
		}
		if len(timestamps) > 0 && len(timestamps) == len(summary.Participants) {
			commits[id] = slices.Max(timestamps)
		}
	}
	return commits
}

// getCompleteThrough requires that all attempts are decided. One that the recovery aborted may have been acknowledged,
// unless the global log shows that it was not.
func (s *sourceState) getCompleteThrough() hlc.Timestamp {
	through := s.LoggedThrough
	for _, summary := range s.Summaries {
		if summary.CommittedAt == 0 && !summary.IsGlobal {
			through = min(through, summary.PreparedAt-1)
		}
	}
	return through
}

// isReadableAt is false if s has dropped the versions of timestamp, or a later move may have brought rows without theirs.
func (s *sourceState) isReadableAt(timestamp hlc.Timestamp) bool {
	isNewer := func(owned replica.OwnedSpan) bool { return owned.Since > timestamp }
	hasVersions := timestamp >= s.Flushed || slices.Contains(s.Pins, timestamp)
	return hasVersions && !slices.ContainsFunc(s.Owned, isNewer) && !isNewer(s.Released)
}

// lacksCommit reports whether the log of s ends before its part of a commit.
func (s *sourceState) lacksCommit(id regional.AttemptID, committedAt hlc.Timestamp) bool {
	_, isKnown := s.Summaries[id]
	return !isKnown && committedAt > s.LoggedThrough
}

// isAppliedElsewhere reports whether a group outside of the recovery takes part in commit.
func (sources sourceSet) isAppliedElsewhere(commit regional.AttemptSummary) bool {
	return commit.IsGlobal || slices.ContainsFunc(commit.Participants, func(group kv.GroupID) bool {
		_, isLost := sources[group]
		return !isLost
	})
}

// findPartialLocalCommits returns those of commits that a source lacks.
func (sources sourceSet) findPartialLocalCommits(commits attemptSummaries) regional.Outcomes {
	partial := regional.Outcomes{}
	for id, summary := range commits {
		for _, group := range summary.Participants {
			if source := sources[group]; source != nil && source.lacksCommit(id, summary.CommittedAt) {
				partial[id] = summary.CommittedAt
			}
		}
	}
	return partial
}

// countPartialGlobalCommits returns the number of global commits that either the global log or a source lacks.
func (sources sourceSet) countPartialGlobalCommits() int {
	partial := map[protocol.TxnID]bool{}
	for source := range sources.listCopies {
		for txn := range source.UnrecordedCommits {
			partial[txn] = true
		}
		for id, committedAt := range source.GlobalCommits {
			if committedAt > source.LastGlobalCommit && source.lacksCommit(id, committedAt) {
				partial[id.Txn] = true
			}
		}
	}
	return len(partial)
}

// mayLackForgottenCommits reports whether a source may lack a commit that no survivor lists. Commits are forgotten
// below the watermarks of their participants, and by a restart.
func (sources sourceSet) mayLackForgottenCommits(watermarks replica.Watermarks) bool {
	var loadedThrough hlc.Timestamp
	for source := range sources.listCopies {
		loadedThrough = max(loadedThrough, source.LoadedThrough)
	}
	for group, source := range sources {
		if source == nil || source.LoggedThrough < max(watermarks[group], loadedThrough) {
			return true
		}
	}
	return false
}

// recoveryPoint selects the rows of the sources at Timestamp, with the writes of the later commits Replayed.
type recoveryPoint struct {
	Timestamp hlc.Timestamp
	Replayed  []regional.AttemptID
}

// chooseRecoveryPoint keeps every commit, unless a local one has survived only in part. Then all sources go back to
// one timestamp before it, if they can. partialCount is the number of commits that remain incomplete.
func (sources sourceSet) chooseRecoveryPoint(commits attemptSummaries) (point recoveryPoint, partialCount int) {
	partial := sources.findPartialLocalCommits(commits)
	partialCount = len(partial) + sources.countPartialGlobalCommits()
	maps.DeleteFunc(partial, func(id regional.AttemptID, _ hlc.Timestamp) bool {
		return sources.isAppliedElsewhere(commits[id])
	})
	if len(partial) > 0 {
		first := slices.Min(slices.Collect(maps.Values(partial)))
		for _, timestamp := range []hlc.Timestamp{sources.findClosedBefore(first), first - 1} {
			if earlier, isPossible := sources.planRollback(timestamp); isPossible {
				return earlier, partialCount - len(partial)
			}
		}
	}
	return recoveryPoint{Timestamp: hlc.MaxTimestamp}, partialCount
}

// findClosedBefore returns the latest closed timestamp of a source that precedes first. Every replica has
// pinned those timestamps, since they stopped advancing.
func (sources sourceSet) findClosedBefore(first hlc.Timestamp) (latest hlc.Timestamp) {
	for source := range sources.listCopies {
		if source.Closed < first {
			latest = max(latest, source.Closed)
		}
	}
	return latest
}

// planRollback undoes no commit that a group outside of the recovery has applied (S20). Such a commit is replayed,
// which is correct only if it was prepared, and so had its locks, by timestamp.
func (sources sourceSet) planRollback(timestamp hlc.Timestamp) (point recoveryPoint, isPossible bool) {
	for source := range sources.listCopies {
		if timestamp == 0 || !source.isReadableAt(timestamp) || source.LastGlobalCommit > timestamp {
			return point, false
		}
		for group, committedAt := range source.LastDroppedCommits {
			if _, isLost := sources[group]; !isLost && committedAt > timestamp {
				return point, false
			}
		}
	}
	point.Timestamp = timestamp
	for id, summary := range sources.listSummaries {
		if summary.CommittedAt <= timestamp || !sources.isAppliedElsewhere(summary) {
			continue
		}
		if summary.PreparedAt == 0 || summary.PreparedAt > timestamp || summary.IsBulk {
			return point, false
		}
		point.Replayed = append(point.Replayed, id)
	}
	return point, true
}
