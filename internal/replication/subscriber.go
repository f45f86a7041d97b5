package replication

import (
	"slices"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
)

// maxStalledRelays bounds the replicas of a region that turn to the leader when the log stalls. The
// others wait for those, or hundreds of subscriptions would overload each new leader.
const maxStalledRelays = 4

// subscriber fills a replica's feed from other replicas.
type subscriber struct {
	// Sources are chosen from localRelays, then the leader, then fallbacks.
	localRelays, fallbacks []kv.NodeID
	sources                []*source
	isFetchingSnapshot     bool
	failedFetchCount       int
	nextFetchAt            time.Duration
	// shippedClosed is the highest closed timestamp of any shipment, whether or not the feed has reached it.
	shippedClosed hlc.Timestamp
	// unneededSince is when the replica was first found neither listed nor a member, or zero.
	unneededSince hlc.Timestamp
}

// source is a subscriber's state about one of its subscriptions.
type source struct {
	node kv.NodeID
	// The source has stalled if it ships no entry and no timestamp above reportedClosed by stallsAt.
	reportedClosed hlc.Timestamp
	stallsAt       time.Duration

	isChosen           bool
	hasDelivered       bool
	needsRewind        bool
	nextRewindAt       time.Duration
	unacknowledgedSize int
}

// rankSources derives the candidate sources from the topology. A replica prefers only relays that
// precede it in its region's order, so the preferred subscriptions form no cycle.
func (g *Group) rankSources() {
	m := g.manager
	replicas := slices.Concat(g.placement.Voters, g.placement.ReadReplicas)
	if g.isGlobal() {
		for _, node := range m.topology.ListNodes() {
			if !g.isListedAsVoter(node.ID) {
				replicas = append(replicas, node.ID)
			}
		}
	}
	g.fallbacks, g.localRelays = replicas, nil
	for _, node := range replicas {
		if node == m.config.Node {
			break
		}
		// A regional follower learns closed timestamps only from heartbeats, so it is a poor relay.
		if m.isInLocalRegion(node) && (g.isGlobal() || !g.isListedAsVoter(node)) {
			g.localRelays = append(g.localRelays, node)
		}
	}
	switch position := len(g.localRelays); {
	case g.isGlobal():
		g.localRelays = rankTreeRelays(g.localRelays)
	case position < relaysPerRegion:
		g.localRelays = nil
	default:
		g.localRelays[0], g.localRelays[position%relaysPerRegion] = g.localRelays[position%relaysPerRegion],
			g.localRelays[0]
	}
}

// rankTreeRelays orders the replicas that precede one in its region. The replicas form a tree of pairs,
// in which each pair feeds relayFanOut pairs. After its parents a replica prefers its nearest
// predecessors, so that a stall of the whole log adds only a few subscriptions to any node.
func rankTreeRelays(preceding []kv.NodeID) []kv.NodeID {
	pair := len(preceding) / relaysPerRegion
	if pair == 0 {
		return preceding
	}
	first := (pair - 1) / relayFanOut * relaysPerRegion
	others := slices.Concat(preceding[:first], preceding[first+relaysPerRegion:])
	slices.Reverse(others)
	return slices.Concat(preceding[first:first+relaysPerRegion], others)
}

// findWorkingRelay returns the preferred relay in this region that is delivering, or zero.
func (g *Group) findWorkingRelay() kv.NodeID {
	for _, node := range g.localRelays {
		if s := g.findSource(node); s != nil && s.hasDelivered && g.manager.now < s.stallsAt {
			return node
		}
	}
	return 0
}

// getPathCount returns how many working subscriptions the replica needs.
func (g *Group) getPathCount() int {
	switch m := g.member; {
	case m != nil && m.leadership != nil:
		return 0
	case g.receivesAppends() && m.hasBacklog:
		return 1
	case g.receivesAppends():
		return 0
	case g.isGlobal() || len(g.localRelays) > 0: // a paused relay must not stall the replicas behind it
		return 2
	default:
		return 1
	}
}

// receivesAppends reports whether this is a member whose feed a leader extends.
func (g *Group) receivesAppends() bool {
	return g.member != nil && g.manager.now < g.member.contactUntil && !g.member.isCatchingUp()
}

func (g *Group) canSubscribeTo(node kv.NodeID) bool {
	m, sendsAppends := g.manager, node == g.Leader() && g.receivesAppends()
	return node != 0 && node != m.config.Node && !sendsAppends && m.config.Transport.IsReachable(node)
}

func (g *Group) findSource(node kv.NodeID) *source {
	for _, s := range g.sources {
		if s.node == node {
			return s
		}
	}
	return nil
}

func (g *Group) maintainSources(t tick) {
	isRenewalDue := t.crosses(subscriptionRenewalInterval)
	if g.wasRead.Swap(false) {
		isRenewalDue = isRenewalDue || t.now >= g.readUntil
		g.readUntil = t.now + activityRetentionDuration
	}
	isComplete := g.chooseSources()
	g.sources = slices.DeleteFunc(g.sources, func(s *source) bool {
		// A working source stays until its replacement has delivered.
		if !s.isChosen && (isComplete || t.now >= s.stallsAt) {
			g.sendSubscription(s, actionCancel)
			return true
		}
		if s.needsRewind {
			g.sendSubscription(s, actionRewind)
		} else if isRenewalDue {
			g.sendSubscription(s, actionRenew)
		}
		return false
	})
}

// chooseSources subscribes to the best reachable candidates. A stalled source stays subscribed but does
// not count, so the replica returns to it when it resumes. It reports whether all that count have delivered.
func (g *Group) chooseSources() (isComplete bool) {
	m, missingCount := g.manager, g.getPathCount()
	for _, s := range g.sources {
		s.isChosen = false
	}
	isComplete = true
	for tier, candidates := range [...][]kv.NodeID{g.localRelays, {g.Leader()}, g.fallbacks} {
		stalledCount := 0 // a few stalled relays must not keep the replica from the leader
		for _, node := range candidates {
			if stalledCount == maxStalledRelays {
				return isComplete
			}
			if missingCount == 0 || tier > 0 && stalledCount == maxStalledSources {
				break
			}
			s := g.findSource(node)
			if s != nil && s.isChosen || !g.canSubscribeTo(node) {
				continue
			}
			if s == nil {
				s = &source{node: node, needsRewind: true}
				g.postponeStall(s)
				g.sources = append(g.sources, s)
			}
			s.isChosen = true
			if m.now >= s.stallsAt {
				stalledCount++
			} else {
				missingCount, isComplete = missingCount-1, isComplete && s.hasDelivered
			}
		}
	}
	return isComplete
}

func (g *Group) postponeStall(s *source) {
	s.stallsAt = g.manager.now + sourceStallTimeout + g.manager.config.Transport.RoundTrip(s.node)
}

func (g *Group) sendSubscription(s *source, action subscriptionAction) {
	m := g.manager
	s.unacknowledgedSize = 0
	if action == actionRewind {
		s.needsRewind, s.nextRewindAt = false, m.now+sourceStallTimeout+m.config.Transport.RoundTrip(s.node)
	}
	g.sendControl(s.node, &subscription{
		action: action, lastIndex: g.feed.getLastIndex(), hasReaders: m.now < g.readUntil,
	})
}

// handleShipment accepts entries from any replica, since they are committed.
func (g *Group) handleShipment(from kv.NodeID, incoming *shipment) {
	if incoming.leader != g.manager.config.Node {
		g.observeLeader(incoming.leader, incoming.leaderTerm)
	}
	if g.getLeadership() != nil {
		return // a state machine that leads takes every entry for its own, and these may be a successor's
	}
	g.pendingClosed.push(incoming.closed)
	g.shippedClosed = max(g.shippedClosed, incoming.closed.timestamp)
	g.shippedCommittedIndex = max(g.shippedCommittedIndex, incoming.committedIndex)
	lastIndex := g.feed.getLastIndex()
	if incoming.previousIndex <= lastIndex && !g.hasSpaceForShipment(incoming) {
		g.startSnapshotFetch(from) // It omits deleted rows, and can replace the old ones.
		return
	}
	// A shipment that is dropped for lack of memory leaves a gap, which a rewind fills.
	if incoming.previousIndex <= lastIndex && g.hasMemoryForEntries() {
		for _, data := range incoming.entries[min(lastIndex-incoming.previousIndex, uint64(len(incoming.entries))):] {
			g.appendCommitted(data)
		}
	}
	switch s := g.findSource(from); {
	case s == nil:
	case incoming.isTrimmed && incoming.previousIndex >= lastIndex:
		g.startSnapshotFetch(from)
	case incoming.isTrimmed || incoming.previousIndex > lastIndex:
		if g.manager.now >= s.nextRewindAt {
			g.sendSubscription(s, actionRewind)
		}
	default:
		g.recordDelivery(s, incoming)
	}
}

func (g *Group) recordDelivery(s *source, incoming *shipment) {
	s.hasDelivered = true
	if len(incoming.entries) > 0 || incoming.closed.timestamp > s.reportedClosed {
		s.reportedClosed = incoming.closed.timestamp
		g.postponeStall(s)
	}
	for _, data := range incoming.entries {
		s.unacknowledgedSize += len(data) + entryOverhead
	}
	if s.unacknowledgedSize >= maxBatchSize {
		g.sendSubscription(s, actionRenew)
	}
}
