package recovery

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv/protocol"
)

// This file collects the attempts of the sources and of the surviving groups, and passes their outcomes on.

const maxConcurrentQueries = 256

// describeSources returns the states of the sources, and the local commits that they or a surviving group know of.
func (s *Service) describeSources(ctx context.Context, plan *RegionPlan) (sourceSet, attemptSummaries, error) {
	sources, known := sourceSet{}, attemptSummaries{}
	for group, source := range plan.Sources {
		sources[group] = sourceState{loggedThrough: source.CompleteThrough, isExact: source.isExact()}
	}
	var mutex sync.Mutex
	describeGroup := func(group clusterid.GroupID, call sourceCaller) error {
		result, err := call(request{Step: stepSummarizeAttempts, Group: group, LostGroups: plan.groups})
		if err != nil {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		if source, isLost := sources[group]; isLost {
			source.Summaries, source.Owned, source.Released = result.Summaries, result.Owned, result.Released
			sources[group] = source
		}
		for id, summary := range result.Summaries {
			if summary.CommittedAt != 0 && !summary.IsGlobal {
				known[id] = summary
			}
		}
		return nil
	}
	var calls errgroup.Group
	for _, group := range plan.groups {
		calls.Go(func() error {
			return s.useSource(ctx, plan, group, true, func(call sourceCaller) error { return describeGroup(group, call) })
		})
	}
	for _, group := range plan.survivingGroups {
		for _, node := range plan.nodes.selectLeadersOrCopies(group) {
			calls.Go(func() error {
				return describeGroup(group, func(outgoing request) (*reply, error) { return s.callNode(ctx, node, outgoing) })
			})
		}
	}
	return sources, known, calls.Wait()
}

// selectLeadersOrCopies returns all copies during an election, or if only other nodes reach the leader of group.
func (nodes nodeStates) selectLeadersOrCopies(group clusterid.GroupID) nodeStates {
	if leaders := nodes.selectNodes(func(node *nodeState) bool { return node.Replicas[group].IsLeader }); len(leaders) > 0 {
		return leaders
	}
	return nodes.selectCopies(group)
}

// finishSurvivingAttempts returns once the surviving groups have logged the commits of plan.
func (s *Service) finishSurvivingAttempts(ctx context.Context, plan *RegionPlan) error {
	var calls errgroup.Group
	for _, group := range plan.survivingGroups {
		if node := plan.nodes.findBestReplica(group); node != nil {
			calls.Go(func() error {
				return s.callNodes(ctx, nodeStates{node}, request{Step: stepFinishAttempts, Group: group, Commits: plan.commits})
			})
		}
	}
	return calls.Wait()
}

// addPreparedCommits adds to plan.commits the attempts that the sources of the lost participants have, and that the
// leaders of the other participants have logged. Their gateways may acknowledge them at any time (S14). After an error,
// plan.commits lacks the attempts for which a leader has not answered. It changes no replica.
func (s *Service) addPreparedCommits(ctx context.Context, plan *RegionPlan, sources sourceSet) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	candidates := attemptSummaries{}
	for id, summary := range sources.listSummaries {
		if plan.commits[id] == 0 && slices.ContainsFunc(summary.Participants, sources.isSurviving) {
			candidates[id] = summary
		}
	}
	var mutex sync.Mutex
	var calls errgroup.Group
	calls.SetLimit(maxConcurrentQueries)
	for id, summary := range candidates {
		preparedAt := sources.findLostPrepareTimestamp(id, summary.Participants)
		if preparedAt == 0 {
			continue
		}
		groups := slices.DeleteFunc(slices.Clone(summary.Participants), func(group clusterid.GroupID) bool {
			return !sources.isSurviving(group)
		})
		query := protocol.QueryRequest{Txn: id.Txn, Attempt: id.Attempt, SentAt: id.Txn.Start, ValidThrough: summary.ValidThrough}
		calls.Go(func() error {
			switch timestamp, status := s.Host.QueryRound(ctx, query, groups); status {
			case protocol.Committed:
				mutex.Lock()
				defer mutex.Unlock()
				plan.commits[id] = max(preparedAt, timestamp)
			case protocol.Unknown:
				return fmt.Errorf("one of the groups %v has not answered the query for a pending transaction", groups)
			}
			return nil
		})
	}
	return calls.Wait()
}
