package server

import (
	"context"
	"errors"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/replication"
	"regionsql/internal/topology"
)

const (
	// DefaultDrainTimeout bounds the wait for open transactions during a drain.
	DefaultDrainTimeout = 15 * time.Second

	topologyRetryInterval = 100 * time.Millisecond
)

// joinAndServe takes the node from listening to serving, and then follows the topology.
func (n *instance) joinAndServe() error {
	if err := n.checkNotDuplicate(n.ctx, n.describeNode()); err != nil {
		return err
	}
	announced := make(chan struct{})
	n.startTask(func() error {
		err := n.announceUntilAdmitted()
		if err == nil && n.ctx.Err() == nil {
			close(announced)
		}
		return err
	})
	select {
	case <-n.joined:
	case <-n.ctx.Done():
		return nil
	}
	self := n.identity.Load()
	if err := n.verifySingleNodeHasLog(self); err != nil {
		return err
	}
	if err := n.verifyOrAllowRefill(self.registry.Get()); err != nil {
		return err
	}
	l, err := n.startLayers(self)
	if err != nil {
		return err
	}
	n.adoptOIDNumbering(l.sqlEngine)
	if n.SingleNode && self.isBootstrapPending {
		if err := l.sqlEngine.Bootstrap(n.ctx, n.RootPassword); err != nil {
			return err
		}
	}
	if err := n.applyTopology(self, l); err != nil {
		return err
	}
	n.running.Store(l)
	close(n.started)
	n.startTask(func() error {
		n.consumeStopRecord(l)
		return nil
	})
	n.startInfallibleTask(func(ctx context.Context) {
		var peers []clusterid.NodeID
		for _, peer := range listNearPeers(self.registry.Get(), self.node) {
			peers = append(peers, peer.ID)
		}
		l.sqlEngine.ReserveSequencesOf(ctx, peers)
	})
	n.startInfallibleTask(l.placement.Run)
	n.startInfallibleTask(l.health.Run)
	n.startInfallibleTask(func(ctx context.Context) { n.trackFullDisks(ctx, l) })
	n.startInfallibleTask(func(ctx context.Context) { n.maintainClockVerification(ctx, l) })
	n.startInfallibleTask(func(ctx context.Context) { n.limitReadReplicas(ctx, l) })
	n.Logger.Info("serving", "cluster", self.cluster, "node", self.node, "sql", n.SQLAddress, "http", n.HTTPAddress)
	return n.followTopology(self, l, announced)
}

func (n *instance) followTopology(self *identity, l *layers, announced <-chan struct{}) error {
	for {
		select {
		case <-self.registry.Changed():
			if err := n.applyTopology(self, l); err != nil {
				return err
			}
		case <-announced:
			// The node that admitted this one has sent the current topology.
			announced = nil
			if err := n.applyTopology(self, l); err != nil {
				return err
			}
			l.replication.ConfirmTopology()
		case <-n.ctx.Done():
			return nil
		}
		switch self.registry.Get().Nodes[self.node].State {
		case topology.Decommissioned:
			n.drainWithTimeout()
			return ErrDecommissioned
		case topology.Draining:
			// Until the cluster has recorded this start, the state refers to the previous run.
			if announced == nil && !n.isDraining.Swap(true) {
				n.startTask(func() error {
					n.drainWithTimeout()
					return nil
				})
			}
		}
	}
}

// applyTopology saves the topology before it starts replicas, so that a restart finds their groups.
func (n *instance) applyTopology(self *identity, l *layers) error {
	view := self.registry.Get()
	member := &membership{cluster: self.cluster, node: self.node, view: *view}
	if err := n.saveMembership(member); err != nil {
		return err
	}
	n.configureTransport(member)
	err := l.replication.SetTopology(view)
	if errors.Is(err, replication.ErrStopped) {
		return nil // The node is stopping already, cleanly or for a storage error.
	}
	return err
}

func (n *instance) drainWithTimeout() {
	ctx, cancel := context.WithTimeout(n.ctx, DefaultDrainTimeout)
	defer cancel()
	n.drain(ctx)
}
