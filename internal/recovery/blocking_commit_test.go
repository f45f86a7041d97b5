package recovery

import (
	"testing"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/regional"
)

func TestS20PendingCommitIsOmittedOnlyIfItPreventsARollback(t *testing.T) {
	partial, pending := regional.AttemptID{Attempt: 1}, regional.AttemptID{Attempt: 2}
	for name, c := range map[string]struct {
		laggingThrough, preparedAt hlc.Timestamp
		isKept                     bool
	}{
		"prevents the rollback": {10, 30, false},
		"precedes the rollback": {10, 15, true},
		"no rollback":           {40, 30, true},
	} {
		lagging, current := new(sourceState), new(sourceState)
		lagging.LoggedThrough, current.LoggedThrough = c.laggingThrough, 40
		commits := attemptSummaries{partial: {Participants: []kv.GroupID{2, 3}, CommittedAt: 20}}
		current.Summaries = attemptSummaries{
			partial: commits[partial], pending: {Participants: []kv.GroupID{3, 4}, PreparedAt: c.preparedAt},
		}
		decided := regional.Outcomes{partial: 20, pending: c.preparedAt}
		new(RegionPlan).omitBlockingCommits(sourceSet{2: lagging, 3: current}, commits, decided)
		if isKept := decided[pending] != 0; isKept != c.isKept || decided[partial] != 20 {
			t.Errorf("%s: decided is %v, expected the pending commit to be kept: %t", name, decided, c.isKept)
		}
		if current.Summaries[pending].CommittedAt != 0 || len(commits) != 1 {
			t.Errorf("%s: the prediction has changed its inputs", name)
		}
	}
}

// Pending attempts may depend on each other, which their LastDependencyAt does not show.
func TestS20PendingCommitAfterARollbackIsOmittedEvenIfItSeemsIndependent(t *testing.T) {
	partial, pending := regional.AttemptID{Attempt: 1}, regional.AttemptID{Attempt: 2}
	lagging, current := new(sourceState), new(sourceState)
	lagging.LoggedThrough, current.LoggedThrough = 10, 40
	commits := attemptSummaries{partial: {Participants: []kv.GroupID{2, 3}, CommittedAt: 20}}
	current.Summaries = attemptSummaries{partial: commits[partial], pending: {Participants: []kv.GroupID{3, 4}, PreparedAt: 30}}
	current.Shared.CompleteFrom, current.Shared.Commits = 1, map[regional.AttemptID]regional.SharedCommit{pending: {}}
	decided := regional.Outcomes{partial: 20, pending: 30}
	new(RegionPlan).omitBlockingCommits(sourceSet{2: lagging, 3: current}, commits, decided)
	if decided[pending] != 0 || decided[partial] != 20 {
		t.Errorf("decided is %v, expected only the partial commit", decided)
	}
}
