package replication

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/eventloop"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/storage/wal"
)

// logReplay accumulates the records of the write-ahead log. After a truncation, a group's entries can
// precede its first base record.
type logReplay struct {
	disk          diskRecord
	ceiling       hlc.Timestamp
	starts        []processStart
	recentStarts  []processStart
	joinedGroups  map[clusterid.GroupID]bool
	groups        map[clusterid.GroupID]*replayedGroup
	observations  map[clusterid.NodeID]*progressRecord
	confirmations map[clusterid.NodeID][]diskProgress
}

type replayedGroup struct {
	state   baseRecord
	entries []raftpb.Entry // consecutive
	ledTerm uint64
}

func newLogReplay() *logReplay {
	return &logReplay{
		joinedGroups: map[clusterid.GroupID]bool{}, groups: map[clusterid.GroupID]*replayedGroup{},
		observations: map[clusterid.NodeID]*progressRecord{}, confirmations: map[clusterid.NodeID][]diskProgress{},
	}
}

// replayLog opens the write-ahead log. A corrupt log is set aside, and the node continues as one
// with an empty log (S12).
func (m *Manager) replayLog() error {
	err := m.openLog()
	if !errors.Is(err, wal.ErrCorrupt) {
		return err
	}
	if refusal := m.config.CheckRecoverable(); refusal != nil {
		return errors.Join(err, refusal)
	}
	const message = "the write-ahead log is corrupt; this node rejoins its groups under new identities"
	if err := m.setAside(m.config.Directory, message, err); err != nil {
		return err
	}
	return m.openLog()
}

// setAside logs message, and renames a directory that has failed to open with cause.
func (m *Manager) setAside(directory, message string, cause error) error {
	destination := fmt.Sprintf("%s.corrupt-%d", directory, m.config.Clock.Physical())
	m.config.Logger.Error(message, "error", cause, "moved_to", destination)
	return m.config.FS.Rename(directory, destination)
}

func (m *Manager) openLog() error {
	r := newLogReplay()
	log, err := wal.Open(wal.Options{
		Scheduler: m.config.Scheduler, FS: m.config.FS, Directory: m.config.Directory,
		SegmentSize: m.config.SegmentSize,
	}, r.replayFrame)
	if err != nil {
		return err
	}
	if err := m.adoptLogReplay(r, log); err != nil {
		return errors.Join(err, log.Close())
	}
	return nil
}

func (m *Manager) adoptLogReplay(r *logReplay, log *wal.Log) (err error) {
	if r.disk.node != 0 && r.disk.node != m.config.Node {
		return fmt.Errorf("the log belongs to node %d, not to node %d", r.disk.node, m.config.Node)
	}
	if m.unstartedLogs, err = r.buildLogs(); err != nil {
		return err
	}
	m.diskIdentity = diskIdentity{
		disk: r.disk.disk, process: drawIdentity(),
		startSequence: log.GetLastSequence(), joinedGroups: r.joinedGroups, recentStarts: r.recentStarts,
	}
	if r.disk.verifiedProcess == 0 {
		m.unverifiedStarts = r.starts
	}
	m.replayedEnd = StopRecord{r.disk.verifiedProcess, m.startSequence}
	markedEnd, mayHaveStopRecord := m.config.LogMarker.load()
	isCurrent := markedEnd.isReachedBy(m.replayedEnd)
	if m.disk == 0 {
		m.drawDiskIdentity()
	} else if isCurrent {
		m.verifiedProcess = uint64(m.process)
	}
	m.awaitsStartRecord = m.config.UsesStopRecords
	if m.config.UsesStopRecords && (mayHaveStopRecord || !isCurrent) {
		m.stopRecord = stopRecordPending
	}
	m.peers = map[clusterid.NodeID]*peer{}
	for node, saved := range r.observations {
		m.getPeer(node).observation = observation{
			progress: saved.progress, savedProgress: saved.progress, previousDisks: saved.previousDisks,
			confirmations: r.confirmations[node],
		}
	}
	m.writer = logWriter{log: log, wake: eventloop.NewSignal()}
	m.addDiskRecord()
	r.raiseCeilingToGlobalLog()
	m.ceilings = timestampCeilings{recovered: r.ceiling, pending: r.ceiling}
	m.maybeRaiseCeiling()
	if err := log.Append(m.writer.pending); err != nil {
		return err
	}
	m.writer.pending, m.writer.durableSequence, m.writer.pendingSequence = nil, log.GetLastSequence(),
		log.GetLastSequence()+1
	m.updateMarker()
	m.ceilings.durable = m.ceilings.pending
	if r.ceiling != 0 {
		m.config.Clock.SetFloor(r.ceiling)
	}
	return nil
}

// ReadLastGlobalTerm returns the term of the last global entry of the log in directory, or zero if it is unreadable.
func ReadLastGlobalTerm(fileSystem vfs.FS, directory string) uint64 {
	r := newLogReplay()
	if _, err := wal.Read(wal.Options{FS: fileSystem, Directory: directory}, r.replayFrame); err != nil {
		return 0
	}
	if logs, _ := r.buildLogs(); logs[clusterid.GlobalGroup] != nil {
		return logs[clusterid.GlobalGroup].getEnd().term
	}
	return 0
}

func (r *logReplay) raiseCeilingToGlobalLog() {
	if global := r.groups[clusterid.GlobalGroup]; global != nil {
		for _, entry := range global.entries {
			if entry.Type == raftpb.EntryNormal {
				r.ceiling = max(r.ceiling, inferCeiling(entry.Data))
			}
		}
	}
}

func (r *logReplay) replayFrame(_ wal.Position, frame []byte) (err error) {
	for len(frame) > 0 {
		kind := frame[0]
		if int(kind) >= len(recordConstructors) {
			return fmt.Errorf("%w: unknown record kind %d", wal.ErrCorrupt, kind)
		}
		decoded := recordConstructors[kind]()
		if frame, err = codec.DecodePrefix(frame[1:], decoded); err != nil {
			return fmt.Errorf("%w: record of kind %d: %w", wal.ErrCorrupt, kind, err)
		}
		r.replayRecord(decoded)
	}
	return nil
}

func (r *logReplay) replayRecord(decoded record) {
	switch decoded := decoded.(type) {
	case *entriesRecord:
		g := r.getGroup(decoded.group)
		g.state.hardState = decoded.hardState
		g.appendEntries(decoded.entries)
	case *baseRecord:
		g := r.getGroup(decoded.group)
		g.state = *decoded
		if decoded.dropsEntries {
			g.entries, g.ledTerm = nil, 0
		}
		r.joinedGroups[decoded.group] = true
	case *leaderCommitRecord:
		g := r.getGroup(decoded.group)
		g.ledTerm, g.state.hardState.Commit = decoded.term, decoded.commitIndex
	case *discardRecord:
		delete(r.groups, decoded.group)
	case *diskRecord:
		r.disk = *decoded
		for _, group := range decoded.joinedGroups {
			r.joinedGroups[group] = true
		}
	case *progressRecord:
		r.observations[decoded.node] = decoded
	case *confirmationRecord:
		r.confirmations[decoded.node] = decoded.confirmations
	case *ceilingRecord:
		r.ceiling = decoded.ceiling
	case *incarnationHistoryRecord:
		r.replayIncarnationHistory(decoded.starts)
	}
}

func (r *logReplay) getGroup(id clusterid.GroupID) *replayedGroup {
	if r.groups[id] == nil {
		r.groups[id] = new(replayedGroup)
	}
	return r.groups[id]
}

func (g *replayedGroup) appendEntries(entries []raftpb.Entry) {
	if len(entries) == 0 {
		return
	}
	keptCount := uint64(0)
	if len(g.entries) > 0 && entries[0].Index-g.entries[0].Index <= uint64(len(g.entries)) {
		keptCount = entries[0].Index - g.entries[0].Index
	}
	g.entries = append(g.entries[:keptCount], entries...)
}

func (r *logReplay) buildLogs() (map[clusterid.GroupID]*raftLog, error) {
	logs := map[clusterid.GroupID]*raftLog{}
	for id, g := range r.groups {
		base := g.state.base.Index
		if r.disk.disk == 0 || g.state.member == 0 || len(g.entries) > 0 && g.entries[0].Index > base+1 {
			return nil, fmt.Errorf("%w: the start of the log of group %d is missing", wal.ErrCorrupt, id)
		}
		log := newRaftLog(&g.state)
		log.ledTerm, log.savedCommitIndex = g.ledTerm, log.hardState.Commit
		assertNoError(log.Append(g.entries))
		if commit := log.hardState.Commit; commit < base || commit > log.getLastIndex() {
			return nil, fmt.Errorf("%w: commit index %d of group %d is outside [%d, %d]",
				wal.ErrCorrupt, commit, id, base, log.getLastIndex())
		}
		logs[id] = log
	}
	return logs, nil
}
