package placement

import (
	"context"
	"slices"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/topology"
)

// decommissionFlushInterval lets a decommissioning witness delete its log soon after it has been replaced.
const decommissionFlushInterval = 5 * time.Second

// checkpointer makes the checkpoints of this node's standbys durable while a change of placement waits for that.
// Otherwise the store does so only about once a minute.
type checkpointer struct {
	*Controller
	standbyGroups []kv.GroupID
	flushedAt     time.Time
}

func (c *checkpointer) runRound(context.Context) (err error) {
	view, previous, hasNewStandby := c.Registry.Get(), c.standbyGroups, false
	c.standbyGroups = nil
	for _, group := range view.ListGroups() {
		if slices.Contains(group.Standbys, c.Host.Node) {
			c.standbyGroups = append(c.standbyGroups, group.ID)
			hasNewStandby = hasNewStandby || !slices.Contains(previous, group.ID)
		}
	}
	if hasNewStandby || len(c.standbyGroups) > 0 && time.Since(c.flushedAt) >= decommissionFlushInterval &&
		slices.ContainsFunc(view.ListNodes(), (*topology.Node).IsLeaving) {
		c.flushedAt = time.Now()
		_, err = c.Host.Engine.StartFlush()
	}
	return err
}
