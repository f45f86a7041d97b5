package main

import (
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
)

const (
	// schedulingAllowance is added to the documented bound on a duration.
	schedulingAllowance = 500 * time.Millisecond
	// maxCutOffWriteTime is how long a region may accept writes after it is cut off.
	maxCutOffWriteTime = 3 * time.Second
	// commitOutcomeTimeout is how long a commit that was sent may wait past unavailable_timeout.
	commitOutcomeTimeout = 2 * time.Second
)

func (c *checker) checkErrors() {
	for _, t := range c.Transactions {
		if t.SQLState != "" && !c.isExpectedError(t) {
			c.addViolation(documentedErrors, "%v: %s", t, t.Message)
		}
		if t.SQLState == pgerrcode.ConfigurationLimitExceeded && !slices.Contains(refusableShapes, t.Shape) {
			c.addViolation(noNeedlessRefusal, "%v: %s", t, t.Message)
		}
	}
}

func (c *checker) isExpectedError(t *transaction) bool {
	switch t.SQLState {
	case pgerrcode.SerializationFailure, pgerrcode.DeadlockDetected, pgerrcode.ConfigurationLimitExceeded:
		return true
	case "58R01":
		return slices.ContainsFunc(c.Faults, t.overlapsFault)
	case pgerrcode.StatementCompletionUnknown:
		return t.Shape == interruptedShape || slices.ContainsFunc(c.Faults, t.overlapsFault)
	case pgerrcode.CheckViolation, pgerrcode.UniqueViolation:
		return t.Claim != nil && t.Claim.IsRejected
	case pgerrcode.QueryCanceled:
		return t.Shape == interruptedShape
	case stateConnectionLost, pgerrcode.AdminShutdown:
		return t.Shape == interruptedShape || slices.ContainsFunc(c.Faults, t.hasFaultyGateway)
	}
	return pgerrcode.IsInsufficientResources(t.SQLState) && slices.ContainsFunc(c.Faults, t.overlapsFault)
}

// overlapsFault reports whether t ran during f, or during the stall that may follow its repair. A fault without a
// MaxStall can outlast its repair too: a connection that packet loss has stalled is closed later.
func (t *transaction) overlapsFault(f faultRecord) bool {
	return t.Start < f.End+max(f.MaxStall, maxFailoverStall) && f.Start < t.End
}

func (t *transaction) hasFaultyGateway(f faultRecord) bool {
	return slices.Contains(f.Nodes, t.Node) && t.Start < f.End && f.Start < t.End
}

func (c *checker) checkTimeouts() {
	for _, t := range c.Transactions {
		limit := t.UnavailableTimeout + schedulingAllowance
		if t.OrderHome != "" && t.Outcome != failed {
			limit += commitOutcomeTimeout
		}
		if t.UnavailableTimeout == 0 || t.End-t.Start <= limit {
			continue
		}
		pausesGateway := func(f faultRecord) bool { return f.IsPause && t.hasFaultyGateway(f) }
		if !slices.ContainsFunc(c.Faults, pausesGateway) {
			c.addViolation(timelyRefusal, "%v took %v with unavailable_timeout %v %s",
				t, t.End-t.Start, t.UnavailableTimeout, t.Message)
		}
	}
}

func (c *checker) checkRegionCuts() {
	for _, f := range c.Faults {
		for _, t := range c.Transactions {
			isDuringCut := f.CutOffRegion != "" && f.InForceAt < t.Start && t.End < f.RepairAt
			if !isDuringCut || t.Outcome != committed {
				continue
			}
			isInside := t.Region == f.CutOffRegion
			isTooLate := isInside && t.Start > f.InForceAt+maxCutOffWriteTime
			for _, home := range t.listWrittenHomes() {
				crossesCut := home != unknownHome && isInside != (home == f.CutOffRegion)
				if crossesCut || isTooLate {
					c.addViolation(cutOffRegionRejects, "%v wrote in %s; %s was cut off at %v",
						t, home, f.CutOffRegion, f.InForceAt)
				}
			}
		}
	}
}

// probeKey identifies the client that writes to home through a node.
type probeKey struct {
	node         int
	region, home string
}

// commitWait lasts from a probe's first attempt after a commit until its next commit, or the end of the run.
type commitWait struct{ start, duration time.Duration }

func (c *checker) checkStalls() {
	attempts := map[probeKey][]*transaction{}
	for _, t := range c.Transactions {
		if t.Shape == probeShape {
			key := probeKey{t.Node, t.Region, t.OrderHome}
			attempts[key] = append(attempts[key], t)
		}
	}
	for key, transactions := range attempts {
		c.checkStallsOfProbe(key, listCommitWaits(transactions))
	}
}

func listCommitWaits(attempts []*transaction) (waits []commitWait) {
	firstIndex := 0
	for index, t := range attempts {
		if t.Outcome == committed || index == len(attempts)-1 {
			start := attempts[firstIndex].Start
			waits = append(waits, commitWait{start, t.End - start})
			firstIndex = index + 1
		}
	}
	return waits
}

// checkStallsOfProbe counts as a stall what a wait takes beyond the probe's median.
func (c *checker) checkStallsOfProbe(key probeKey, waits []commitWait) {
	var durations []time.Duration
	for _, wait := range waits {
		durations = append(durations, wait.duration)
	}
	slices.Sort(durations)
	median := durations[(len(durations)-1)/2]
	for _, f := range c.Faults {
		isCutOff := f.CutOffRegion == key.region || f.CutOffRegion == key.home
		if f.MaxStall == 0 || isCutOff || slices.Contains(f.Nodes, key.node) {
			continue
		}
		for _, wait := range waits {
			// The recovery after the repair must not stall the others either.
			overlapsFault := wait.start < f.End+quietDuration && f.Start < wait.start+wait.duration
			if stall := wait.duration - median; overlapsFault && stall > f.MaxStall+schedulingAllowance {
				c.addViolation(othersKeepCommitting, "%s at %.1f s: node %d to %s stalled for %.2f s from %.1f s",
					f.Name, f.Start.Seconds(), key.node, key.home, stall.Seconds(), wait.start.Seconds())
			}
		}
	}
}
