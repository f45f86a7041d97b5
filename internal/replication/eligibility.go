package replication

import (
	"cmp"
	"slices"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/transport"
)

// This file decides which voter should lead: the first in the topology among the most eligible.

const (
	// A node is ineligible once a write to its log, or to its store, has taken this long.
	diskStallTimeout = 3 * time.Second
	// It counts as degraded for this long afterwards, since stalls tend to recur.
	diskStallHoldDown = 10 * time.Second
	// A slow node keeps the global leadership up to this latency, since a transfer stalls commits for a second.
	maxGlobalLeaderLatency = 50 * time.Millisecond
	// A new global leader that is able to lead does so for this long, so that no commit waits for two changes.
	minGlobalLeadershipDuration = 4 * time.Second
	// preferredVoterDelay postpones an optional transfer of the global leadership to any voter but the first. The
	// transport redials unreachable peers once a second, so it may notice voters that return together that far apart.
	preferredVoterDelay = time.Second
	// A voter answers late if the median of its last heartbeatWindow round trips exceeds lateFactor times that of
	// another voter of its region, plus minLateness.
	heartbeatWindow, lateFactor, minLateness = 5, 3, 25 * time.Millisecond
)

// eligibility ranks a node as a leader.
type eligibility uint8

const (
	// An ineligible node is shutting down, cannot write, may not use its clock (S2), lacks entries,
	// or is partitioned from its region.
	ineligible eligibility = iota
	// A degraded node works, but has a slow network or had a stalled disk.
	degraded
	eligible
)

func (m *Manager) getEligibility(g *Group) eligibility {
	var toleratedLatency time.Duration
	if g.isGlobal() {
		toleratedLatency = maxGlobalLeaderLatency
	}
	switch {
	case m.isDraining || m.isDiskStalled || m.isPartitionedFromRegion || m.config.Clock.Check() != nil:
		return ineligible
	case m.now < m.diskDegradedUntil || m.config.Transport.GetSlowLatency() > toleratedLatency:
		return degraded
	}
	return eligible
}

func (m *member) getEligibility() eligibility {
	if m.isCatchingUp() || m.group.getUnappliedSize() > maxBatchSize {
		return ineligible
	}
	return m.manager.getEligibility(m.group)
}

// isAnsweringLate degrades a voter that cannot find itself slow, or not yet: its own probes may time out, or
// it may lack processors. A delay of the leader itself affects all voters alike.
func (l *leadership) isAnsweringLate(voter uint64) bool {
	manager, roundTrip := l.member.manager, l.getFollower(voter).getRoundTrip()
	return roundTrip > minLateness && slices.ContainsFunc(l.member.log.getVoters(), func(other uint64) bool {
		return other != l.member.id && l.isLive(other) && manager.getRegion(getNode(other)) == manager.getRegion(getNode(voter)) &&
			roundTrip > lateFactor*l.getFollower(other).getRoundTrip()+minLateness
	})
}

// getRoundTrip returns the median of heartbeatRoundTrips. Those that are still unknown count as the latest.
func (f *follower) getRoundTrip() time.Duration {
	sorted := f.heartbeatRoundTrips
	for i := range sorted {
		sorted[i] = cmp.Or(sorted[i], sorted[heartbeatWindow-1])
	}
	slices.Sort(sorted[:])
	return sorted[heartbeatWindow/2]
}

// detectDiskStall ignores a late tick: a write that spans a pause of the process is about to end.
func (m *Manager) detectDiskStall(t tick) {
	if t.isLate() {
		return
	}
	isLogStalled := m.writer.stallsAt != 0 && m.now >= m.writer.stallsAt || m.witnessStore.MeasureStall() >= diskStallTimeout
	storeStall := m.config.Engine.MeasureStall()
	m.updateStoreBacklog(storeStall)
	isStoreStalled := storeStall >= diskStallTimeout
	wasStalled := m.isDiskStalled
	m.isDiskStalled = isLogStalled || isStoreStalled
	if m.isDiskStalled && !wasStalled {
		m.config.Logger.Error("the disk has stalled; handing over leaderships",
			"log", isLogStalled, "store", isStoreStalled)
	} else if wasStalled && !m.isDiskStalled {
		m.config.Logger.Info("the disk has resumed")
		m.diskDegradedUntil = m.now + diskStallHoldDown
	}
}

// detectRegionPartition finds a node that the rest of its region cannot reach. Other regions may still
// give it a quorum of the global group, and nothing relays for its neighbours.
func (m *Manager) detectRegionPartition() {
	neighbours := m.listNeighbours()
	m.isPartitionedFromRegion = len(neighbours) >= transport.NeighbourCount &&
		!slices.ContainsFunc(neighbours, m.config.Transport.IsReachable)
}

// listNeighbours returns the nodes of this region with which this node compares its latency.
func (m *Manager) listNeighbours() (neighbours []clusterid.NodeID) {
	for _, node := range m.observerNodes {
		if m.isInLocalRegion(node) {
			neighbours = append(neighbours, node)
		}
	}
	return neighbours
}

// chooseSuccessor returns a voter that is more eligible than this one, or equally eligible and preferred
// by the topology. It returns zero if there is none.
func (l *leadership) chooseSuccessor() (successor uint64) {
	m := l.member
	own, best := m.manager.getEligibility(m.group), ineligible
	var bestRegion clusterid.RegionID
	for _, node := range l.group.placement.Voters {
		region := m.manager.getRegion(node)
		if best > ineligible && region != bestRegion {
			break // A degraded global leader is still nearer to the writers than one in another region.
		}
		switch voter := findMember(m.log.getVoters(), node); {
		case voter == m.id && own > best:
			successor, best, bestRegion = 0, own, region
		case voter == m.id || voter == 0:
		case l.getFollower(voter).eligibility > best && l.canTakeOver(voter, own):
			successor, best, bestRegion = voter, l.getFollower(voter).eligibility, region
		}
	}
	if successor == 0 && own == degraded {
		successor = l.findRecoveredVoter()
	}
	if successor != 0 && own != ineligible && m.manager.now < l.getEarliestTransferTime(successor) {
		return 0 // A lesser voter that is ready sooner would soon have to hand over again.
	}
	return successor
}

// findRecoveredVoter returns a voter of this region that is degraded only by the hold-down of an earlier fault, while
// this node's network is slow now, or zero.
func (l *leadership) findRecoveredVoter() uint64 {
	m, network := l.member, l.member.manager.config.Transport
	for _, node := range l.group.placement.Voters {
		voter := findMember(m.log.getVoters(), node)
		if voter != 0 && voter != m.id && m.manager.isInLocalRegion(node) && network.IsSlow(getNode(m.id)) &&
			l.getFollower(voter).eligibility == degraded && network.IsMuchSlowerThan(node) && l.isCaughtUp(voter) {
			return voter
		}
	}
	return 0
}

func (l *leadership) getEarliestTransferTime(successor uint64) time.Duration {
	earliest := l.getFollower(successor).eligibleSince + stabilizationDelay
	if !l.group.isGlobal() {
		return earliest
	}
	isOptional := l.member.manager.getEligibility(l.group) >= l.getFollower(successor).eligibility
	if isOptional && getNode(successor) != l.group.placement.Voters[0] {
		earliest += preferredVoterDelay
	}
	return max(earliest, l.electedAt+minGlobalLeadershipDuration)
}

// canTakeOver refuses a degraded voter, unless the leader must leave.
func (l *leadership) canTakeOver(voter uint64, leaderEligibility eligibility) bool {
	isListed := l.group.isListedAsVoter(getNode(l.member.id))
	if l.getFollower(voter).eligibility == degraded && leaderEligibility != ineligible && isListed {
		return false
	}
	return l.member.manager.config.Transport.IsReachable(getNode(voter)) && l.isCaughtUp(voter)
}
