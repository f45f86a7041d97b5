package localcluster

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regionsql/internal/base/invariant"
)

const (
	acknowledgementTimeout = 30 * time.Second
	maxSkew                = 365 * 24 * time.Hour
)

// Kill ends a node with SIGKILL.
func (c *Cluster) Kill(id int) error { return c.KillNodes([]int{id}) }

// KillNodes ends nodes with SIGKILL at the same time.
func (c *Cluster) KillNodes(ids []int) error {
	return c.updateState(func(s *state) (err error) {
		nodes := make([]*nodeState, len(ids))
		for i, id := range ids {
			if nodes[i], err = s.findNode(id); err != nil {
				return err
			}
		}
		return c.killProcesses(nodes...)
	})
}

// Shutdown ends a node with SIGTERM, or with SIGKILL if draining takes long.
func (c *Cluster) Shutdown(id int) error {
	return c.updateNode(id, func(_ *state, node *nodeState) error { return c.stopProcesses([]*nodeState{node}) })
}

// KillAll ends every node with SIGKILL at the same time.
func (c *Cluster) KillAll() error {
	return c.updateState(func(s *state) error { return c.killProcesses(s.Nodes...) })
}

// Restart starts a node, after killing it if it runs. It does not wait for SQL: the node may be
// unable to serve until others are restarted too.
func (c *Cluster) Restart(id int) error { return c.updateNode(id, c.restartProcess) }

func (c *Cluster) restartProcess(s *state, node *nodeState) error {
	if err := c.killProcesses(node); err != nil {
		return err
	}
	if err := c.startProcess(s, node); err != nil {
		return err
	}
	if err := c.waitForAcknowledgement(node, s.Generation); err != nil || c.isRunning(node) {
		return err
	}
	return c.describeExit(node)
}

// Upgrade ends a node with SIGTERM, and starts it with binary from then on. It does not wait for SQL.
func (c *Cluster) Upgrade(id int, binary string) error {
	binary, err := filepath.Abs(binary)
	if err != nil {
		return err
	}
	if _, err := exec.LookPath(binary); err != nil {
		return err
	}
	return c.updateNode(id, func(s *state, node *nodeState) error {
		if _, err := c.signalAndWait([]*nodeState{node}, upgradeStopTimeout, syscall.SIGTERM, syscall.SIGCONT); err != nil {
			return err
		}
		node.Binary = binary
		return c.restartProcess(s, node)
	})
}

// Wipe kills a node and empties its data directory.
func (c *Cluster) Wipe(id int) error {
	return c.updateNode(id, func(_ *state, node *nodeState) error {
		if err := c.killProcesses(node); err != nil {
			return err
		}
		return errors.Join(os.RemoveAll(c.GetDataDirectory(id)), os.Mkdir(c.GetDataDirectory(id), 0o700))
	})
}

// CheckRunning returns an error that quotes the log of a node if its process does not exist.
func (c *Cluster) CheckRunning(id int) error {
	if node := (&nodeState{ID: id}); !c.isRunning(node) {
		return c.describeExit(node)
	}
	return nil
}

// CheckNoPanic returns an error that quotes the log of a node if that has recovered from a panic.
func (c *Cluster) CheckNoPanic(id int) error {
	log, err := os.ReadFile(c.GetLogPath(id))
	for line := range bytes.Lines(log) {
		if bytes.Contains(line, []byte(invariant.LogSuffix+`"`)) {
			return fmt.Errorf("node %d has logged: %s", id, line)
		}
	}
	return err
}

// Pause suspends a node with SIGSTOP.
func (c *Cluster) Pause(id int) error { return c.setPaused(id, true, syscall.SIGSTOP) }

// Resume continues a paused node.
func (c *Cluster) Resume(id int) error { return c.setPaused(id, false, syscall.SIGCONT) }

func (c *Cluster) setPaused(id int, paused bool, signal syscall.Signal) error {
	return c.updateNode(id, func(s *state, node *nodeState) error {
		if !c.isRunning(node) {
			return fmt.Errorf("node %d is not running", id)
		}
		node.Paused = paused
		return errors.Join(c.signalNode(node, signal), c.waitForAcknowledgement(node, s.Generation))
	})
}

// SetSkew sets the offset of a node's clock from the machine's.
func (c *Cluster) SetSkew(id int, skew time.Duration) error {
	if skew.Abs() > maxSkew {
		return fmt.Errorf("clock offset %v exceeds the limit of %v", skew, maxSkew)
	}
	return c.updateNode(id, func(s *state, node *nodeState) error {
		node.Skew = skew
		return c.publishFaults(s)
	})
}

// SetDiskFull makes a node's writes to its data directory fail with ENOSPC, or succeed again.
func (c *Cluster) SetDiskFull(id int, full bool) error {
	return c.updateNode(id, func(s *state, node *nodeState) error {
		node.DiskFull = full
		return c.publishFaults(s)
	})
}

// GetDisk returns the file system and the path of a node's data directory.
func (c *Cluster) GetDisk(id int) (vfs.FS, string) { return vfs.Default, c.GetDataDirectory(id) }

// ResetConnections breaks each of a node's connections to other nodes when it next sends on it.
func (c *Cluster) ResetConnections(id int) error {
	return c.updateNode(id, func(s *state, node *nodeState) error {
		node.ResetCount++
		return c.publishFaults(s)
	})
}

// SetLoss sets the packet loss between regions.
func (c *Cluster) SetLoss(percent float64) error {
	if err := checkLossPercent(percent); err != nil {
		return err
	}
	return c.updateState(func(s *state) error {
		s.PacketLossPercent = percent
		return c.publishFaults(s)
	})
}

// Isolate cuts region off from every other region. Clients still reach its nodes.
func (c *Cluster) Isolate(region string) error {
	return c.updateState(func(s *state) error {
		if err := s.Topology.checkRegions(region); err != nil {
			return err
		}
		return c.blockPaths(s, func(from, to *nodeState) bool { return (from.Region == region) != (to.Region == region) })
	})
}

// Partition blocks what region source sends to region destination and, unless oneWay, the reverse.
func (c *Cluster) Partition(source, destination string, oneWay bool) error {
	return c.updateState(func(s *state) error {
		if err := s.Topology.checkRegions(source, destination); err != nil {
			return err
		}
		if source == destination {
			return fmt.Errorf("cannot partition region %q from itself", source)
		}
		return c.blockPaths(s, func(from, to *nodeState) bool {
			return from.Region == source && to.Region == destination || !oneWay && from.Region == destination && to.Region == source
		})
	})
}

// Block blocks what one node sends to another, for each pair of node ids that isBlocked selects.
func (c *Cluster) Block(isBlocked func(from, to int) bool) error {
	return c.updateState(func(s *state) error {
		return c.blockPaths(s, func(from, to *nodeState) bool { return isBlocked(from.ID, to.ID) })
	})
}

// Heal ends every partition.
func (c *Cluster) Heal() error {
	return c.updateState(func(s *state) error {
		for _, node := range s.Nodes {
			clear(node.Blocked)
		}
		return c.publishFaults(s)
	})
}

func (c *Cluster) blockPaths(s *state, isBlocked func(from, to *nodeState) bool) error {
	for _, from := range s.Nodes {
		for _, to := range s.Nodes {
			if from != to && isBlocked(from, to) {
				from.Blocked[to.ID] = true
			}
		}
	}
	return c.publishFaults(s)
}

// publishFaults saves s and waits until every running node has applied it. A paused node applies
// it on resuming, when it receives the pending signal.
func (c *Cluster) publishFaults(s *state) error {
	s.Generation++
	err := c.saveState(s)
	for _, node := range s.Nodes {
		err = errors.Join(err, c.signalNode(node, reloadSignal))
	}
	for _, node := range s.Nodes {
		if err == nil {
			err = c.waitForAcknowledgement(node, s.Generation)
		}
	}
	return err
}

func (c *Cluster) waitForAcknowledgement(node *nodeState, generation int) error {
	if node.Paused || waitUntil(acknowledgementTimeout, func() bool {
		text, _ := os.ReadFile(c.getRunPath(node.ID, "ack")) // Absent until the node has started.
		return strings.TrimSpace(string(text)) == strconv.Itoa(generation) || !c.isRunning(node) || isSuspended(node.PID)
	}) {
		return nil
	}
	return fmt.Errorf("node %d did not apply the change within %v", node.ID, acknowledgementTimeout)
}
