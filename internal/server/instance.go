package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/placement"
	"regionsql/internal/topology"
	"regionsql/internal/transport"
)

const readinessReadTimeout = time.Second

var errNotRunning = errors.New(
	"the node is waiting for regionsql init, for its cluster, or for peers to confirm its clock")

// instance is one run of a node, from listening to closing.
type instance struct {
	*Config
	ctx context.Context
	// stop ends the instance for a reason. It does not block.
	stop        context.CancelCauseFunc
	startTime   hlc.Timestamp
	run         uint64 // identifies the instance in the global group
	sqlListener net.Listener
	transport   *transport.Transport
	httpServer  *http.Server
	metrics     *prometheus.Registry

	// identity is set before joined is closed; running before started is.
	identity   atomic.Pointer[identity]
	joined     chan struct{}
	running    atomic.Pointer[layers]
	started    chan struct{}
	isDraining atomic.Bool

	// mutex orders the start of tasks before tasks.Wait, and competing memberships.
	mutex sync.Mutex
	tasks sync.WaitGroup
	// closers belong to the task that starts the layers, and run in reverse order after all tasks.
	closers []func() error

	diskReservations diskReservations
	upgradeOrigin    upgradeOrigin
}

type identity struct {
	cluster  string
	node     clusterid.NodeID
	registry *placement.Registry
	// isBootstrapPending is that of the membership that the instance started with.
	isBootstrapPending bool
}

type listeners struct{ peer, sql, http net.Listener }

func (c *Config) listen() (opened listeners, err error) {
	if opened.peer, err = c.Network.Listen(c.ListenAddress); err != nil {
		return opened, fmt.Errorf("listen for other nodes: %w", err)
	}
	if opened.sql, err = c.ClientNetwork.Listen(c.SQLAddress); err != nil {
		return opened, errors.Join(fmt.Errorf("listen for SQL clients: %w", err), opened.peer.Close())
	}
	if opened.http, err = c.ClientNetwork.Listen(c.HTTPAddress); err != nil {
		return opened, errors.Join(fmt.Errorf("listen for HTTP clients: %w", err),
			opened.peer.Close(), opened.sql.Close())
	}
	return opened, nil
}

// replacePort returns the valid address with the port of listener.
func replacePort(address string, listener net.Listener) string {
	host, _, _ := net.SplitHostPort(address)
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	return net.JoinHostPort(host, port)
}

// getTLSConfigs returns nil for an insecure node.
func (c *Config) getTLSConfigs() (forPeers, forClients *tls.Config) {
	if c.Certificates == nil {
		return nil, nil
	}
	return c.Certificates.PeerConfig(), c.Certificates.ServerConfig()
}

func startInstance(ctx context.Context, config *Config, opened listeners) *instance {
	n := &instance{Config: config, sqlListener: opened.sql, metrics: newMetricsRegistry()}
	n.joined, n.started = make(chan struct{}), make(chan struct{})
	n.ctx, n.stop = context.WithCancelCause(ctx)
	n.startTime, n.run = n.Clock.Physical(), rand.Uint64()
	peerTLS, _ := n.getTLSConfigs()
	n.transport = transport.New(transport.Config{
		Clock: n.Clock, Network: n.Network, TLS: peerTLS, Resolve: n.resolveNode, Logger: n.Logger,
		GetRegion: n.getMemberRegion, MeasureBusyTime: n.Placement.MeasureBusyTime, Scheduler: n.Scheduler,
		Versions: n.ClusterVersions, DetectsSuspensions: n.DetectsSuspensions,
	})
	n.serveHTTP(opened.http)
	if err := n.restoreIdentity(); err != nil {
		n.stop(errors.Join(err, opened.peer.Close()))
		return n
	}
	n.registerHandlers()
	n.transport.Serve(opened.peer)
	n.startTask(n.joinAndServe)
	n.startTask(n.serveClients)
	return n
}

func (n *instance) findNode(id clusterid.NodeID) *topology.Node {
	if self := n.identity.Load(); self != nil {
		return self.registry.Get().Nodes[id]
	}
	return nil
}

func (n *instance) resolveNode(id clusterid.NodeID) string {
	if node := n.findNode(id); node != nil {
		return node.Address
	}
	return ""
}

func (n *instance) getMemberRegion(id clusterid.NodeID) clusterid.RegionID {
	if node := n.findNode(id); node != nil && node.State != topology.Decommissioned {
		return node.Region
	}
	return 0
}

// beginTask reports whether the instance is still open, and if so keeps it open until tasks.Done.
func (n *instance) beginTask() bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.ctx.Err() != nil {
		return false
	}
	n.tasks.Add(1)
	return true
}

// startTask runs task in the background. Its failure ends the instance.
func (n *instance) startTask(task func() error) {
	if !n.beginTask() {
		return
	}
	go func() {
		defer n.tasks.Done()
		if err := task(); err != nil {
			n.stop(err)
		}
	}()
}

// startInfallibleTask runs task in the background, with a context that ends with the instance.
func (n *instance) startInfallibleTask(task func(context.Context)) {
	n.startTask(func() error {
		task(n.ctx)
		return nil
	})
}

// useLayers runs use with a context that also ends with the instance, which stays open meanwhile.
func (n *instance) useLayers(ctx context.Context, use func(context.Context, *layers) error) error {
	running := n.running.Load()
	if running == nil || !n.beginTask() {
		return n.explainNotRunning()
	}
	defer n.tasks.Done()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(n.ctx, cancel)()
	return use(ctx, running)
}

// explainNotRunning returns errNotRunning, with the fault of the clock if there is one.
func (n *instance) explainNotRunning() error {
	if err := n.Clock.Check(); err != nil {
		return fmt.Errorf("%w: %v", errNotRunning, err)
	}
	return errNotRunning
}

// checkReady returns nil if the node should be given clients.
func (n *instance) checkReady(ctx context.Context) error {
	return n.useLayers(ctx, func(ctx context.Context, running *layers) error {
		return running.health.DiagnoseNode(ctx).CheckReady()
	})
}

func (n *instance) drain(ctx context.Context) {
	n.isDraining.Store(true)
	err := n.useLayers(ctx, func(ctx context.Context, running *layers) error {
		n.Logger.Info("draining")
		var clients sync.WaitGroup
		clients.Go(func() {
			running.sqlServer.Drain(ctx)
			_ = n.sqlListener.Close() // The SQL server knows the listener only after the first client.
			running.sqlEngine.DrainNotifications()
		})
		err := running.replication.Drain(ctx)
		clients.Wait()
		running.host.ReleaseReadLease()
		// The flush shortens the log that the next start replays.
		return errors.Join(err, running.storage.Flush())
	})
	if err != nil && !errors.Is(err, errNotRunning) {
		n.Logger.Warn("the drain is incomplete", "error", err)
	}
}

// waitAndClose waits for the instance to end, releases everything, and returns the reason.
func (n *instance) waitAndClose() error {
	<-n.ctx.Done()
	n.beginTask() // It fails, but waits for a call that saw the instance open.
	n.transport.Close()
	err := n.httpServer.Close()
	_ = n.sqlListener.Close() // The SQL server may have closed it.
	n.tasks.Wait()
	for i := len(n.closers) - 1; i >= 0; i-- {
		err = errors.Join(err, n.closers[i]())
	}
	if err != nil {
		n.Logger.Warn("the node did not close cleanly", "error", err)
	}
	return context.Cause(n.ctx)
}
