package replication

import (
	"errors"
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/topology"
)

// This file stops the replicas of a group that has a topology.GroupFence (S20), and gives the global group a new
// log (S21). A fenced replica ignores all messages. Its Raft log, if any, waits in Manager.unstartedLogs.

// LogState describes one replica to the recovery of its group.
type LogState struct {
	IsFenced bool
	// IsLeader is set on a leader that has recently heard from a quorum.
	IsLeader bool
	// IsApplied is set if the state machine has every entry that the replica knows to be committed.
	IsApplied bool
	// LeaderTerm is the latest term with a known leader. LastTerm is that of the end of the Raft log, or zero.
	LeaderTerm, LastTerm uint64
	// LedTerm is the latest term in which the replica has committed an entry as the leader, or zero.
	LedTerm uint64
	// LastIndex is that of the end of the Raft log, or zero.
	LastIndex uint64
	// IdleDuration is the time since the replica last received an entry or a closed timestamp.
	IdleDuration time.Duration
}

// DescribeLogs returns the state of this node's replicas, and the topology that they follow.
func (m *Manager) DescribeLogs() (map[clusterid.GroupID]LogState, *topology.Topology) {
	m.lock()
	defer m.mu.Unlock()
	states := map[clusterid.GroupID]LogState{}
	for id, g := range m.groups {
		state := LogState{
			IsFenced: g.isFenced, IsLeader: g.HasLease() && !g.getHealth().IsUnavailable, LeaderTerm: g.leaderTerm,
			IsApplied:    !g.isClaimed && !g.hasMachineWork() && !g.hasUnsyncedEntries(),
			IdleDuration: m.now - g.advancedAt,
		}
		log := m.unstartedLogs[id]
		if g.member != nil {
			log = g.member.log
		}
		if log != nil {
			state.LastTerm, state.LedTerm, state.LastIndex = log.getEnd().term, log.ledTerm, log.getLastIndex()
		}
		states[id] = state
	}
	return states, m.topology
}

// followFence stops or starts the member, as the topology says.
func (g *Group) followFence() {
	m := g.manager
	g.isFenced = m.topology.IsFenced(g.id)
	if g.isFenced {
		g.disconnect()
	}
	log := m.unstartedLogs[g.id]
	if log == nil {
		return
	}
	g.appendFromLog(log, log.hardState.Commit)
	if g.isFenced {
		return
	}
	delete(m.unstartedLogs, g.id)
	if g.isGlobal() && log.hardState.Term < m.getFirstGlobalTerm() {
		m.writer.addRecord(&discardRecord{g.id}) // The log is from before the recovery.
		return
	}
	g.startMember(log)
}

func (g *Group) disconnect() {
	if g.member != nil {
		g.manager.unstartedLogs[g.id] = g.member.log
	}
	g.member = nil
	g.subscriber.DropSources()
	g.publisher.DropSubscribers()
	g.leaseExpiry.Store(0)
	g.leaderHint.Store(0)
	g.markChanged()
}

// getFirstGlobalTerm returns a term above all that the global group had before its latest fence.
func (m *Manager) getFirstGlobalTerm() uint64 { return uint64(m.topology.GetGlobalFence().Time) }

// appendFromLog extends the entry cache through lastIndex, if log continues it.
func (g *Group) appendFromLog(log *raftLog, lastIndex uint64) {
	entryCacheIndex := g.entryCache.GetLastIndex()
	if entryCacheIndex < log.base.Index || entryCacheIndex >= lastIndex {
		return
	}
	entries, err := log.Entries(entryCacheIndex+1, lastIndex+1, math.MaxUint64)
	assertNoError(err)
	g.appendRaftEntries(entries)
	g.markChanged()
}

// lockFencedGroup begins an event, unless it returns an error.
func (m *Manager) lockFencedGroup(id clusterid.GroupID) (*Group, error) {
	if !m.lockIfRunning() {
		return nil, ErrStopped
	}
	g := m.groups[id]
	if g == nil || !g.isFenced {
		m.mu.Unlock()
		return nil, fmt.Errorf("this node has no fenced replica of group %d", id)
	}
	return g, nil
}

// ErrOtherGlobalFence refuses a step of a recovery whose fence is no longer the node's.
var ErrOtherGlobalFence = errors.New("another recovery of the global group has taken over")

// lockFencedGlobalGroup checks fenceTime under the mutex. Otherwise the source of one recovery could start a second
// log with the term of the next.
func (m *Manager) lockFencedGlobalGroup(fenceTime hlc.Timestamp) (*Group, error) {
	g, err := m.lockFencedGroup(clusterid.GlobalGroup)
	if err == nil && m.topology.GetGlobalFence().Time != fenceTime {
		m.mu.Unlock()
		return nil, ErrOtherGlobalFence
	}
	return g, err
}

// ApplyWholeLog makes a fenced voter apply the entries that it does not know to be committed. The lost leader may
// have acknowledged them. The caller has checked that no replica knows of a later leader.
func (m *Manager) ApplyWholeLog(id clusterid.GroupID) error {
	g, err := m.lockFencedGroup(id)
	if err != nil {
		return err
	}
	if log := m.unstartedLogs[id]; log != nil {
		g.appendFromLog(log, log.getLastIndex())
	}
	m.dispatchAndUnlock(applyInBackground)
	return nil
}

// StartGlobalLog durably replaces this node's Raft state of the fenced global group by a log of its entry cache, with this
// node as the only voter. It leads once the fence is lifted. addedEntries follow those of the entry cache.
func (m *Manager) StartGlobalLog(fenceTime hlc.Timestamp, addedEntries ...[]byte) error {
	g, err := m.lockFencedGlobalGroup(fenceTime)
	if err != nil {
		return err
	}
	term, member := m.getFirstGlobalTerm(), makeMemberID(m.config.Node, drawIdentity())
	stateIndex, lastIndex := max(g.durableIndex, g.entryCache.GetBase()), g.entryCache.GetLastIndex()
	// Entry 1 of every log is empty.
	base := raftpb.SnapshotMetadata{Index: max(stateIndex, 1), Term: term}
	base.ConfState.Voters = []uint64{member}
	var entries []raftpb.Entry
	for i, entry := range g.entryCache.GetBatchAfter(base.Index, g.entryCache.GetSizeAfter(base.Index)) {
		entries = append(entries, raftpb.Entry{Term: term, Index: base.Index + 1 + uint64(i), Data: entry.Data})
	}
	for _, data := range addedEntries {
		lastIndex = max(lastIndex, base.Index) + 1
		data = appendProposalTimestamp(data, m.config.Clock.Now())
		entries = append(entries, raftpb.Entry{Term: term, Index: lastIndex, Data: data})
	}
	log := m.resetLog(&baseRecord{
		group: g.id, member: member, base: base, stateIndex: stateIndex,
		hardState: raftpb.HardState{Term: term, Commit: lastIndex},
	})
	assertNoError(log.Append(entries))
	m.writeEntries(log, entries)
	m.unstartedLogs[g.id], m.joinedGroups[g.id] = log, true
	return m.syncAndUnlock()
}

// EmptyGlobalReplica destroys this node's data of the fenced global group, which a snapshot then replaces.
func (m *Manager) EmptyGlobalReplica(fenceTime hlc.Timestamp) error {
	m.reconcileToken <- struct{}{}
	defer func() { <-m.reconcileToken }()
	g, err := m.lockFencedGlobalGroup(fenceTime)
	if err != nil {
		return err
	}
	placement := g.placement
	if err := m.destroyAndUnlock(g); err != nil {
		return err
	}
	return m.startGroup(placement)
}
