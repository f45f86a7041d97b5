package recovery

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/regional"
)

// RecoverRegion carries out plan, which has no Obstacle (S20). It calls onFinalPlan once it has updated plan for the
// fenced replicas, and prepareCommit before step 4.
//
//  1. A commit fences the lost groups. Their replicas stop, and no gateway uses them any more.
//  2. The most advanced replica of each decides its pending transactions.
//  3. Its rows are copied into a new group, as those of a move are.
//  4. One commit points the directory to the new groups, and retires the fenced ones.
//
// Nothing is destroyed before step 4, and a repetition starts over at step 2, with further new groups.
func (s *Service) RecoverRegion(
	ctx context.Context, plan *RegionPlan, loadRows RowLoader, onFinalPlan, prepareCommit func() error,
) error {
	if err := s.fenceGroups(ctx, plan); err != nil {
		return err
	}
	point, err := s.completePlan(ctx, plan)
	if err != nil {
		return err
	}
	if err := onFinalPlan(); err != nil {
		return err
	}
	moves, err := s.CreateReplacements(ctx, plan.groups, plan.nodes.listIDs())
	if err != nil {
		return err
	}
	startTime := time.Now()
	if err := s.fillReplacements(ctx, plan, moves, point, loadRows); err != nil {
		return err
	}
	plan.HasLaggingReplicas = s.waitForReadReplicas(ctx, plan.nodes, moves, time.Since(startTime)) != nil
	if err := prepareCommit(); err != nil {
		return err
	}
	return s.CommitReplacements(ctx, moves, plan.Entries, plan.getCompleteThrough)
}

// getCompleteThrough returns the lowest CompleteThrough of the parts of group.
func (p *RegionPlan) getCompleteThrough(group kv.GroupID) hlc.Timestamp {
	completeThrough := hlc.MaxTimestamp
	for _, part := range p.Parts {
		if part.Group == group {
			completeThrough = min(completeThrough, part.CompleteThrough)
		}
	}
	return completeThrough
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

// describeAttempts returns the state of the sources, and the local commits that any replica of a lost group, any
// surviving group or an earlier recovery knows of. It sets plan.remoteSummaries.
func (s *Service) describeAttempts(ctx context.Context, plan *RegionPlan) (sourceSet, attemptSummaries, error) {
	commits, err := s.loadRecoveredCommits(plan.groups)
	if err != nil {
		return nil, nil, err
	}
	sources := sourceSet{}
	plan.remoteSummaries = map[kv.GroupID]attemptSummaries{}
	otherCopies := map[kv.GroupID]map[kv.NodeID]*sourceState{}
	for _, group := range plan.groups {
		sources[group], otherCopies[group] = nil, map[kv.NodeID]*sourceState{}
	}
	var mutex sync.Mutex
	describeReplica := func(node *nodeState, group kv.GroupID) error {
		result, err := s.callNode(ctx, node, request{Step: stepSummarizeAttempts, Group: group, LostGroups: plan.groups})
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		state := &sourceState{RowState: node.Replicas[group].RowState, attemptState: result.Attempts}
		if plan.Sources[group].Node == node.ID {
			sources[group], state.otherCopies = state, otherCopies[group]
		} else if !sources.isSurviving(group) {
			otherCopies[group][node.ID] = state
		} else if plan.isRemoteLost(group) && plan.nodes.findSource(group) == node {
			plan.remoteSummaries[group] = result.Attempts.Summaries
		}
		for id, summary := range result.Attempts.Summaries {
			if summary.CommittedAt != 0 && !summary.IsGlobal {
				addCommit(commits, id, summary)
			}
		}
		return nil
	}
	var calls errgroup.Group
	surviving := plan.listSurvivingGroups()
	for _, group := range slices.Concat(surviving, plan.groups, plan.remoteGroups) {
		copies := plan.nodes.selectCopies(group)
		leaders := copies.selectNodes(func(node *nodeState) bool { return node.Replicas[group].IsLeader })
		// The survey lacks the leader of a surviving group during an election, or if only other nodes reach it.
		if slices.Contains(surviving, group) && len(leaders) > 0 {
			copies = leaders
		}
		for _, node := range copies {
			calls.Go(func() error { return describeReplica(node, group) })
		}
	}
	return sources, commits, calls.Wait()
}

// addCommit keeps the participants that another replica has reported, since a dependent attempt lists only some.
func addCommit(commits attemptSummaries, id regional.AttemptID, summary regional.AttemptSummary) {
	participants := slices.Concat(summary.Participants, commits[id].Participants)
	slices.Sort(participants)
	summary.Participants = slices.Compact(participants)
	commits[id] = summary
}

// decideAttempts gives each attempt of the sources an outcome, and passes the commits on to the surviving groups.
func (s *Service) decideAttempts(ctx context.Context, plan *RegionPlan) error {
	sources, commits, err := s.describeAttempts(ctx, plan)
	if err != nil {
		return err
	}
	decided := sources.decideCommits(commits)
	queryCtx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	if err := s.addPreparedCommits(queryCtx, plan, sources, decided); err != nil {
		return err
	}
	plan.omitBlockingCommits(sources, commits, decided)
	if err := plan.abortUnanswerableAttempts(s.Registry.Get(), sources, decided); err != nil {
		return err
	}
	var calls errgroup.Group
	startStep := func(performed step, groups []kv.GroupID) {
		for _, group := range groups {
			if node := plan.nodes.findSource(group); node != nil {
				calls.Go(func() error {
					_, err := s.callNode(ctx, node, request{Step: performed, Group: group, Commits: decided})
					return err
				})
			}
		}
	}
	startStep(stepDecideAttempts, plan.groups)
	startStep(stepFinishAttempts, plan.listSurvivingGroups())
	return calls.Wait()
}

// completePlan decides the pending transactions, and updates plan for those that are kept.
func (s *Service) completePlan(ctx context.Context, plan *RegionPlan) (point recoveryPoint, err error) {
	if err := s.decideAttempts(ctx, plan); err != nil {
		return point, err
	}
	sources, commits, err := s.describeAttempts(ctx, plan)
	if err != nil {
		return point, err
	}
	return plan.applyOutcomes(sources, commits), s.saveRemoteCommits(ctx, plan, commits)
}

// PredictOutcomes updates plan as RecoverRegion will once it has decided the pending transactions. It changes nothing.
func (s *Service) PredictOutcomes(ctx context.Context, plan *RegionPlan) error {
	sources, commits, err := s.describeAttempts(ctx, plan)
	if err != nil {
		return err
	}
	decided := sources.decideCommits(commits)
	queryCtx, cancel := context.WithTimeout(ctx, protocol.OutcomeQueryTimeout)
	defer cancel()
	_ = s.addPreparedCommits(queryCtx, plan, sources, decided) // An attempt without an answer is predicted to abort.
	plan.omitBlockingCommits(sources, commits, decided)
	sources.markCommitted(commits, decided)
	plan.applyOutcomes(sources, commits)
	return nil
}

// markCommitted adds decided to the summaries of sources and to commits.
func (sources sourceSet) markCommitted(commits attemptSummaries, decided regional.Outcomes) {
	for id, committedAt := range decided {
		for source := range sources.listCopies {
			if summary, exists := source.Summaries[id]; exists {
				summary.CommittedAt = committedAt
				source.Summaries[id] = summary
				addCommit(commits, id, summary)
			}
		}
	}
}

// limitSharedCommits makes the lists of shared commits incomplete below lastImportAt.
func (sources sourceSet) limitSharedCommits(lastImportAt hlc.Timestamp) {
	for source := range sources.listCopies {
		if source.Shared.CompleteFrom != 0 {
			source.Shared.CompleteFrom = max(source.Shared.CompleteFrom, lastImportAt)
		}
	}
}

func (p *RegionPlan) applyOutcomes(sources sourceSet, commits attemptSummaries) (point recoveryPoint) {
	sources.limitSharedCommits(p.LastImportAt)
	point, p.PartialCount = sources.chooseRecoveryPoint(commits)
	p.PartialCount += p.countRemotePartialCommits(sources, commits)
	p.MayHaveMorePartial = sources.mayLackForgottenCommits(p.watermarks)
	for group, source := range p.Sources {
		if source.Node != 0 {
			source.CompleteThrough = min(source.CompleteThrough, sources[group].getCompleteThrough(), point.Timestamp)
			if node := p.nodes.findNode(point.Substitutes[group]); node != nil {
				source.Node, source.IsVoter = node.ID, node.Replicas[group].isVoter()
			}
			p.Sources[group] = source
		}
	}
	p.divideEntries()
	return point
}
