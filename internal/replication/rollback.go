package replication

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/topology"
)

// This file detects a node that restarts from an older copy of its disk (S12). Every envelope carries
// the sender's last durable log frame, and the frame that its process found at start. A peer that
// remembers a later frame from an earlier process drops the envelope and tells the sender, which
// discards all its Raft state. The node's observers save its progress: the other members of its groups, and a
// few further nodes. A recovered member takes no part in Raft until they have checked it (verification.go).

const (
	diskCheckInterval = 2 * heartbeatInterval
	// A peer's progress is saved with the next log frame, and at least this often.
	progressSaveInterval = time.Second
	// Besides the members of its groups, a node has observers in its own region, and one in each of some others.
	localObserverCount   = 4
	remoteObserverCount  = 2
	maxPreviousDiskCount = 16
)

// diskIdentity identifies the history of this node's write-ahead log.
type diskIdentity struct {
	disk          uint32 // drawn when the log is created or abandoned
	process       uint32 // drawn at each start
	startSequence uint64
	isNewDisk     bool // disk was drawn by this process
	// joinedGroups holds every group in which this node has had a member. It never becomes an initial
	// voter of one of them again.
	joinedGroups map[clusterid.GroupID]bool
	// verifiedProcess equals process once the log is known to be current, and is zero until then.
	verifiedProcess uint64
	// unverifiedStarts lists the earlier processes since the log was last known to be current, oldest first.
	unverifiedStarts []processStart
	// recentStarts lists the latest earlier processes of the log, verified or not, oldest first.
	recentStarts []processStart
	// replayedEnd is the end of the log that this process found.
	replayedEnd StopRecord
	stopRecord  stopRecordState
	// awaitsStartRecord is set until the global group has stored the start of this process.
	awaitsStartRecord bool
	observerNodes     []clusterid.NodeID
	// observedPeers lists the peers whose progress this node saves.
	observedPeers []*peer
}

// diskProgress is how far a node's durable state had advanced when it sent an envelope.
type diskProgress struct {
	disk, process uint32
	sequence      uint64
}

func (p *diskProgress) Code(c *codec.Codec) {
	codec.Uint(c, &p.disk)
	codec.Uint(c, &p.process)
	codec.Uint(c, &p.sequence)
}

// observation is what this node remembers of a peer's disk, and the peer's check result on this node's.
type observation struct {
	progress, savedProgress diskProgress
	previousDisks           []diskProgress // least recently used first
	admittedAt              time.Duration  // of the first envelope of progress.process
	isObserved              bool
	hasAcceptedDisk         bool
	// The last periodic check result accepted the peer's process acceptedProcess, in an envelope with sentProgress.
	resultSentAt    time.Duration
	acceptedProcess uint32
	sentProgress    diskProgress
	// confirmations holds the last confirmed process of each disk, oldest first. This node's log frame
	// confirmationSequence has them.
	confirmations        []diskProgress
	confirmationSequence uint64
}

// drawIdentity returns a random number other than zero.
func drawIdentity() uint32 { return 1 + rand.Uint32N(math.MaxUint32-1) }

func (m *Manager) getDiskProgress() diskProgress {
	return diskProgress{m.disk, m.process, m.writer.durableSequence}
}

// admitEnvelope records the sender's progress, unless its disk has lost frames.
func (m *Manager) admitEnvelope(from *peer, incoming *envelope) bool {
	sender, known := incoming.sender, from.progress
	if sender.disk == known.disk && sender.process == known.process {
		from.progress.sequence = max(known.sequence, sender.sequence)
		return true
	}
	isSenderDisk := func(previous diskProgress) bool { return previous.disk == sender.disk }
	if index := slices.IndexFunc(from.previousDisks, isSenderDisk); index >= 0 {
		known = from.previousDisks[index]
	}
	// A delayed envelope of a dead process also gets this check result, which its successor ignores.
	isRolledBack := sender.disk == known.disk && sender.process != known.process &&
		incoming.getInheritedSequence(known.process) < known.sequence
	m.send(from.id, controlStream, 0, &diskCheckResult{process: sender.process, isRolledBack: isRolledBack}, 0)
	if isRolledBack {
		return false
	}
	if sender.disk != from.progress.disk && from.progress.disk != 0 {
		disks := append(slices.DeleteFunc(from.previousDisks, isSenderDisk), from.progress)
		from.previousDisks = disks[max(0, len(disks)-maxPreviousDiskCount):]
	}
	if sender.disk == known.disk {
		sender.sequence = max(sender.sequence, known.sequence)
	}
	from.progress, from.admittedAt, from.receivedMirrorSequence = sender, m.now, 0
	if from.getConfirmedProcess() == 0 {
		m.confirmProcess(from) // The sender's members may have been verified before this node joined their groups.
	}
	return true
}

// listObserverNodes returns the successors of self in its region, and the nodes of its rank in the next regions.
func listObserverNodes(view *topology.Topology, self clusterid.NodeID) (observers []clusterid.NodeID) {
	if view.Nodes[self] == nil {
		return nil
	}
	region := view.Nodes[self].Region
	local := view.ListRegionNodes(region)
	rank := max(0, slices.Index(local, view.Nodes[self]))
	for offset := 1; offset <= min(localObserverCount, len(local)-1); offset++ {
		observers = append(observers, local[(rank+offset)%len(local)].ID)
	}
	regions := view.ListRegions()
	for range min(remoteObserverCount, len(regions)-1) {
		region = regions[(slices.Index(regions, region)+1)%len(regions)]
		if remote := view.ListRegionNodes(region); len(remote) > 0 {
			observers = append(observers, remote[rank%len(remote)].ID)
		}
	}
	return observers
}

// exchangeDiskChecks keeps this node's observers informed of its progress.
func (m *Manager) exchangeDiskChecks(t tick) {
	for _, g := range m.groups {
		if g.member == nil || g.member.isVerified && !t.crosses(diskCheckInterval) {
			continue
		}
		configuration := g.member.log.getConfiguration()
		for _, members := range [...][]uint64{configuration.Voters, configuration.Learners} {
			for _, member := range members {
				m.sendAcceptance(m.getPeer(getNode(member)))
			}
		}
	}
	if t.crosses(diskCheckInterval) {
		for _, node := range m.observerNodes {
			m.sendAcceptance(m.getPeer(node))
		}
		m.maybeProveDisk()
		m.maybeBoundWitnessSuspicion()
	}
	if t.crosses(progressSaveInterval) {
		m.addProgressRecords()
	}
}

// sendAcceptance repeats a message that has no new content only once per progressSaveInterval, in case it was lost.
func (m *Manager) sendAcceptance(to *peer) {
	isRepetition := to.hasAcceptedDisk && to.sentProgress == m.getDiskProgress() && to.acceptedProcess == to.progress.process
	if to.resultSentAt == m.now || to.id == m.config.Node || isRepetition && m.now < to.resultSentAt+progressSaveInterval {
		return
	}
	to.resultSentAt, to.acceptedProcess, to.sentProgress = m.now, to.progress.process, m.getDiskProgress()
	m.send(to.id, controlStream, 0, &diskCheckResult{
		process: to.progress.process, needsReply: !to.hasAcceptedDisk, needsObserver: true,
	}, 0)
}

func (m *Manager) handleDiskCheckResult(from *peer, incoming *diskCheckResult) {
	if incoming.needsObserver && !from.isObserved {
		from.isObserved, m.observedPeers = true, append(m.observedPeers, from)
	}
	if incoming.needsReply {
		m.send(from.id, controlStream, 0, &diskCheckResult{process: from.progress.process}, 0)
	}
	if incoming.process != m.process {
		return
	}
	from.hasAcceptedDisk = !incoming.isRolledBack
	if incoming.isRolledBack {
		m.abandonDisk("a peer remembers log frames that are missing", from.id)
	} else if incoming.isProofRefuted && m.verifiedProcess != 0 {
		m.revokeProof()
	}
}

// abandonDisk discards the Raft state of every group, since it may lack votes and entries that this
// node has acknowledged. The state machines hold only committed entries, so they stay.
func (m *Manager) abandonDisk(reason string, observer clusterid.NodeID) {
	m.config.Logger.Error("the disk is an older copy; this node rejoins its groups under new identities",
		"reason", reason, "observer", observer)
	for _, g := range m.groups {
		if g.member != nil {
			g.discardMember(reason)
			g.mustRejoin = true
		}
	}
	for group := range m.unstartedLogs {
		m.writer.addRecord(&discardRecord{group})
	}
	clear(m.unstartedLogs)
	m.recentStarts = append(m.recentStarts, processStart{m.process, m.startSequence}) // The start record may name it.
	m.drawDiskIdentity()
	m.addDiskRecord()
}

func (m *Manager) drawDiskIdentity() {
	m.disk, m.process, m.isNewDisk = drawIdentity(), drawIdentity(), true
	m.verifiedProcess, m.unverifiedStarts = uint64(m.process), nil
	m.config.WitnessMarker.revokeProof()
}

func (m *Manager) addDiskRecord() {
	m.writer.addRecord(&diskRecord{m.config.Node, m.disk, m.verifiedProcess, slices.Sorted(maps.Keys(m.joinedGroups))})
	m.addIncarnationHistoryRecord()
}

// addProgressRecords saves the observed peers' progress that has changed.
func (m *Manager) addProgressRecords() {
	for _, p := range m.observedPeers {
		if p.progress != p.savedProgress {
			m.addProgressRecord(p)
		}
	}
}

func (m *Manager) addProgressRecord(p *peer) {
	p.savedProgress = p.progress
	m.writer.addRecord(&progressRecord{p.id, p.progress, p.previousDisks})
}
