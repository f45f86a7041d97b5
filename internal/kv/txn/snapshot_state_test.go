package txn

import (
	"slices"
	"testing"
)

func TestSnapshotTransitionsKeepEveryGuarantee(t *testing.T) {
	for state, successors := range snapshotTransitions {
		before := snapshot{state: snapshotState(state)}
		for _, next := range successors {
			after := snapshot{state: next}
			if next <= before.state || before.isFixed() && !after.isFixed() || !before.isStale() && after.isStale() {
				t.Errorf("the transition from state %d to %d loses a guarantee", state, next)
			}
		}
		isFresh := func(next snapshotState) bool { return !(&snapshot{state: next}).isStale() }
		if before.isStale() && !slices.ContainsFunc(successors, isFresh) {
			t.Errorf("state %d cannot become fresh, which a write needs", state)
		}
	}
}
