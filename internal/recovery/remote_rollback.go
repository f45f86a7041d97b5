package recovery

import (
	"maps"
	"slices"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/regional"
	"regionsql/internal/topology"
)

// This file removes the direct commits whose parts in other lost regions no longer exist.

// listFinalGroups returns the remoteGroups that can never have a commit above the end of their best copy. All their
// nodes have answered or are leaving, no voter has a log, and no move can have carried later rows to another group.
func (p *RegionPlan) listFinalGroups(view *topology.Topology) (groups []kv.GroupID) {
	for _, id := range p.remoteGroups {
		group, source := view.Groups[id], p.nodes.describeSource(id)
		if source.Node == 0 || p.requireReachable(view, id, source, slices.Concat(group.Voters, group.ReadReplicas)) != nil {
			continue
		}
		mayHaveLaterRows := func(node *nodeState) bool {
			for otherID, replica := range node.Replicas {
				other, state := view.Groups[otherID], sourceState{RowState: replica.RowState}
				if other != nil && other.Partition == group.Partition && state.hasMoveAfter(source.CompleteThrough) {
					return true
				}
			}
			return node.Replicas[id].isVoter()
		}
		if !slices.ContainsFunc(p.nodes, mayHaveLaterRows) {
			groups = append(groups, id)
		}
	}
	return groups
}

// getAlias returns the identifier under which a group of finalGroups takes part in the commits that its copy lacks. For
// its other commits it remains a group outside of the recovery.
func getAlias(group kv.GroupID) kv.GroupID { return ^group }

// findOrphanedCommits returns those of commits that every participant outside of sources has lost for good, with the
// aliases of these participants. It also returns an empty source for each alias, which ends where the group's copy does.
func (p *RegionPlan) findOrphanedCommits(sources sourceSet, commits attemptSummaries) (attemptSummaries, sourceSet) {
	copies := sourceSet{}
	for _, group := range p.finalGroups {
		copies[group] = &sourceState{RowState: p.nodes.findSource(group).Replicas[group].RowState}
		copies[group].Summaries = p.remoteSummaries[group]
	}
	orphaned, aliasSources := attemptSummaries{}, sourceSet{}
	for id, commit := range commits {
		mayHaveCommit := func(group kv.GroupID) bool {
			return sources.isSurviving(group) && (copies[group] == nil || !copies[group].lacksCommit(id, commit.CommittedAt))
		}
		// A backup or a rewrite may restore the commit in the other region.
		if commit.CommittedAt <= p.LastImportAt || !sources.isAppliedElsewhere(commit) ||
			slices.ContainsFunc(commit.Participants, mayHaveCommit) {
			continue
		}
		commit.Participants = slices.Clone(commit.Participants)
		for i, group := range commit.Participants {
			if sources.isSurviving(group) {
				empty := new(sourceState)
				empty.LoggedThrough, empty.Closed, empty.Shared.CompleteFrom = copies[group].LoggedThrough, copies[group].Closed, 1
				commit.Participants[i], aliasSources[getAlias(group)] = getAlias(group), empty
			}
		}
		orphaned[id] = commit
	}
	return orphaned, aliasSources
}

// removeOrphanedCommits returns a point before the orphaned commits, if that lowers p.PartialCount, and otherwise point.
// It deletes the commits that the result removes from commits.
func (p *RegionPlan) removeOrphanedCommits(sources sourceSet, commits attemptSummaries, point recoveryPoint) recoveryPoint {
	orphaned, extended := p.findOrphanedCommits(sources, commits)
	if len(orphaned) == 0 {
		return point
	}
	replaceParticipants := func(summaries attemptSummaries) attemptSummaries {
		summaries = maps.Clone(summaries)
		for id, commit := range orphaned {
			if summary, isListed := summaries[id]; isListed {
				summary.Participants = commit.Participants
				summaries[id] = summary
			}
		}
		return summaries
	}
	for group, source := range sources {
		if extended[group] = nil; source != nil {
			extended[group] = new(*source)
			extended[group].Summaries = replaceParticipants(source.Summaries)
		}
	}
	aliasedCommits := replaceParticipants(commits)
	earlier, partialCount := extended.chooseRecoveryPoint(aliasedCommits)
	partialCount += p.countRemotePartialCommits(extended, aliasedCommits)
	if partialCount >= p.PartialCount || earlier.Timestamp == hlc.MaxTimestamp {
		return point
	}
	p.PartialCount = partialCount
	maps.DeleteFunc(commits, func(id regional.AttemptID, _ regional.AttemptSummary) bool {
		return orphaned[id].CommittedAt > earlier.Timestamp
	})
	return earlier
}
