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
	GlobalCommits attemptSummaries
	Shared        regional.SharedCommitList
}

// sourceState describes the copy from which a group is rebuilt.
type sourceState struct {
	host.RowState
	attemptState
	// otherCopies are the group's less advanced replicas.
	otherCopies map[kv.NodeID]*sourceState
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

func (s *sourceState) hasVersionsOf(timestamp hlc.Timestamp) bool {
	return timestamp >= s.Flushed || slices.Contains(s.Pins, timestamp)
}

// hasMoveAfter reports whether a move may have brought rows without their versions of timestamp.
func (s *sourceState) hasMoveAfter(timestamp hlc.Timestamp) bool {
	isNewer := func(owned replica.OwnedSpan) bool { return owned.Since > timestamp }
	return slices.ContainsFunc(s.Owned, isNewer) || isNewer(s.Released)
}

// hasOutcomesThrough reports whether s has every write through timestamp, and has decided it.
func (s *sourceState) hasOutcomesThrough(timestamp hlc.Timestamp) bool {
	for _, summary := range s.Summaries {
		if summary.CommittedAt == 0 && !summary.IsAborted && summary.PreparedAt <= timestamp {
			return false
		}
	}
	return s.LoggedThrough >= timestamp
}

// lacksCommit reports whether the log of s ends before its part of a commit.
func (s *sourceState) lacksCommit(id regional.AttemptID, committedAt hlc.Timestamp) bool {
	_, isKnown := s.Summaries[id]
	return !isKnown && committedAt > s.LoggedThrough
}

// isAppliedElsewhere reports whether a group outside of the recovery takes part in commit.
func (sources sourceSet) isAppliedElsewhere(commit regional.AttemptSummary) bool {
	if commit.IsGlobal {
		return len(commit.WrittenGroups) == 0 || slices.ContainsFunc(commit.WrittenGroups, sources.isSurviving)
	}
	return slices.ContainsFunc(commit.Participants, sources.isSurviving)
}

func (sources sourceSet) isSurviving(group kv.GroupID) bool {
	_, isLost := sources[group]
	return !isLost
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

// countPartialGlobalCommits returns the number of global commits that either the global log or a source lacks, and
// that a rollback to timestamp does not remove.
func (sources sourceSet) countPartialGlobalCommits(timestamp hlc.Timestamp) int {
	partial := map[protocol.TxnID]bool{}
	for group, source := range sources {
		if source == nil {
			continue
		}
		for txn := range source.UnrecordedCommits {
			partial[txn] = true
		}
		lastResolved := max(source.LastGlobalCommit, source.LastRebuildableCommits[group])
		for id, commit := range source.GlobalCommits {
			isRemoved := commit.CommittedAt > timestamp && !sources.isAppliedElsewhere(commit)
			if commit.CommittedAt > lastResolved && source.lacksCommit(id, commit.CommittedAt) && !isRemoved {
				partial[id.Txn] = true
			}
		}
	}
	return len(partial)
}

// findMissingRebuildableCommit returns the timestamp of the latest global commit without global writes, such as a bulk
// transaction, that the source of group lacks and another has, or zero. The global log may have dropped its record.
func (sources sourceSet) findMissingRebuildableCommit(group kv.GroupID) (latest hlc.Timestamp) {
	own := sources[group]
	knownThrough := max(own.LoggedThrough, own.LastGlobalCommit, own.LastRebuildableCommits[group])
	for _, summary := range own.Summaries {
		if summary.IsGlobal {
			knownThrough = max(knownThrough, summary.CommittedAt)
		}
	}
	for source := range sources.listCopies {
		if source.LastRebuildableCommits[group] > knownThrough {
			latest = max(latest, source.LastRebuildableCommits[group])
		}
	}
	for _, summary := range sources.listSummaries {
		isConfined := slices.Contains(summary.WrittenGroups, group) && !sources.isAppliedElsewhere(summary)
		if isConfined && summary.CommittedAt > knownThrough {
			latest = max(latest, summary.CommittedAt)
		}
	}
	return latest
}

// listRebuildableLimits returns limits for chooseRollback that remove the commit of findMissingRebuildableCommit, and
// as many earlier ones as possible. A restart lowers the LoggedThrough of an idle group to its last write, for which
// the other copies may have no versions. So the oldest versions of each copy give a limit too.
func (sources sourceSet) listRebuildableLimits(group kv.GroupID) []hlc.Timestamp {
	committedAt, loggedThrough := sources.findMissingRebuildableCommit(group), sources[group].LoggedThrough
	if committedAt == 0 {
		return nil
	}
	limits := []hlc.Timestamp{loggedThrough + 1}
	for source := range sources.listCopies {
		for _, state := range append(slices.Collect(maps.Values(source.otherCopies)), source) {
			if loggedThrough < state.Flushed && state.Flushed < committedAt {
				limits = append(limits, state.Flushed+1)
			}
		}
	}
	for i, limit := range limits {
		limits[i] = sources.raiseRebuildableLimit(group, limit, committedAt)
	}
	return limits
}

// raiseRebuildableLimit returns the timestamp of the first shared commit of group at or above limit, which is at most
// latest. It returns limit unless the sources list all shared commits from limit on, and have the versions that precede
// the result.
func (sources sourceSet) raiseRebuildableLimit(group kv.GroupID, limit, latest hlc.Timestamp) hlc.Timestamp {
	isGroup := func(participant protocol.Participant) bool { return participant.Group == group }
	for source := range sources.listCopies {
		if source != sources[group] && !source.hasSharedCommitsAfter(limit-1) {
			return limit
		}
		for _, commit := range source.Shared.Commits {
			if commit.CommittedAt >= limit && slices.ContainsFunc(commit.Participants, isGroup) {
				latest = min(latest, commit.CommittedAt)
			}
		}
	}
	for source := range sources.listCopies {
		if source.Flushed >= latest {
			return limit
		}
	}
	return latest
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
	// Substitutes has the copies that are read instead of the sources that lack the versions of Timestamp.
	Substitutes map[kv.GroupID]kv.NodeID
}

// chooseRecoveryPoint keeps every commit, unless one of only lost groups has survived in part. Then all sources go
// back to one timestamp before it, if they can. partialCount is the number of commits that remain incomplete.
func (sources sourceSet) chooseRecoveryPoint(commits attemptSummaries) (point recoveryPoint, partialCount int) {
	partial := sources.findPartialLocalCommits(commits)
	firstLocal := hlc.MaxTimestamp
	for id, committedAt := range partial {
		if !sources.isAppliedElsewhere(commits[id]) {
			firstLocal = min(firstLocal, committedAt)
		}
	}
	limits := []hlc.Timestamp{firstLocal}
	for group, source := range sources {
		if source != nil {
			limits = append(limits, sources.listRebuildableLimits(group)...)
		}
	}
	slices.Sort(limits)
	point = sources.chooseRollback(limits[:slices.Index(limits, firstLocal)+1]...)
	maps.DeleteFunc(partial, func(id regional.AttemptID, committedAt hlc.Timestamp) bool {
		return committedAt > point.Timestamp && !sources.isAppliedElsewhere(commits[id])
	})
	return point, len(partial) + sources.countPartialGlobalCommits(point.Timestamp)
}

// chooseRollback returns a point before the earliest possible one of limits, which ascend. hlc.MaxTimestamp is no limit.
func (sources sourceSet) chooseRollback(limits ...hlc.Timestamp) recoveryPoint {
	for _, first := range limits {
		if first == hlc.MaxTimestamp {
			break
		}
		timestamps := []hlc.Timestamp{first - 1, sources.findClosedBefore(first)}
		if sources.mayLackCommitBefore(first) {
			slices.Reverse(timestamps)
		}
		for _, timestamp := range timestamps {
			if point, isPossible := sources.planRollback(timestamp); isPossible {
				return point
			}
		}
	}
	return recoveryPoint{Timestamp: hlc.MaxTimestamp}
}

// mayLackCommitBefore reports whether a source may lack a commit before first that another source has, apart from those
// of findPartialLocalCommits: a local commit that the other no longer lists, or a shared commit.
func (sources sourceSet) mayLackCommitBefore(first hlc.Timestamp) bool {
	for group, lagging := range sources {
		if lagging == nil || lagging.LoggedThrough >= first-1 {
			continue
		}
		through := lagging.LoggedThrough
		hasSharedCommit := sources.findMissingRebuildableCommit(group) != 0
		for source := range sources.listCopies {
			if max(source.LoadedThrough, source.LastDroppedCommits[group]) > through {
				return true
			}
			hasSharedCommit = hasSharedCommit || source.LastRebuildableCommits[group] > through
		}
		if hasSharedCommit && sources.raiseRebuildableLimit(group, through+1, first) < first {
			return true
		}
	}
	return false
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

// planRollback undoes no commit that a group outside of the recovery has applied (S20).
func (sources sourceSet) planRollback(timestamp hlc.Timestamp) (point recoveryPoint, isPossible bool) {
	point.Timestamp = timestamp
	for group, source := range sources {
		if source == nil {
			continue
		}
		replayed, isPossible := sources.listReplayed(source, timestamp)
		if timestamp == 0 || !isPossible {
			return point, false
		}
		point.Replayed = append(point.Replayed, replayed...)
		if source.hasVersionsOf(timestamp) {
			continue
		}
		node := sources.findSubstitute(source, timestamp)
		if node == 0 || len(replayed) > 0 {
			return point, false
		}
		if point.Substitutes == nil {
			point.Substitutes = map[kv.GroupID]kv.NodeID{}
		}
		point.Substitutes[group] = node
	}
	return point, true
}

// listReplayed returns the commits of source above timestamp that a surviving group has applied. The replay of one is
// correct if it was prepared, and so had its locks, by timestamp, or if isIndependent accepts it.
func (sources sourceSet) listReplayed(
	source *sourceState, timestamp hlc.Timestamp,
) (replayed []regional.AttemptID, isPossible bool) {
	hasSurvivorAfter := func(lastCommits map[kv.GroupID]hlc.Timestamp) bool {
		for group, committedAt := range lastCommits {
			if sources.isSurviving(group) && committedAt > timestamp {
				return true
			}
		}
		return false
	}
	if source.hasMoveAfter(timestamp) || source.LastGlobalCommit > timestamp || hasSurvivorAfter(source.LastDroppedCommits) ||
		hasSurvivorAfter(source.LastRebuildableCommits) && !source.hasSharedCommitsAfter(timestamp) {
		return nil, false
	}
	for id, summary := range source.Summaries {
		if summary.CommittedAt <= timestamp || !sources.isAppliedElsewhere(summary) {
			continue
		}
		hadLocks := summary.PreparedAt != 0 && summary.PreparedAt <= timestamp && !summary.IsBulk
		if !hadLocks && !sources.isIndependent(source, id, timestamp) {
			return nil, false
		}
		replayed = append(replayed, id)
	}
	for id, commit := range source.Shared.Commits {
		_, isSummarized := source.Summaries[id]
		isSurviving := func(participant protocol.Participant) bool { return sources.isSurviving(participant.Group) }
		if isSummarized || commit.CommittedAt <= timestamp || !slices.ContainsFunc(commit.Participants, isSurviving) {
			continue
		}
		if !sources.isIndependent(source, id, timestamp) {
			return nil, false
		}
		replayed = append(replayed, id)
	}
	return replayed, true
}

// hasSharedCommitsAfter reports whether s.Shared has every shared commit above timestamp.
func (s *sourceState) hasSharedCommitsAfter(timestamp hlc.Timestamp) bool {
	return s.Shared.CompleteFrom != 0 && max(s.Shared.CompleteFrom, s.LoadedThrough) <= timestamp
}

// isIndependent reports whether attempt id of source has read and written only rows that were unchanged since timestamp,
// and whether each other lost participant has its part, so that listReplayed checks that too.
func (sources sourceSet) isIndependent(source *sourceState, id regional.AttemptID, timestamp hlc.Timestamp) bool {
	commit, isListed := source.Shared.Commits[id]
	if !isListed || !source.hasSharedCommitsAfter(timestamp) || commit.LastDependencyAt > timestamp {
		return false
	}
	return !slices.ContainsFunc(commit.Participants, func(participant protocol.Participant) bool {
		other, isLost := sources[participant.Group]
		if !isLost || other == nil {
			return isLost
		}
		_, hasPart := other.Shared.Commits[regional.AttemptID{Txn: id.Txn, Attempt: participant.Attempt}]
		return !hasPart
	})
}

// findSubstitute returns the node of another copy that has the rows of source at timestamp, or zero. A voter, unlike a
// read replica, keeps no versions for a rollback.
func (sources sourceSet) findSubstitute(source *sourceState, timestamp hlc.Timestamp) kv.NodeID {
	// Only the other copy can show that no survivor shares a commit that source has loaded from storage.
	through := max(timestamp, source.LoadedThrough)
	for _, node := range slices.Sorted(maps.Keys(source.otherCopies)) {
		other := source.otherCopies[node]
		replayed, isPossible := sources.listReplayed(other, timestamp)
		if isPossible && len(replayed) == 0 && other.hasVersionsOf(timestamp) && other.hasOutcomesThrough(through) {
			return node
		}
	}
	return 0
}
