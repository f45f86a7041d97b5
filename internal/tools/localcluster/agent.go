package localcluster

import (
	"log/slog"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"regionsql/internal/base/eventloop"
	"regionsql/internal/hlc"
	"regionsql/internal/tools/localcluster/shaper"
	"regionsql/internal/transport/link"
)

// The hidden flags of `regionsql start` that make a node part of a simulated cluster. Without
// them a node has no Agent, and so no way to receive a fault.
const (
	DirectoryFlag = "sim-dir"
	NodeFlag      = "sim-node"
)

const reloadSignal = syscall.SIGUSR1

// Agent applies the simulator's faults inside one node process.
type Agent struct {
	// Network and FS replace the node-to-node network and the file system of the node.
	Network *shaper.Shaper
	FS      vfs.FS

	cluster    *Cluster
	id         int
	clock      *hlc.Clock
	diskFull   DiskFull
	storeStall StoreStall
	scheduler  *eventloop.Scheduler
}

// StartAgent applies the faults in force for node id of the cluster in directory, and follows
// their changes for the life of the process. Call it before clock is used.
func StartAgent(
	directory string, id int, clock *hlc.Clock, scheduler *eventloop.Scheduler, logger *slog.Logger,
) (*Agent, error) {
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, reloadSignal)
	a := &Agent{cluster: &Cluster{directory: directory}, id: id, clock: clock, scheduler: scheduler}
	a.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		a.storeStall.DelayOperation(operation)
		return a.diskFull.CheckOperation(operation)
	}))
	if err := a.applyState(); err != nil {
		return nil, err
	}
	go func() {
		for range signals {
			if err := a.applyState(); err != nil {
				logger.Error("cannot apply the simulator's state", "error", err)
			}
		}
	}()
	return a, nil
}

func (a *Agent) applyState() error {
	s, err := a.cluster.loadState()
	if err != nil {
		return err
	}
	node, err := s.findNode(a.id)
	if err != nil {
		return err
	}
	if a.Network != nil {
		a.Network.SetRoutes(s.buildRoutes(node))
	} else {
		a.Network = shaper.New(a.id, s.buildRoutes(node), s.Seed, a.scheduler)
	}
	a.clock.SetSkew(node.Skew)
	a.diskFull.Store(node.DiskFull)
	a.storeStall.Store(node.Degradation.IsStoreStalled)
	return writeJSON(a.cluster.getRunPath(a.id, "ack"), s.Generation)
}

func (s *state) buildRoutes(from *nodeState) shaper.Routes {
	routes := shaper.Routes{Nodes: make(map[string]int), Conditions: make([]link.Conditions, len(s.Nodes)+1)}
	routes.ResetCount, routes.BlackholeCount = from.ResetCount, from.BlackholeCount
	for _, to := range s.Nodes {
		routes.Nodes[to.Address] = to.ID
		conditions := link.Conditions{Blocked: from.Blocked[to.ID]}
		if from.Region != to.Region || from.Zone != to.Zone {
			conditions.Delay = s.Topology.GetRoundTrip(from.Region, to.Region) / 2
		}
		if from.Region != to.Region {
			conditions.Loss = s.PacketLossPercent / 100
		}
		routes.Conditions[to.ID] = from.Degradation.DegradeLink(conditions)
	}
	return routes
}

// DiskFull is set while a simulated disk has no space.
type DiskFull struct{ atomic.Bool }

// CheckOperation returns ENOSPC if operation needs space and there is none.
func (d *DiskFull) CheckOperation(operation errorfs.Op) error {
	switch operation.Kind {
	case errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt, errorfs.OpFilePreallocate:
		if d.Load() {
			return &os.PathError{Op: "write", Path: operation.Path, Err: syscall.ENOSPC}
		}
	}
	return nil
}
