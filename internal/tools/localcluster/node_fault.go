package localcluster

import (
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"regionsql/internal/transport/link"
)

const (
	maxNodeDelay = 10 * time.Second
	// stallPollInterval is how often a stalled sync checks whether it may continue.
	stallPollInterval = 20 * time.Millisecond
)

// Degradation describes a node that works, but badly. The zero value is a healthy node.
type Degradation struct {
	// Delay and LossPercent apply to all that the node sends to other nodes.
	Delay       time.Duration
	LossPercent float64
	// IsStoreStalled blocks the syncs of the store's tables. The write-ahead log keeps working.
	IsStoreStalled bool
}

// DegradeLink returns the conditions of a path from the node.
func (d Degradation) DegradeLink(conditions link.Conditions) link.Conditions {
	conditions.Delay += d.Delay
	conditions.Loss = max(conditions.Loss, d.LossPercent/100)
	conditions.Blocked = conditions.Blocked || conditions.Loss == 1
	return conditions
}

// UpdateDegradation changes the degradation of a node.
func (c *Cluster) UpdateDegradation(id int, update func(*Degradation)) error {
	return c.updateNode(id, func(s *state, node *nodeState) error {
		updated := node.Degradation
		update(&updated)
		if updated.Delay < 0 || updated.Delay > maxNodeDelay {
			return fmt.Errorf("delay %v is not between 0 and %v", updated.Delay, maxNodeDelay)
		}
		if err := checkLossPercent(updated.LossPercent); err != nil {
			return err
		}
		node.Degradation = updated
		return c.publishFaults(s)
	})
}

// BlackholeConnection makes the connection on which a node next sends to another node drop all its data,
// in both directions and without an error.
func (c *Cluster) BlackholeConnection(id int) error {
	return c.updateNode(id, func(s *state, node *nodeState) error {
		node.BlackholeCount++
		return c.publishFaults(s)
	})
}

// IsolateNode cuts a node off from every other node. Clients still reach it.
func (c *Cluster) IsolateNode(id int) error {
	return c.updateNode(id, func(s *state, node *nodeState) error {
		return c.blockPaths(s, func(from, to *nodeState) bool { return from == node || to == node })
	})
}

// PartitionNodes blocks what node source sends to node destination and, unless oneWay, the reverse.
func (c *Cluster) PartitionNodes(source, destination int, oneWay bool) error {
	return c.updateNode(source, func(s *state, _ *nodeState) error {
		if _, err := s.findNode(destination); err != nil {
			return err
		}
		if source == destination {
			return fmt.Errorf("cannot partition node %d from itself", source)
		}
		return c.blockPaths(s, func(from, to *nodeState) bool {
			isReverse := from.ID == destination && to.ID == source
			return from.ID == source && to.ID == destination || !oneWay && isReverse
		})
	})
}

// StoreStall is set while a simulated store is stalled.
type StoreStall struct{ atomic.Bool }

// DelayOperation blocks the sync of a table until the stall ends.
func (s *StoreStall) DelayOperation(operation errorfs.Op) {
	if operation.Kind != errorfs.OpFileSyncData || !strings.HasSuffix(operation.Path, ".sst") {
		return
	}
	for s.Load() {
		time.Sleep(stallPollInterval)
	}
}
