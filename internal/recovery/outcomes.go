package recovery

import (
	"cmp"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/regional"
	"regionsql/internal/kv/replica"
)

// This file decides, without any I/O, the local attempts that are pending in the sources (S14).

type attemptSummaries = map[regional.AttemptID]regional.AttemptSummary

// sourceState is the state of a Source, apart from its rows.
type sourceState struct {
	Summaries       attemptSummaries
	Owned, Released replica.Ownership
	// loggedThrough is the timestamp through which the source has every prepare. With isExact it has no other.
	loggedThrough hlc.Timestamp
	isExact       bool
}

// sourceSet has an element for each group of a recovery. That of a group without a source is empty.
type sourceSet map[clusterid.GroupID]sourceState

// listSummaries iterates over the local attempts of all sources.
func (sources sourceSet) listSummaries(yield func(regional.AttemptID, regional.AttemptSummary) bool) {
	for _, source := range sources {
		for id, summary := range source.Summaries {
			if !summary.IsGlobal && !yield(id, summary) {
				return
			}
		}
	}
}

func (sources sourceSet) isSurviving(group clusterid.GroupID) bool {
	_, isLost := sources[group]
	return !isLost
}

// findLostPrepareTimestamp returns the highest timestamp at which the lost ones of participants have prepared attempt
// id. It returns zero if the source of one lacks the prepare, or has aborted it.
func (sources sourceSet) findLostPrepareTimestamp(id regional.AttemptID, participants []clusterid.GroupID) (latest hlc.Timestamp) {
	for _, group := range slices.DeleteFunc(slices.Clone(participants), sources.isSurviving) {
		summary := sources[group].Summaries[id]
		if summary.PreparedAt == 0 || summary.IsAborted {
			return 0
		}
		latest = max(latest, summary.PreparedAt)
	}
	return latest
}

// decideCommits commits the attempts that are among known, or that the sources of all participants have.
func (sources sourceSet) decideCommits(known attemptSummaries) regional.Outcomes {
	commits := regional.Outcomes{}
	for id, summary := range sources.listSummaries {
		committedAt := known[id].CommittedAt
		if committedAt == 0 && !slices.ContainsFunc(summary.Participants, sources.isSurviving) {
			committedAt = sources.findLostPrepareTimestamp(id, summary.Participants)
		}
		// An excluded group can know of a later commit, and so can the checkpoint of a participant without writes.
		endsEarlier := func(group clusterid.GroupID) bool {
			return sources[group].isExact && sources[group].loggedThrough < committedAt
		}
		if committedAt != 0 && !slices.ContainsFunc(summary.Participants, endsEarlier) {
			commits[id] = committedAt
		}
	}
	return commits
}

// getCompleteThrough returns the timestamp through which group has every commit, once only the attempts of commits have
// committed. Any other may have been acknowledged, unless exact sources show that it lies above their timestamp.
func (sources sourceSet) getCompleteThrough(group clusterid.GroupID, commits regional.Outcomes) hlc.Timestamp {
	through := sources[group].loggedThrough
	isInexact := func(participant clusterid.GroupID) bool { return !sources[participant].isExact }
	for id, summary := range sources[group].Summaries {
		mayBeAcknowledged := summary.MayLackRecord || slices.ContainsFunc(summary.Participants, isInexact)
		if summary.CommittedAt == 0 && commits[id] == 0 && mayBeAcknowledged {
			through = min(through, summary.PreparedAt-1)
		}
	}
	return through
}

// PartialCommit is a local commit that one group has applied, and that the source of another lacks.
type PartialCommit struct {
	regional.AttemptSummary
	LackingGroup clusterid.GroupID
}

// findPartialCommits returns those of known that a source lacks, in timestamp order.
func (sources sourceSet) findPartialCommits(known attemptSummaries) (partial []PartialCommit) {
	for id, commit := range known {
		index := slices.IndexFunc(commit.Participants, func(group clusterid.GroupID) bool {
			_, hasAttempt := sources[group].Summaries[id]
			return !sources.isSurviving(group) && !hasAttempt && commit.CommittedAt > sources[group].loggedThrough
		})
		// Exact sources omit a later commit, except for the checkpoint of a participant without writes.
		isInexact := func(group clusterid.GroupID) bool { return !sources[group].isExact }
		if index >= 0 && slices.ContainsFunc(commit.Participants, isInexact) {
			partial = append(partial, PartialCommit{commit, commit.Participants[index]})
		}
	}
	slices.SortFunc(partial, func(a, b PartialCommit) int { return cmp.Compare(a.CommittedAt, b.CommittedAt) })
	return partial
}
