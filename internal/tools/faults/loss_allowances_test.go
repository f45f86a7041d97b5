package faults

import (
	"errors"
	"fmt"
	"testing"
)

func TestReplacedWitnessIsAllowedOnlyForANewGroupOrAfterTheDeadNodeTimeout(t *testing.T) {
	allowances := lossAllowances{earlierCopies: map[int][]int{2: {4, 7}, 3: {5, 8}}, stoppedNodes: []int{7}}
	for _, test := range []struct {
		group                             int
		hasShortDeadNodeTimeout, expected bool
	}{{9, false, true}, {2, false, false}, {2, true, true}, {3, true, false}} {
		output := fmt.Sprintf("Zero loss is not certified: a witness of group %d was replaced at the time of the loss.", test.group)
		if actual := allowances.hasAllowedDoubt(output, test.hasShortDeadNodeTimeout); actual != test.expected {
			t.Errorf("hasAllowedDoubt() = %t for %+v", actual, test)
		}
	}
}

func TestDurabilityRefusalIsAllowedOnlyWithoutThreeRegionsOfVoters(t *testing.T) {
	var allowances lossAllowances
	missingRegions, otherRefusal := errors.New("fewer than 3 regions have nodes"), errors.New("the number of tolerated losses is 0")
	if allowances.isAllowedRefusal(missingRegions) {
		t.Error("a refusal is allowed while three regions have voters")
	}
	if allowances.lacksVoterRegions.Store(true); !allowances.isAllowedRefusal(missingRegions) || allowances.isAllowedRefusal(otherRefusal) {
		t.Errorf("expected that only the refusal %q is allowed", missingRegions)
	}
}
