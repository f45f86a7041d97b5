package recovery

import (
	"context"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

// RowLoader passes the rows of a backup to importRows, which keeps those that no copy has.
type RowLoader func(importRows func([]kv.Pair) error) error

// RecoverRegion carries out plan, which has no Obstacle (S20). It calls onFinalPlan once it has updated plan for the
// fenced replicas. loadBackup may be nil.
//
//  1. A commit fences the lost groups. Their replicas stop, and no gateway uses them any more.
//  2. The most advanced replica of each decides its pending transactions.
//  3. Its rows are copied into a new group, as those of a move are.
//  4. One commit points the directory to the new groups, and retires the fenced ones.
//
// Nothing is destroyed before step 4, and a repetition starts over at step 2, with further new groups.
func (s *Service) RecoverRegion(ctx context.Context, plan *RegionPlan, loadBackup RowLoader, onFinalPlan func()) error {
	if err := s.fenceGroups(ctx, plan); err != nil {
		return err
	}
	point, err := s.completePlan(ctx, plan)
	if err != nil {
		return err
	}
	onFinalPlan()
	moves, err := s.CreateReplacements(ctx, plan.groups, plan.nodes.listIDs())
	if err != nil {
		return err
	}
	if err := s.fillReplacements(ctx, plan, moves, point, loadBackup); err != nil {
		return err
	}
	return s.CommitReplacements(ctx, moves, plan.Entries)
}

// fenceGroups chooses the sources again once they can no longer change.
func (s *Service) fenceGroups(ctx context.Context, plan *RegionPlan) error {
	s.Host.Logger.Warn("an operator is recovering groups", "groups", plan.groups)
	if err := s.FenceGroups(ctx, plan.groups); err != nil {
		return err
	}
	// After this, a node can read the schema only if it has applied the fences.
	if err := ctxtime.Sleep(ctx, protocol.ReadLeaseDuration); err != nil {
		return err
	}
	view := s.Registry.Get()
	plan.groups = listGroups(view, plan.region, true)
	if err := s.completeLogs(ctx, plan.nodes, plan.groups); err != nil {
		return err
	}
	plan.chooseSources(view)
	return plan.Obstacle
}

// collectCommits returns the local commits that any replica of a group of the region knows of.
func (s *Service) collectCommits(ctx context.Context, plan *RegionPlan) (attemptSummaries, error) {
	commits, view := attemptSummaries{}, s.Registry.Get()
	for _, group := range append(listGroups(view, plan.region, false), plan.groups...) {
		copies := plan.nodes.selectCopies(group)
		if !view.IsFenced(group) {
			copies = copies.selectNodes(func(node *nodeState) bool { return node.Replicas[group].HasLease })
		}
		for _, node := range copies {
			result, err := s.callNode(ctx, node, request{Step: stepSummarizeAttempts, Group: group})
			if err != nil {
				return nil, err
			}
			for id, summary := range result.Attempts.Summaries {
				if summary.CommittedAt != 0 && !summary.IsGlobal {
					commits[id] = summary
				}
			}
		}
	}
	return commits, nil
}

func (s *Service) describeSources(ctx context.Context, plan *RegionPlan) (sourceSet, error) {
	sources := sourceSet{}
	for _, group := range plan.groups {
		sources[group] = nil
		if node := plan.nodes.findSource(group); node != nil {
			result, err := s.callNode(ctx, node, request{Step: stepSummarizeAttempts, Group: group})
			if err != nil {
				return nil, err
			}
			sources[group] = &sourceState{node.Replicas[group].RowState, result.Attempts}
		}
	}
	return sources, nil
}

// decideAttempts gives each attempt of the sources an outcome, and returns the local commits.
func (s *Service) decideAttempts(ctx context.Context, plan *RegionPlan) (attemptSummaries, error) {
	commits, err := s.collectCommits(ctx, plan)
	if err != nil {
		return nil, err
	}
	sources, err := s.describeSources(ctx, plan)
	if err != nil {
		return nil, err
	}
	outgoing := request{Step: stepDecideAttempts, Commits: sources.decideCommits(commits)}
	for group, source := range sources {
		if source != nil && err == nil {
			outgoing.Group = group
			_, err = s.callNode(ctx, plan.nodes.findSource(group), outgoing)
		}
	}
	return commits, err
}

// completePlan decides the pending transactions, and updates plan for those that are kept.
func (s *Service) completePlan(ctx context.Context, plan *RegionPlan) (point recoveryPoint, err error) {
	commits, err := s.decideAttempts(ctx, plan)
	if err != nil {
		return point, err
	}
	sources, err := s.describeSources(ctx, plan)
	if err != nil {
		return point, err
	}
	point, plan.PartialCount = sources.chooseRecoveryPoint(commits)
	for group, source := range plan.Sources {
		if source.Node != 0 {
			source.CompleteThrough = min(sources[group].getCompleteThrough(), point.Timestamp)
			plan.Sources[group] = source
		}
	}
	return point, nil
}
