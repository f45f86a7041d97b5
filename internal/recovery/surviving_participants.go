package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/regional"
)

// This file handles the pending local attempts with a participant that has its quorum.

const maxConcurrentQueries = 256

// findLostPrepareTimestamp returns the highest timestamp at which the lost ones of participants have prepared attempt
// id. It returns zero if the source of one lacks the prepare, or has aborted it.
func (sources sourceSet) findLostPrepareTimestamp(id regional.AttemptID, participants []kv.GroupID) (latest hlc.Timestamp) {
	for _, group := range slices.DeleteFunc(slices.Clone(participants), sources.isSurviving) {
		source := sources[group]
		if source == nil || source.Summaries[id].PreparedAt == 0 || source.Summaries[id].IsAborted {
			return 0
		}
		latest = max(latest, source.Summaries[id].PreparedAt)
	}
	return latest
}

// addPreparedCommits adds to decided the attempts that the sources of the lost participants have, and that the leaders
// of the other participants have logged. Their gateways may acknowledge them at any time (S14). After an error, decided
// lacks the attempts for which a leader has not answered. It changes no replica.
func (s *Service) addPreparedCommits(ctx context.Context, plan *RegionPlan, sources sourceSet, decided regional.Outcomes) error {
	candidates, surviving := attemptSummaries{}, plan.listSurvivingGroups()
	isUnanswerable := func(group kv.GroupID) bool { return sources.isSurviving(group) && !slices.Contains(surviving, group) }
	for id, summary := range sources.listSummaries {
		// A dependent attempt does not list all participants. It awaits the outcome of its coordinator.
		if decided[id] == 0 && !summary.IsDependent && !slices.ContainsFunc(summary.Participants, isUnanswerable) {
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
		groups := slices.DeleteFunc(slices.Clone(summary.Participants), func(group kv.GroupID) bool {
			return !sources.isSurviving(group)
		})
		query := protocol.QueryRequest{Txn: id.Txn, Attempt: id.Attempt, SentAt: id.Txn.Start, ValidThrough: summary.ValidThrough}
		calls.Go(func() error {
			switch timestamp, status := s.Host.QueryRound(ctx, query, groups); status {
			case protocol.Committed:
				mutex.Lock()
				defer mutex.Unlock()
				decided[id] = max(preparedAt, timestamp)
			case protocol.Unknown:
				return fmt.Errorf("one of the groups %v has not answered the query for a pending transaction", groups)
			}
			return nil
		})
	}
	return calls.Wait()
}

// omitBlockingCommits deletes from decided the commits of addPreparedCommits that follow a rollback. Each may prevent it,
// also by depending on another. Such an attempt aborts unless a survivor knows of its commit, and lies in the printed loss.
func (p *RegionPlan) omitBlockingCommits(sources sourceSet, commits attemptSummaries, decided regional.Outcomes) {
	predictPoint := func(outcomes regional.Outcomes) (recoveryPoint, int) {
		cloned, clonedCommits := maps.Clone(sources), maps.Clone(commits)
		for group, source := range sources {
			if source != nil {
				cloned[group] = new(*source)
				cloned[group].Summaries = maps.Clone(source.Summaries)
			}
		}
		cloned.markCommitted(clonedCommits, outcomes)
		cloned.limitSharedCommits(p.LastImportAt)
		return cloned.chooseRecoveryPoint(clonedCommits)
	}
	required := sources.decideCommits(commits)
	point, partialCount := predictPoint(decided)
	earlier, _ := predictPoint(required)
	if earlier.Timestamp == hlc.MaxTimestamp || earlier.Timestamp > point.Timestamp {
		return
	}
	isOmitted := func(id regional.AttemptID, committedAt hlc.Timestamp) bool {
		return required[id] == 0 && committedAt > earlier.Timestamp
	}
	remaining := maps.Clone(decided)
	maps.DeleteFunc(remaining, isOmitted)
	if _, remainingCount := predictPoint(remaining); remainingCount <= partialCount {
		maps.DeleteFunc(decided, isOmitted)
	}
}
