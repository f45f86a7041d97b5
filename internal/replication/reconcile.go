package replication

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/replication/shipping"
	"regionsql/internal/topology"
)

// SetTopology starts a replica of every group that lists this node, the global group first, and returns
// once their state machines are restored. In the background, leaders then converge their membership and
// leadership to the listed voters, and replicas that are neither listed nor members are destroyed.
//
// The topology may be out of date. A group that it omits is left alone; one without voters is retired.
func (m *Manager) SetTopology(current *topology.Topology) error {
	return m.reconcileAfter(func() {
		m.topology, m.observerNodes = current, listObserverNodes(current, m.config.Node)
		m.config.Transport.SetNeighbours(m.listNeighbours())
	})
}

// SetDropsReadReplicas(true) destroys this node's read replicas of regional groups, in the background, each
// once its group has a quorum.
// SetDropsReadReplicas(false) starts them again.
func (m *Manager) SetDropsReadReplicas(drops bool) error {
	return m.reconcileAfter(func() { m.dropsReadReplicas = drops })
}

// DropsReadReplicas returns the last argument of SetDropsReadReplicas.
func (m *Manager) DropsReadReplicas() bool {
	m.lock()
	defer m.mu.Unlock()
	return m.dropsReadReplicas
}

// reconcileAfter calls change under the mutex, and starts the missing replicas.
func (m *Manager) reconcileAfter(change func()) error {
	m.reconcileToken <- struct{}{}
	defer func() { <-m.reconcileToken }()
	if !m.lockIfRunning() {
		return ErrStopped
	}
	change()
	var missing []*topology.Group
	for _, id := range slices.Sorted(maps.Keys(m.topology.Groups)) {
		placement := m.topology.Groups[id]
		m.reconcileWitness(placement)
		if g := m.groups[id]; g != nil {
			if !slices.Equal(g.placement.Voters, placement.Voters) {
				g.votersChangedAt = m.now
			}
			g.placement = placement
			g.subscriber.RankCandidates(m.topology, placement)
			g.publisher.RetainSubscribers(g.mayShipTo)
			g.followFence()
		} else if m.isListed(placement) || m.unstartedLogs[id] != nil || m.storedGroups[id] ||
			m.isInitialVoter(placement) {
			missing = append(missing, placement)
		}
	}
	m.dispatchAndUnlock(applyInBackground)
	for _, placement := range missing {
		if err := m.startGroup(placement); err != nil {
			return fmt.Errorf("start group %d: %w", placement.ID, err)
		}
	}
	return nil
}

// ConfirmTopology states that SetTopology has been given every group that existed when this process
// started. Until then a suspect disk stays suspect: it may have lost a whole group (S12).
func (m *Manager) ConfirmTopology() {
	m.lock()
	defer m.mu.Unlock()
	m.isTopologyConfirmed = true
}

// loadStoredGroups makes SetTopology start, and so destroy, the replicas whose destruction a crash interrupted.
func (m *Manager) loadStoredGroups() error {
	groups, err := m.config.Engine.ListGroups()
	m.storedGroups = map[clusterid.GroupID]bool{}
	for _, id := range groups {
		m.storedGroups[id] = true
	}
	return err
}

func (m *Manager) isListed(placement *topology.Group) bool {
	node := m.config.Node
	return placement.ID == clusterid.GlobalGroup || slices.Contains(placement.Voters, node) ||
		len(placement.Voters) > 0 && m.mayHoldCopy(placement, node) && (slices.Contains(placement.Standbys, node) ||
			slices.Contains(placement.ReadReplicas, node) && !m.dropsReadReplicas)
}

func (m *Manager) isInitialVoter(placement *topology.Group) bool {
	return !m.joinedGroups[placement.ID] &&
		slices.Contains(placement.InitialMembers, makeMemberID(m.config.Node, m.disk))
}

func (m *Manager) startGroup(placement *topology.Group) error {
	id := placement.ID
	g := &Group{
		manager: m, id: id, placement: placement, store: m.config.Engine.Group(id),
		logger: m.config.Logger.With("group", id),
	}
	g.initializeShipping()
	tail, err := g.loadLogTail()
	if err != nil {
		return err
	}
	g.machine = m.config.OpenStateMachine(placement, g)
	g.standby, _ = g.machine.(Standby)
	index, err := g.machine.Restore(nil)
	var synced shipping.EntryBatch
	if err == nil && g.isGlobal() {
		synced, err = m.readGlobalEntries(index)
	}
	if err != nil {
		m.config.CloseStateMachine(id)
		return err
	}
	durableIndex := g.store.DurableIndex()
	if !m.lockIfRunning() {
		return ErrStopped
	}
	m.groups[id] = g
	g.ctx, g.cancel = context.WithCancel(m.ctx)
	g.entryCache, g.appliedIndex, g.durableIndex = shipping.NewEntryCache(index), index, min(index, durableIndex)
	log := m.unstartedLogs[id]
	delete(m.storedGroups, id)
	if log == nil && m.isInitialVoter(placement) {
		log = m.createLog(id, makeMemberID(m.config.Node, m.disk), placement.InitialMembers)
	}
	if log != nil {
		g.alignEntryCache(log)
		m.unstartedLogs[id] = log
	} else {
		g.appendLogTail(tail)
	}
	g.followFence()
	if g.isGlobal() {
		g.restoreGlobalEntries(&synced, log)
	}
	g.subscriber.RankCandidates(m.topology, placement)
	g.handleTick(tick{m.now, m.now, m.grid})
	m.dispatchAndUnlock(applyInBackground)
	return nil
}

// alignEntryCache makes an empty entry cache at the applied index continue into log, if the log reaches back that far.
func (g *Group) alignEntryCache(log *raftLog) {
	if g.appliedIndex < log.stateIndex || g.appliedIndex > log.hardState.Commit {
		return
	}
	g.entryCache = shipping.NewEntryCache(min(g.appliedIndex, log.base.Index)) // subscribers may need the older entries
	for g.entryCache.GetLastIndex() < log.base.Index {
		g.entryCache.Append(nil)
	}
}

func (m *Manager) destroyUnneededGroups() error {
	select {
	case m.reconcileToken <- struct{}{}:
		defer func() { <-m.reconcileToken }()
	default:
		return nil
	}
	for m.lockIfRunning() {
		g := m.findUnneededGroup()
		if g == nil {
			m.mu.Unlock()
			break
		}
		if err := m.destroyAndUnlock(g); err != nil {
			return err
		}
	}
	return nil
}

// destroyAndUnlock ends an event. The caller holds reconcileToken.
func (m *Manager) destroyAndUnlock(g *Group) error {
	delete(m.unstartedLogs, g.id)
	m.writer.addRecord(&discardRecord{g.id})
	return m.destroyStoreAndUnlock(g)
}

// destroyStoreAndUnlock is destroyAndUnlock without the removal of the Raft log.
func (m *Manager) destroyStoreAndUnlock(g *Group) error {
	g.stop()
	delete(m.groups, g.id)
	if err := m.syncAndUnlock(); err != nil {
		return err
	}
	g.storeUsers.Wait()
	if g.isGlobal() {
		if err := m.dropGlobalEntries(); err != nil {
			return err
		}
	}
	m.config.CloseStateMachine(g.id)
	if err := errors.Join(m.config.Engine.SetLogTail(g.id, nil), g.store.Destroy()); err != nil {
		return fmt.Errorf("destroy group %d: %w", g.id, err)
	}
	g.logger.Info("destroyed the replica")
	return nil
}

func (m *Manager) findUnneededGroup() *Group {
	for _, g := range m.groups {
		switch {
		case m.isListed(g.placement):
			g.unneededSince = 0
		case len(g.placement.Voters) == 0:
			return g
		case g.member != nil:
		case !m.mayHoldCopy(g.placement, m.config.Node):
			return g
		case g.unneededSince == 0:
			g.unneededSince = m.config.Clock.Now()
		case g.shippedClosed > g.unneededSince:
			// Only a leader with a quorum closes timestamps. Without one, this may be the last copy (S20).
			return g
		}
	}
	return nil
}
