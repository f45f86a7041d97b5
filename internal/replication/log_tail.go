package replication

import (
	"math"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/replication/shipping"
)

// tailSaveInterval bounds the entries that a crash takes from a replica with FlushDeferrer.ReportsDurablePosition.
const tailSaveInterval = 5 * time.Second

// logTail is the entries after the checkpoint of a read replica. They may be the last copy (S20), and no flush stores
// their rows while the global log has stopped, or a FlushDeferrer defers it.
type logTail struct {
	// fenceTime is the result of getTailFenceTime.
	fenceTime     hlc.Timestamp
	previousIndex uint64
	entries       [][]byte
}

func (t *logTail) Code(c *codec.Codec) {
	codec.Int(c, &t.fenceTime)
	codec.Uint(c, &t.previousIndex)
	codec.Slice(c, &t.entries, codec.Bytes)
}

// getTailFenceTime distinguishes the logs of the global group, which a recovery replaces (S21).
func (g *Group) getTailFenceTime() hlc.Timestamp {
	if !g.isGlobal() {
		return 0
	}
	return g.manager.topology.GetGlobalFence().Time
}

// isReadReplica reports whether only a tail can keep the entries after the checkpoint.
func (g *Group) isReadReplica() bool { return g.member == nil }

func (g *Group) needsPeriodicTail() bool {
	deferrer, canDefer := g.machine.(FlushDeferrer)
	return g.member == nil && canDefer && deferrer.ReportsDurablePosition()
}

// GetDurablePosition returns the index of the last entry that a crash would keep, and a timestamp that is closed there.
func (g *Group) GetDurablePosition() (index uint64, closed hlc.Timestamp) {
	if position := g.durablePosition.Load(); position != nil {
		return position.Index, position.Timestamp
	}
	return 0, 0
}

func (g *Group) publishDurablePosition() {
	position := shipping.ClosedTimestamp{Index: max(g.durableIndex, g.durableTail.Index), Timestamp: g.durableTail.Timestamp}
	if g.member != nil {
		position.Index = math.MaxUint64 // It applies only what its Raft log has.
	}
	if g.closed.Index <= position.Index {
		g.durableTail.Timestamp, position.Timestamp = g.closed.Timestamp, g.closed.Timestamp
	}
	g.durablePosition.Store(&position)
}

// periodicTailSaver saves the tails of Group.needsPeriodicTail, and waits for the disk only in a write stall.
type periodicTailSaver struct {
	// flushed is the result of storage.Engine.StartFlush, or nil if no save is in progress.
	flushed <-chan struct{}
}

func (s *periodicTailSaver) handleTick(m *Manager, current tick) error {
	select {
	case <-s.flushed:
		s.flushed = nil
		m.markTailsDurable()
	default:
	}
	m.lock()
	for _, g := range m.groups {
		g.publishDurablePosition()
	}
	m.mu.Unlock()
	if s.flushed != nil || !current.crosses(tailSaveInterval) {
		return nil
	}
	writtenCount, err := m.writeLogTails((*Group).needsPeriodicTail)
	if err == nil && writtenCount > 0 {
		s.flushed, err = m.config.Engine.StartFlush()
	}
	return err
}

// markTailsDurable requires a complete flush of the engine that began after the last write of a tail.
func (m *Manager) markTailsDurable() {
	m.lock()
	defer m.mu.Unlock()
	for _, g := range m.groups {
		g.durableTail = shipping.ClosedTimestamp{Index: g.writtenTail.Index, Timestamp: max(g.writtenTail.Timestamp, g.durableTail.Timestamp)}
	}
}

// saveLogTails saves those of the groups that isSelected accepts, and waits for the disk.
func (m *Manager) saveLogTails(isSelected func(*Group) bool) error {
	writtenCount, err := m.writeLogTails(isSelected)
	if err != nil || writtenCount == 0 {
		return err
	}
	if err := m.config.Engine.Flush(); err != nil {
		return err
	}
	m.markTailsDurable()
	return nil
}

// writeLogTails does not flush the engine. It also deletes the tails that durable checkpoints have passed.
func (m *Manager) writeLogTails(isSelected func(*Group) bool) (writtenCount int, _ error) {
	var unsaved, obsolete []*Group
	m.lock()
	for _, g := range m.groups {
		hasOtherLog := m.unstartedLogs[g.id] != nil || g.isGlobal() && g.isFenced
		if !hasOtherLog && g.feed.GetLastIndex() > max(g.durableIndex, g.durableTail.Index) && isSelected(g) {
			unsaved = append(unsaved, g)
		} else if g.savedTailIndex != 0 && g.savedTailIndex <= g.durableIndex {
			obsolete, g.savedTailIndex = append(obsolete, g), 0
		}
	}
	m.mu.Unlock()
	for _, g := range obsolete {
		if err := m.config.Engine.SetLogTail(g.id, nil); err != nil {
			return 0, err
		}
	}
	for _, g := range unsaved {
		if err := g.saveLogTail(); err != nil {
			return 0, err
		}
	}
	return len(unsaved), nil
}

func (g *Group) saveLogTail() error {
	state, err := g.store.LoadState()
	if err != nil {
		return err
	}
	m := g.manager
	m.lock()
	g.savedTailIndex = g.feed.GetLastIndex()
	g.writtenTail = shipping.ClosedTimestamp{Index: g.savedTailIndex, Timestamp: g.closed.Timestamp}
	tail := logTail{fenceTime: g.getTailFenceTime()}
	tail.previousIndex = min(max(state.Index, g.feed.GetBase()), g.savedTailIndex)
	if !g.isGlobal() || !g.isFenced { // A fence may have arrived meanwhile.
		for _, entry := range g.feed.GetBatchAfter(tail.previousIndex, maxUnflushedSize) {
			tail.entries = append(tail.entries, entry.Data)
		}
	}
	m.mu.Unlock()
	return m.config.Engine.SetLogTail(g.id, codec.Append(nil, &tail))
}

func (g *Group) loadLogTail() (tail logTail, err error) {
	data, err := g.manager.config.Engine.GetLogTail(g.id)
	if err == nil && data != nil {
		err = codec.Decode(data, &tail)
	}
	return tail, err
}

// appendLogTail extends the feed of a replica without a Raft log, if tail continues it.
func (g *Group) appendLogTail(tail logTail) {
	if tail.fenceTime != g.getTailFenceTime() {
		return
	}
	g.appendStoredEntries(&shipping.Shipment{PreviousIndex: tail.previousIndex, Entries: tail.entries})
	g.savedTailIndex = min(tail.previousIndex+uint64(len(tail.entries)), g.feed.GetLastIndex())
	g.writtenTail.Index, g.durableTail.Index = g.savedTailIndex, g.savedTailIndex
}
