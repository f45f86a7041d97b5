package shipping

import (
	"slices"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
)

const (
	// maxStalledRelays bounds the replicas of a region that turn to the leader when the log stalls. The
	// others wait for those, or hundreds of subscriptions would overload each new leader.
	maxStalledRelays  = 4
	maxStalledSources = 2
)

// Subscriber keeps a replica or a witness subscribed to working sources. The caller sets the exported fields before
// any call, and may replace Candidates later.
type Subscriber struct {
	Host      Host
	Node      clusterid.NodeID
	Group     clusterid.GroupID
	IsWitness bool
	Candidates
	// GetLastIndex returns the end of the owner's log.
	GetLastIndex func() uint64
	// HasReaders reports whether fresh reads wait for the entry batches.
	HasReaders func() bool

	sources []*source
}

// source is a subscriber's state about one of its subscriptions.
type source struct {
	node clusterid.NodeID
	// The source has stalled if it ships no entry and no timestamp above reportedClosed by stallsAt.
	reportedClosed hlc.Timestamp
	stallsAt       time.Duration

	isChosen           bool
	hasDelivered       bool
	needsRewind        bool
	nextRewindAt       time.Duration
	unacknowledgedSize int
}

// Demand is what the owner of a Subscriber needs at one tick.
type Demand struct {
	// PathCount is the number of working subscriptions.
	PathCount int
	Leader    clusterid.NodeID
	// ExcludesLeader is set if the leader already sends Raft appends.
	ExcludesLeader bool
	IsRenewalDue   bool
}

// Maintain starts, renews and cancels subscriptions. It is called once per tick.
func (s *Subscriber) Maintain(demand Demand) {
	isComplete := s.chooseSources(demand)
	s.sources = slices.DeleteFunc(s.sources, func(current *source) bool {
		// A working source stays until its replacement has delivered.
		if !current.isChosen && (isComplete || s.hasStalled(current)) {
			s.sendSubscription(current, ActionCancel)
			return true
		}
		if current.needsRewind {
			s.sendSubscription(current, ActionRewind)
		} else if demand.IsRenewalDue {
			s.sendSubscription(current, ActionRenew)
		}
		return false
	})
}

// Renew renews all subscriptions at once.
func (s *Subscriber) Renew() {
	for _, current := range s.sources {
		s.sendSubscription(current, ActionRenew)
	}
}

// ScheduleRewind makes the next Maintain restart all subscriptions at the end of the owner's log.
func (s *Subscriber) ScheduleRewind() {
	for _, current := range s.sources {
		current.needsRewind = true
	}
}

// DropSources lets all subscriptions expire.
func (s *Subscriber) DropSources() { s.sources = nil }

// ListSources returns the nodes with a subscription.
func (s *Subscriber) ListSources() (nodes []clusterid.NodeID) {
	for _, current := range s.sources {
		nodes = append(nodes, current.node)
	}
	return nodes
}

// HasWorkingSource reports whether some source has not stalled.
func (s *Subscriber) HasWorkingSource() bool {
	return slices.ContainsFunc(s.sources, func(current *source) bool { return !s.hasStalled(current) })
}

// FindWorkingRelay returns the preferred relay in this region that is delivering, or zero.
func (s *Subscriber) FindWorkingRelay() clusterid.NodeID {
	for _, node := range s.LocalRelays {
		if relay := s.findSource(node); relay != nil && relay.hasDelivered && !s.hasStalled(relay) {
			return node
		}
	}
	return 0
}

func (s *Subscriber) hasStalled(current *source) bool { return s.Host.GetTime() >= current.stallsAt }

func (s *Subscriber) getStallDeadline(node clusterid.NodeID) time.Duration {
	return s.Host.GetTime() + StallTimeout + s.Host.RoundTrip(node)
}

func (s *Subscriber) findSource(node clusterid.NodeID) *source {
	for _, current := range s.sources {
		if current.node == node {
			return current
		}
	}
	return nil
}

func (s *Subscriber) canSubscribeTo(node clusterid.NodeID, demand Demand) bool {
	isExcluded := node == demand.Leader && demand.ExcludesLeader
	return node != 0 && node != s.Node && !isExcluded && s.Host.IsReachable(node)
}

// chooseSources subscribes to the best reachable candidates. A stalled source stays subscribed but does
// not count, so the subscriber returns to it when it resumes. It reports whether all that count have delivered.
func (s *Subscriber) chooseSources(demand Demand) (isComplete bool) {
	missingCount := demand.PathCount
	for _, current := range s.sources {
		current.isChosen = false
	}
	isComplete = true
	for tier, candidates := range [...][]clusterid.NodeID{s.LocalRelays, {demand.Leader}, s.Fallbacks} {
		stalledCount := 0 // a few stalled relays must not keep the subscriber from the leader
		for _, node := range candidates {
			if stalledCount == maxStalledRelays {
				return isComplete
			}
			if missingCount == 0 || tier > 0 && stalledCount == maxStalledSources {
				break
			}
			current := s.findSource(node)
			if current != nil && current.isChosen || !s.canSubscribeTo(node, demand) {
				continue
			}
			if current == nil {
				current = &source{node: node, needsRewind: true, stallsAt: s.getStallDeadline(node)}
				s.sources = append(s.sources, current)
			}
			current.isChosen = true
			if s.hasStalled(current) {
				stalledCount++
			} else {
				missingCount, isComplete = missingCount-1, isComplete && current.hasDelivered
			}
		}
	}
	return isComplete
}

func (s *Subscriber) sendSubscription(to *source, action Action) {
	to.unacknowledgedSize = 0
	if action == ActionRewind {
		to.needsRewind, to.nextRewindAt = false, s.getStallDeadline(to.node)
	}
	s.Host.SendSubscription(to.node, s.Group, Subscription{
		Action: action, LastIndex: s.GetLastIndex(), HasReaders: s.HasReaders(), IsForWitness: s.IsWitness,
	})
}

// RecordEntryBatch acknowledges incoming, or rewinds its source. lastIndex was the end of the owner's log when incoming
// arrived. It reports whether a current source has dropped the entry after lastIndex.
func (s *Subscriber) RecordEntryBatch(from clusterid.NodeID, incoming *EntryBatch, lastIndex uint64) (isNextEntryDropped bool) {
	switch sender := s.findSource(from); {
	case sender == nil:
	case incoming.IsTrimmed() && incoming.PreviousIndex >= lastIndex:
		return true
	case incoming.IsTrimmed() || incoming.PreviousIndex > lastIndex:
		if s.Host.GetTime() >= sender.nextRewindAt {
			s.sendSubscription(sender, ActionRewind)
		}
	default:
		s.recordDelivery(sender, incoming)
	}
	return false
}

func (s *Subscriber) recordDelivery(sender *source, incoming *EntryBatch) {
	sender.hasDelivered = true
	if len(incoming.Entries) > 0 || incoming.Closed.Timestamp > sender.reportedClosed {
		sender.reportedClosed, sender.stallsAt = incoming.Closed.Timestamp, s.getStallDeadline(sender.node)
	}
	sender.unacknowledgedSize += incoming.GetDataSize() + EntryOverhead*len(incoming.Entries)
	if sender.unacknowledgedSize >= MaxBatchSize {
		s.sendSubscription(sender, ActionRenew)
	}
}
