package faults

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
)

// minDurableRegionCount is the number of regions with global voters that a region-durable commit needs.
const minDurableRegionCount = 3

var (
	replacedWitnessPattern = regexp.MustCompile(`Zero loss is not certified: a witness of group (\d+) was replaced at the time of the loss`)
	// The primary region enforces no loss from the first of these refusals until its groups have their witnesses again.
	missingRegionsPattern = regexp.MustCompile(`fewer than 3 regions have nodes|is still copying its rows to other regions`)
)

// lossAllowances decides which results of RunRegionLoss its injected faults explain.
type lossAllowances struct {
	// doubts has the beginnings of reasons against a certificate of zero loss.
	doubts []string
	// earlierCopies has the witnesses, standbys and read replicas of the groups that precede the moves and schema changes.
	earlierCopies map[int][]int
	// stoppedNodes were paused, cut off or rebooted before the loss.
	stoppedNodes []int
	// lacksVoterRegions is set from the start of a global recovery that leaves voters in fewer than minDurableRegionCount regions.
	lacksVoterRegions atomic.Bool
}

// hasAllowedDoubt reports whether the faults explain why output certifies no zero loss. A new group replaces a stopped
// witness at once. An earlier one does so only after the dead-node timeout, and moves its witnesses with its other copies.
func (a *lossAllowances) hasAllowedDoubt(output string, hasShortDeadNodeTimeout bool) bool {
	if match := replacedWitnessPattern.FindStringSubmatch(output); match != nil {
		group, _ := strconv.Atoi(match[1]) // The pattern has only digits.
		copies, isEarlier := a.earlierCopies[group]
		return !isEarlier || hasShortDeadNodeTimeout && slices.ContainsFunc(copies, func(node int) bool { return slices.Contains(a.stoppedNodes, node) })
	}
	return slices.ContainsFunc(a.doubts, func(doubt string) bool { return strings.Contains(output, "Zero loss is not certified: "+doubt) })
}

// isAllowedRefusal takes the 55000 of a region-durable commit.
func (a *lossAllowances) isAllowedRefusal(err error) bool {
	return a.lacksVoterRegions.Load() && missingRegionsPattern.MatchString(err.Error())
}
