package placement

import (
	"context"
	"slices"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv/protocol"
)

// eagerCheckpointDuration exceeds the time from applying an entry to storing a checkpoint that covers it.
const eagerCheckpointDuration = 4 * protocol.FlushDelay

// checkpointer makes the checkpoints of this node's standbys durable at once after a change of their group's witnesses
// or standbys. The old ones keep their data until then, and the store does so by itself only about once a minute.
type checkpointer struct {
	*Controller
	changes map[clusterid.GroupID]exportChange
	// flushed, unless nil, is closed once the last flush that runRound started has ended.
	flushed <-chan struct{}
}

// exportChange holds the standbys and witnesses of a group, and when this node first saw them.
type exportChange struct {
	nodes []clusterid.NodeID
	time  time.Time
}

func (c *checkpointer) runRound(context.Context) (err error) {
	previous, needsFlush := c.changes, false
	c.changes = map[clusterid.GroupID]exportChange{}
	for _, group := range c.Registry.Get().ListGroups() {
		if !slices.Contains(group.Standbys, c.Host.Node) {
			continue
		}
		change := previous[group.ID]
		if nodes := slices.Concat(group.Standbys, group.Witnesses); !slices.Equal(nodes, change.nodes) {
			change = exportChange{nodes, time.Now()}
		}
		c.changes[group.ID] = change
		if time.Since(change.time) < eagerCheckpointDuration {
			store := c.Host.Engine.Group(group.ID)
			stored, err := store.LoadState()
			if err != nil {
				return err
			}
			needsFlush = needsFlush || stored.Index > store.DurableIndex()
		}
	}
	// Each flush queues a memtable, so flushes that outpace the disk would stall all writes to the store.
	if needsFlush && !c.isFlushing() {
		c.flushed, err = c.Host.Engine.StartFlush()
	}
	return err
}

func (c *checkpointer) isFlushing() bool {
	select {
	case <-c.flushed:
		return false
	default:
		return c.flushed != nil
	}
}
