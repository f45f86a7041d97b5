package replication

import (
	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
)

// logTail is the entries after the checkpoint of a read replica whose group has stopped. They may be the last copy
// (S20), and no flush stores their rows while the global log has stopped too, or a FlushDeferrer defers it.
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

func (g *Group) isFlushDeferred() bool {
	deferrer, canDefer := g.machine.(FlushDeferrer)
	return g.member == nil && canDefer && deferrer.IsFlushDeferred()
}

// isReadReplica reports whether only a tail can keep the entries after the checkpoint.
func (g *Group) isReadReplica() bool { return g.member == nil }

// saveLogTails saves those of the groups that isSelected accepts, and of each that may be the last copy. It also deletes
// the tails that durable checkpoints have passed.
func (m *Manager) saveLogTails(isSelected func(*Group) bool) error {
	var unsaved, obsolete []*Group
	m.lock()
	for _, g := range m.groups {
		hasOtherLog := m.unstartedLogs[g.id] != nil || g.isGlobal() && g.isFenced
		needsTail := g.mayBeLastCopy() || isSelected(g)
		if needsTail && !hasOtherLog && g.feed.getLastIndex() > max(g.durableIndex, g.savedTailIndex) {
			unsaved = append(unsaved, g)
		} else if g.savedTailIndex != 0 && g.savedTailIndex <= g.durableIndex {
			obsolete, g.savedTailIndex = append(obsolete, g), 0
		}
	}
	m.mu.Unlock()
	for _, g := range obsolete {
		if err := m.config.Engine.SetLogTail(g.id, nil); err != nil {
			return err
		}
	}
	for _, g := range unsaved {
		if err := g.saveLogTail(); err != nil {
			return err
		}
	}
	if len(unsaved) == 0 {
		return nil
	}
	return m.config.Engine.Flush()
}

func (g *Group) saveLogTail() error {
	state, err := g.store.LoadState()
	if err != nil {
		return err
	}
	m := g.manager
	m.lock()
	g.savedTailIndex = g.feed.getLastIndex()
	tail := logTail{fenceTime: g.getTailFenceTime()}
	tail.previousIndex = min(max(state.Index, g.feed.base), g.savedTailIndex)
	if !g.isGlobal() || !g.isFenced { // A fence may have arrived meanwhile.
		for _, entry := range g.feed.getBatchAfter(tail.previousIndex, maxUnflushedSize) {
			tail.entries = append(tail.entries, entry.data)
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
	for i, data := range tail.entries {
		if tail.previousIndex+uint64(i) == g.feed.getLastIndex() {
			if clock := g.manager.config.Clock; g.isGlobal() && inferCeiling(data) > clock.Physical() {
				clock.SetFloor(inferCeiling(data))
			}
			g.appendCommitted(data)
		}
	}
	g.savedTailIndex = min(tail.previousIndex+uint64(len(tail.entries)), g.feed.getLastIndex())
}
