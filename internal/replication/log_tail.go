package replication

import (
	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/replication/shipping"
)

// logTail holds the entries after the checkpoint of a read replica, as format version 4 saved them before there were
// witnesses. They may be the last copy of a group that was lost before the upgrade.
type logTail struct {
	// fenceTime distinguishes the logs of the global group, which a recovery replaces (S21).
	fenceTime hlc.Timestamp
	shipping.EntryBatch
}

func (t *logTail) Code(c *codec.Codec) {
	codec.Int(c, &t.fenceTime)
	codec.Uint(c, &t.PreviousIndex)
	codec.Slice(c, &t.Entries, codec.Bytes)
}

// loadLogTail deletes the stored tail if the checkpoint has passed it.
func (g *Group) loadLogTail() (tail logTail, _ error) {
	engine := g.manager.config.Engine
	data, err := engine.GetLogTail(g.id)
	if err != nil || data == nil {
		return tail, err
	}
	if err = codec.Decode(data, &tail); err == nil && tail.GetLastIndex() <= g.store.DurableIndex() {
		err = engine.SetLogTail(g.id, nil)
	}
	return tail, err
}

// appendLogTail extends the entry cache of a replica without a Raft log, if tail continues it.
func (g *Group) appendLogTail(tail logTail) {
	if !g.isGlobal() || tail.fenceTime == g.manager.topology.GetGlobalFence().Time {
		g.appendStoredEntries(&tail.EntryBatch)
	}
}
