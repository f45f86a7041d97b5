package replication

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/replication/shipping"
	"regionsql/internal/replication/witness"
	"regionsql/internal/topology"
)

// A witness syncs the committed log of a group in another region, without rows or a vote. It is in one of three states:
//
//   - Listed: it subscribes to the log, and appends it to the node's witness.Store, unless its log there is full.
//   - Replaced: it only retains and serves its entries, until the standbys and its successors have passed them.
//   - Fenced: its log is immutable until the group retires.
//
// In the first two it asks the standbys for their durable checkpoints, until those have released its entries. It asks, instead of
// being told, because no record lists the replaced witnesses.

// A witness that cannot report yet asks once per heartbeatInterval instead.
const copyStateInterval = time.Second

// groupWitness is this node's witness of one group. It is guarded by Manager.mu.
type groupWitness struct {
	manager    *Manager
	placement  *topology.Group
	subscriber shipping.Subscriber
	// lastIndex is the last entry that the store has accepted.
	lastIndex uint64
	// lastDataIndex is at least the last of them that is not empty.
	lastDataIndex uint64
	// releasedIndex is the last of them that the store has released after a reply.
	releasedIndex uint64
	pendingClosed shipping.ClosedQueue
	leader        clusterid.NodeID
	leaderTerm    uint64
	isFetching    bool
	replies       map[clusterid.NodeID]copyState
}

// reconcileWitness starts, updates or deletes the witness of a group, as the topology says.
func (m *Manager) reconcileWitness(placement *topology.Group) {
	id := placement.ID
	w := m.witnesses[id]
	if w == nil {
		hasLog := id != clusterid.GlobalGroup && m.witnessStore.GetAcceptedRange(id) != witness.Range{}
		if !hasLog && !slices.Contains(placement.Witnesses, m.config.Node) {
			return
		}
		w = m.startWitness(id)
	}
	w.placement = placement
	w.subscriber.RankCandidates(m.topology, placement)
	maps.DeleteFunc(w.replies, func(node clusterid.NodeID, _ copyState) bool { return !slices.Contains(placement.Standbys, node) })
	switch {
	case len(placement.Voters) == 0 || !m.mayHoldCopy(placement, m.config.Node):
		w.deleteLog()
	case m.topology.IsFenced(id):
		m.witnessStore.Fence(id)
	}
}

func (m *Manager) startWitness(id clusterid.GroupID) *groupWitness {
	w := &groupWitness{
		manager: m, lastIndex: m.witnessStore.GetAcceptedRange(id).LastIndex, replies: map[clusterid.NodeID]copyState{},
	}
	w.lastDataIndex = w.lastIndex
	w.subscriber = shipping.Subscriber{
		Host: m.getShippingHost(), Node: m.config.Node, Group: id, IsWitness: true,
		GetLastIndex: func() uint64 { return w.lastIndex },
		HasReaders:   func() bool { return m.groups[id] != nil && m.groups[id].hasReaders() },
	}
	m.witnesses[id] = w
	return w
}

func (w *groupWitness) deleteLog() {
	delete(w.manager.witnesses, w.placement.ID)
	w.manager.witnessStore.Drop(w.placement.ID)
}

// isListed reports whether the witness takes entries.
func (w *groupWitness) isListed() bool {
	m, id := w.manager, w.placement.ID
	return m.witnesses[id] == w && slices.Contains(w.placement.Witnesses, m.config.Node) && !m.topology.IsFenced(id)
}

func (w *groupWitness) handleTick(t tick) {
	m, id := w.manager, w.placement.ID
	demand := shipping.Demand{Leader: w.leader, IsRenewalDue: t.crosses(shipping.RenewalInterval)}
	if w.isListed() && !m.witnessStore.IsFull(id) {
		demand.PathCount = 1
	}
	w.subscriber.Maintain(demand)
	if !t.crosses(heartbeatInterval) || m.topology.IsFenced(id) {
		return
	}
	last, isDue := m.witnessStore.GetAcceptedRange(id), t.crosses(copyStateInterval)
	switch {
	case w.isListed():
		if isDue && w.releasedIndex < w.lastDataIndex || !last.IsContiguous {
			w.requestCopyStates(w.placement.Standbys)
		}
	case w.isSuperseded(last):
		w.deleteLog()
	case isDue:
		w.requestCopyStates(listExportNodes(w.placement))
	}
}

// isSuperseded reports whether no recovery needs the log of this replaced witness, which ends with last. Its closed
// timestamp may have set the frontier, so witnesses in as many regions as that takes must have reached it.
func (w *groupWitness) isSuperseded(last witness.Range) bool {
	m := w.manager
	listedRegions, currentRegions := map[clusterid.RegionID]bool{}, map[clusterid.RegionID]bool{}
	for _, node := range w.placement.Witnesses {
		listedRegions[m.getRegion(node)] = true
		if closed := w.replies[node].witnessedClosed; closed != 0 && closed >= m.witnessStore.GetProgress(w.placement.ID).Closed {
			currentRegions[m.getRegion(node)] = true
		}
	}
	requiredCount := max(m.topology.GetExportPolicy(w.placement.Partition.Home).EnforcedLosses, 1)
	return len(currentRegions) >= min(requiredCount, len(listedRegions)) && !w.awaitsCheckpoint(last.LastIndex)
}

// awaitsCheckpoint reports whether the durable checkpoint of some standby is not known to cover index.
func (w *groupWitness) awaitsCheckpoint(index uint64) bool {
	return slices.ContainsFunc(w.listCheckpoints(), func(checkpoint uint64) bool { return checkpoint < index })
}

// listCheckpoints returns the durable checkpoint of each standby, or zero where that is unknown.
func (w *groupWitness) listCheckpoints() (indexes []uint64) {
	for _, node := range w.placement.Standbys {
		indexes = append(indexes, w.replies[node].checkpointIndex)
	}
	return indexes
}

func (w *groupWitness) requestCopyStates(nodes []clusterid.NodeID) {
	m, id := w.manager, w.placement.ID
	for _, node := range nodes {
		if node == m.config.Node {
			w.handleMessage(node, m.describeCopies(id))
		} else if m.config.Transport.IsReachable(node) {
			m.send(node, controlStream, id, new(copyStateRequest), 0)
		}
	}
}

func (m *Manager) handleCopyStateRequest(from clusterid.NodeID, id clusterid.GroupID) {
	m.send(from, controlStream, id, m.describeCopies(id), 0)
}

func (m *Manager) describeCopies(id clusterid.GroupID) *copyState {
	progress, g := m.witnessStore.GetProgress(id), m.groups[id]
	reply := &copyState{witnessedClosed: progress.Closed, committed: logEnd{progress.CommittedTerm, progress.LastIndex}}
	if g != nil && !g.isFenced {
		reply.committed = logEnd{max(progress.CommittedTerm, g.committedTerm), max(progress.LastIndex, g.entryCache.GetLastIndex())}
	}
	// A replica that does not know its role yet does not obey X3.
	if g != nil && g.isListedAsStandby() {
		reply.checkpointIndex = g.durableIndex
	}
	return reply
}

func (g *Group) isListedAsStandby() bool {
	return slices.Contains(g.placement.Standbys, g.manager.config.Node)
}

func (w *groupWitness) handleMessage(from clusterid.NodeID, body messageBody) {
	switch body := body.(type) {
	case *copyState:
		w.replies[from] = *body
		if checkpoints := w.listCheckpoints(); len(checkpoints) > 0 {
			w.manager.witnessStore.SetCheckpoints(w.placement.ID, checkpoints...)
			w.releasedIndex = min(slices.Min(checkpoints), w.lastIndex)
		}
	case *entryBatch:
		if body.IsForWitness && w.isListed() {
			w.handleEntryBatch(from, &body.EntryBatch)
		}
	}
}

func (w *groupWitness) handleEntryBatch(from clusterid.NodeID, incoming *shipping.EntryBatch) {
	if incoming.Leader != 0 && incoming.LeaderTerm >= w.leaderTerm {
		w.leader, w.leaderTerm = incoming.Leader, incoming.LeaderTerm
	}
	lastIndex := w.lastIndex
	if incoming.PreviousIndex <= lastIndex && !incoming.IsTrimmed() {
		w.appendShipped(incoming)
	}
	if w.subscriber.RecordEntryBatch(from, incoming, lastIndex) {
		w.fetchDroppedEntries(incoming.BaseIndex)
	}
}

// appendShipped starts a new range if incoming does not continue the log. If the store refuses the entries, the
// next entry batch reveals a gap, which a rewind fills.
func (w *groupWitness) appendShipped(incoming *shipping.EntryBatch) (isAccepted bool) {
	lastIndex := max(w.lastIndex, incoming.GetLastIndex())
	w.pendingClosed.Push(incoming.Closed)
	urgency := witness.Paced
	if incoming.IsDeferred {
		urgency = witness.Deferred
	}
	isAccepted = w.manager.witnessStore.Append(w.placement.ID, witness.Update{
		PreviousIndex: incoming.PreviousIndex, Entries: incoming.Entries, LeaderTerm: w.leaderTerm,
		Closed:        max(w.pendingClosed.PopThrough(lastIndex).Timestamp, incoming.EarlierClosed.Timestamp),
		CommittedTerm: incoming.CommittedTerm, Urgency: urgency,
	})
	if isAccepted {
		w.lastIndex = lastIndex
		if incoming.GetDataSize() > 0 {
			w.lastDataIndex = lastIndex
		}
	}
	return isAccepted
}

// chooseBackupWitnesses returns, on a leader, the witnesses whose reports would arrive too late to advance the frontier.
// The others are the nearest ones that cover the enforced number of regions, one more in case a packet is lost, and
// those in the region of the global leader. journal/design/shipping-cost.md has the measurements.
func (g *Group) chooseBackupWitnesses() (backups []clusterid.NodeID) {
	m := g.manager
	nodes := slices.DeleteFunc(g.publisher.ListCurrentWitnesses(), func(node clusterid.NodeID) bool {
		return !slices.Contains(g.placement.Witnesses, node) || !m.config.Transport.IsReachable(node) ||
			m.config.Transport.RoundTrip(node) == 0
	})
	slices.SortFunc(nodes, func(x, y clusterid.NodeID) int {
		return cmp.Or(cmp.Compare(m.config.Transport.RoundTrip(x), m.config.Transport.RoundTrip(y)), cmp.Compare(x, y))
	})
	var globalLeaderRegion clusterid.RegionID
	if global := m.groups[clusterid.GlobalGroup]; global != nil {
		globalLeaderRegion = m.getRegion(global.Leader())
	}
	requiredCount := max(m.topology.GetExportPolicy(g.placement.Partition.Home).EnforcedLosses, 1)
	coveredRegions, hasSpare := make([]clusterid.RegionID, 0, 4), false
	for _, node := range nodes {
		switch region := m.getRegion(node); {
		case len(coveredRegions) < requiredCount:
			if !slices.Contains(coveredRegions, region) {
				coveredRegions = append(coveredRegions, region)
			}
		case !hasSpare:
			hasSpare = true
		case region != globalLeaderRegion:
			backups = append(backups, node)
		}
	}
	return backups
}

// listExportNodes returns the witnesses and standbys of a group, each once.
func listExportNodes(placement *topology.Group) []clusterid.NodeID {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(placement.Witnesses, placement.Standbys))))
}
