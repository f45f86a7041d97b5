package recovery

import (
	"context"
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/kv/host"
	"regionsql/internal/kv/regional"
	"regionsql/internal/topology"
)

// This file handles the direct commits with a participant in another region that has no leader either.

// maxSavedCommitCount bounds one transaction of saveRemoteCommits.
const maxSavedCommitCount = 2048

func (p *RegionPlan) isRemoteLost(group kv.GroupID) bool {
	return slices.Contains(p.remoteGroups, group)
}

// abortUnanswerableAttempts adds to decided the aborts of the attempts that would wait for a lost participant.
func (p *RegionPlan) abortUnanswerableAttempts(view *topology.Topology, sources sourceSet, decided regional.Outcomes) error {
	for id, summary := range sources.listSummaries {
		for _, group := range summary.Participants {
			if decided[id] != 0 || summary.IsAborted || !p.isRemoteLost(group) || view.IsFenced(group) {
				continue
			}
			// A voter that returns may know of a commit.
			if err := p.requireReachable(view, group, p.nodes.describeSource(group), view.Groups[group].Voters); err != nil {
				return err
			}
			decided[id] = 0
		}
	}
	return nil
}

// countRemotePartialCommits returns the number of commits that sources have, and that the copy of a lost participant
// in another region lacks. No rollback removes them, because that participant may still return with its disks.
func (p *RegionPlan) countRemotePartialCommits(sources sourceSet, commits attemptSummaries) int {
	remoteSources := sourceSet{}
	for _, group := range p.remoteGroups {
		remoteSources[group] = &sourceState{attemptState: attemptState{Summaries: p.remoteSummaries[group]}}
		if node := p.nodes.findSource(group); node != nil {
			remoteSources[group].RowState = node.Replicas[group].RowState
		}
	}
	partial := remoteSources.findPartialLocalCommits(commits)
	for id := range sources.findPartialLocalCommits(commits) {
		delete(partial, id) // chooseRecoveryPoint has counted it.
	}
	return len(partial)
}

// saveRemoteCommits stores each of commits that a lost participant, or its copy, may lack or have as pending.
func (s *Service) saveRemoteCommits(ctx context.Context, plan *RegionPlan, commits attemptSummaries) error {
	var needed []host.RecoveredCommit
	for id, commit := range commits {
		mayLackOutcome := func(group kv.GroupID) bool {
			summary, isListed := plan.remoteSummaries[group][id]
			return plan.isRemoteLost(group) && (!isListed || summary.PreparedAt != 0)
		}
		if slices.ContainsFunc(commit.Participants, mayLackOutcome) {
			needed = append(needed,
				host.RecoveredCommit{ID: id, CommittedAt: commit.CommittedAt, Participants: commit.Participants})
		}
	}
	for chunk := range slices.Chunk(needed, maxSavedCommitCount) {
		err := kv.RunTransaction(ctx, s.Store.NewSession(), kv.TxnOptions{}, func(txn kv.Txn) (err error) {
			for i := 0; i < len(chunk) && err == nil; i++ {
				err = chunk[i].PutRow(txn)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// loadRecoveredCommits returns the commits of groups that earlier recoveries have stored.
func (s *Service) loadRecoveredCommits(groups []kv.GroupID) (attemptSummaries, error) {
	stored, err := s.Host.ListRecoveredCommits()
	commits := attemptSummaries{}
	for _, commit := range stored {
		if slices.ContainsFunc(commit.Participants, func(group kv.GroupID) bool { return slices.Contains(groups, group) }) {
			commits[commit.ID] = regional.AttemptSummary{Participants: commit.Participants, CommittedAt: commit.CommittedAt}
		}
	}
	return commits, err
}
