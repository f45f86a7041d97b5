package server

import (
	"context"
	"slices"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/feed"
	"regionsql/internal/health"
	"regionsql/internal/hlc"
	"regionsql/internal/jobs"
	"regionsql/internal/kv"
	"regionsql/internal/kv/host"
	"regionsql/internal/kv/txn"
	"regionsql/internal/kvkey"
	"regionsql/internal/pgwire"
	"regionsql/internal/placement"
	"regionsql/internal/recovery"
	"regionsql/internal/replication"
	"regionsql/internal/sql"
	"regionsql/internal/sql/admin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/notify"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/tablestats"
	"regionsql/internal/status"
	"regionsql/internal/storage"
	"regionsql/internal/topology"
)

// nearPeerTimeout is the time after which a starting node compares its clock with all nodes, since the
// near ones may be lost.
const nearPeerTimeout = 15 * time.Second

// layers are the parts of a node that need its identity, from the bottom up.
type layers struct {
	storage     *storage.Engine
	host        *host.Host
	replication *replication.Manager
	gateway     *txn.Gateway
	placement   *placement.Controller
	recovery    *recovery.Service
	jobs        *jobs.Registry
	feeds       *feed.Service
	health      *health.Monitor
	sqlEngine   *sql.Engine
	sqlServer   *pgwire.Server
	statusPage  *status.Page
}

// startLayers starts everything but the SQL listener.
func (n *instance) startLayers(self *identity) (*layers, error) {
	l := new(layers)
	if err := n.openStorage(l); err != nil {
		return nil, err
	}
	if err := n.validateClock(self, l.storage); err != nil {
		return nil, err
	}
	if err := n.openReplication(self, l); err != nil {
		return nil, err
	}
	if err := n.waitForClockFloor(); err != nil {
		return nil, err
	}
	view := self.registry.Get()
	if voters := view.Groups[clusterid.GlobalGroup].Voters; self.isBootstrapPending &&
		view.Groups[clusterid.GlobalGroup].Version == 0 && slices.Contains(voters, self.node) {
		if err := l.replication.Bootstrap(clusterid.GlobalGroup, voters); err != nil {
			return nil, err
		}
	}
	if err := l.replication.SetTopology(view); err != nil {
		return nil, err
	}
	// After an upgrade no ceiling covers the stored global state, which must not pass for a current one (S24).
	if closed := l.host.GetGlobalDecided(); closed > n.Clock.Physical() {
		n.Clock.SetFloor(closed)
	}
	if err := n.waitForClockFloor(); err != nil {
		return nil, err
	}
	n.openGateway(self, l)
	l.recovery = recovery.NewService(l.placement, self.cluster, n.startInfallibleTask)
	n.startTask(func() error { return l.recovery.WatchClusterEpoch(n.ctx) })
	n.openJobs(l)
	n.openFeeds(l)
	n.openHealthMonitor(l)
	notifications, err := n.openNotifications()
	if err != nil {
		return nil, err
	}
	n.openSQL(self, l, notifications)
	l.statusPage = status.NewPage(status.Config{
		Placement: l.placement, Health: l.health, Engine: l.sqlEngine, Version: n.Version,
	})
	n.metrics.MustRegister(&nodeCollector{instance: n, layers: l})
	return l, nil
}

func (n *instance) addCloser(closeLayer func()) {
	n.closers = append(n.closers, func() error {
		closeLayer()
		return nil
	})
}

func (n *instance) openStorage(l *layers) (err error) {
	l.storage, err = storage.Open(storage.Options{
		FS: n.FS, Directory: n.getPath(storeDirectory), CacheBytes: n.CacheBytes, Logger: n.Logger, OnError: n.stop,
		MeasureDisk: n.measureReserve,
	})
	if err == nil {
		n.closers = append(n.closers, l.storage.Close)
	}
	return err
}

// validateClock waits until the clock is above the stored timestamps and peers have confirmed it (S2).
func (n *instance) validateClock(self *identity, engine *storage.Engine) error {
	groups, err := engine.ListGroups()
	if err != nil {
		return err
	}
	var floor hlc.Timestamp
	for _, group := range groups {
		state, err := engine.Group(group).LoadState()
		if err != nil {
			return err
		}
		if group != clusterid.GlobalGroup {
			floor = max(floor, state.FlushedThrough)
		}
	}
	n.Clock.SetFloor(floor)
	n.Clock.SetQuorumCheck(func(peers []uint32) bool {
		return self.registry.Get().Groups[clusterid.GlobalGroup].HasQuorum(func(voter clusterid.NodeID) bool {
			return voter == self.node || slices.Contains(peers, uint32(voter))
		})
	})
	ctx, cancel := context.WithTimeout(n.ctx, nearPeerTimeout)
	defer cancel()
	if n.validateClockWith(ctx, listNearPeers(self.registry.Get(), self.node)) == nil {
		return nil
	}
	return n.validateClockWith(n.ctx, self.registry.Get().ListNodes())
}

// waitForClockFloor waits until the clock has passed the ceiling that replication has found in the log (S24).
func (n *instance) waitForClockFloor() error {
	for warningTime := time.Now().Add(startupGracePeriod); ; {
		err := n.Clock.Check()
		if err == nil {
			return nil
		}
		if time.Now().After(warningTime) {
			warningTime = time.Now().Add(joinWarningInterval)
			n.Logger.Warn("waiting for the clock", "error", err)
		}
		if err := ctxtime.Sleep(n.ctx, readinessPollInterval); err != nil {
			return err
		}
	}
}

func (n *instance) validateClockWith(ctx context.Context, nodes []*topology.Node) error {
	var peers []clusterid.NodeID
	for _, peer := range nodes {
		peers = append(peers, peer.ID)
	}
	return n.transport.ValidateClock(ctx, peers)
}

// listNearPeers returns the other nodes of node's region and the other voters of the global group.
func listNearPeers(view *topology.Topology, node clusterid.NodeID) []*topology.Node {
	return slices.DeleteFunc(view.ListNodes(), func(peer *topology.Node) bool {
		return peer.ID == node ||
			peer.Region != view.Nodes[node].Region && !view.Groups[clusterid.GlobalGroup].HasReplica(peer.ID)
	})
}

func (n *instance) openReplication(self *identity, l *layers) (err error) {
	l.host = host.NewHost(host.Config{
		Node: self.node, Region: self.registry.Get().Nodes[self.node].Region,
		Clock: n.Clock, Transport: n.transport, Engine: l.storage, Logger: n.Logger, DeriveKey: table.DeriveKey,
		EvaluatePredicate: table.EvaluatePredicate,
		GetTopology:       self.registry.Get, MergeTopology: self.registry.Merge, OnStorageError: n.stop,
		HasSpaceForRewrites: func() bool { return n.hasDiskSpace(false) },
		HasSpaceForStandbys: n.hasSpaceForReadReplicas, StandbyMemoryBytes: n.StandbyMemoryBytes, MemoryLimitBytes: n.MemoryLimitBytes,
	})
	n.addCloser(l.host.Close)
	l.replication, err = replication.Open(replication.Config{
		Node: self.node, Clock: n.Clock, Transport: n.transport, Engine: l.storage, Logger: n.Logger,
		FS: n.FS, Directory: n.getPath(logDirectory), SegmentSize: n.LogSegmentBytes,
		WitnessDirectory: n.getPath(witnessDirectory), WitnessMarker: n.WitnessMarker,
		LogMarker: n.LogMarker, UsesStopRecords: true, MeasureDisk: n.measureReserve,
		Scheduler: n.Scheduler, GetQueueDelay: n.transport.GetQueueDelay, IsBusy: n.Scheduler.IsBusy,
		OpenStateMachine: func(record *topology.Group, log *replication.Group) replication.StateMachine {
			machine := l.host.AddReplica(record)
			machine.SetLog(log)
			return machine
		},
		CloseStateMachine: l.host.RemoveReplica,
		OnWitnessSync:     l.host.ReportWitnessSync,
		CheckRecoverable:  n.checkRecoverable,
		OnStorageError:    n.stop,
	})
	if err == nil {
		n.closers = append(n.closers, l.replication.Close)
	}
	return err
}

func (n *instance) openGateway(self *identity, l *layers) {
	l.gateway = txn.NewGateway(txn.Config{
		Host: l.host, MemoryBudgetBytes: n.TransactionMemoryBytes, HasDiskSpace: n.hasDiskSpace,
		EnsurePartitions: func(ctx context.Context, partitions []kvkey.Partition) error {
			return l.placement.EnsurePartitions(ctx, partitions)
		},
		PlaceEmptySpan: func(ctx context.Context, span kvkey.Span) { l.placement.PlaceEmptySpan(ctx, span) },
	})
	// Commits ignore their clients' cancellation, so they must end before the SQL server can close.
	context.AfterFunc(n.ctx, l.gateway.Close)
	policy := n.Placement
	policy.MeasureDisk = n.measureDisk
	l.placement = placement.NewController(placement.Config{
		Policy: policy, Registry: self.registry, Store: l.gateway, Host: l.host, Replication: l.replication,
		Release: n.Version, Versions: n.ClusterVersions,
		AlignSplitKey: admin.NewSplitKeyAligner(l.gateway),
	})
}

func (n *instance) openHealthMonitor(l *layers) {
	healthConfig := health.Config{
		Placement: l.placement, IsDraining: n.isDraining.Load, CheckSchemaReadable: l.checkSchemaReadable,
		StartTask: n.startInfallibleTask, Jobs: l.jobs, Feeds: l.feeds,
	}
	if n.Certificates != nil {
		healthConfig.GetCertificateExpiry = n.Certificates.GetExpiry
	}
	l.health = health.NewMonitor(healthConfig)
}

func (n *instance) measureDisk() (freeBytes, totalBytes uint64) {
	usage, _ := n.FS.GetDiskUsage(n.DataDirectory) // On failure the sizes are 0, which means unknown.
	return usage.AvailBytes, usage.TotalBytes
}

func (n *instance) openJobs(l *layers) {
	l.jobs = jobs.NewRegistry(jobs.Config{
		Store: l.gateway, Router: l.host.Router, Logger: n.Logger, Metrics: n.metrics, SetPins: l.host.SetClusterPins,
		CountClientRequests: func() uint64 {
			if n.running.Load() == nil {
				return 0
			}
			return l.host.CountPointRequests() + l.sqlEngine.GetTotals().StatementCount
		},
		EstimateBytes: func(spans []kvkey.Span, scan func([]kv.Scan) error) (int64, error) {
			return tablestats.EstimateBytes(spans, scan)
		},
		FindMiddleKey: func(span kvkey.Span) []byte {
			group, _ := l.host.Router.RouteSpan(span, false)
			return l.host.Engine.FindMiddleKey(group, span)
		},
	})
	l.host.Engine.SetClientCheck(l.jobs.ServesClients)
	admin.RegisterRegionJobs(l.jobs, l.placement)
}

func (n *instance) openSQL(self *identity, l *layers, notifications notify.Config) {
	l.sqlEngine = sql.NewEngine(sql.Config{
		Store: l.gateway, NodeID: self.node, Logger: n.Logger, Metrics: n.metrics,
		Version: n.Version, Cluster: l.health, Dial: n.ClientNetwork.Dial, MeasureBusyTime: n.MeasureBusyTime,
		Transport: n.transport, IsFollower: l.isFollower,
		Jobs: l.jobs, Feeds: l.feeds, Notifications: notifications,
		KeyFile:   n.openKeyFile(),
		ClusterID: self.cluster, ScanStored: l.host.ScanLatestGlobal, ConfirmGlobalLog: l.host.ConfirmGlobalLog,
		GetGlobalFenceTime: func() hlc.Timestamp { return self.registry.Get().GetGlobalFence().Time },
		Recover: func(ctx context.Context, request sql.RecoveryRequest) error {
			run := admin.Recovery{
				Service: l.recovery, Cluster: self.cluster,
				Name: request.Name, AcceptsDataLoss: request.AcceptsDataLoss, Report: request.Report,
				AcceptsPartialTransactions: request.AcceptsPartialTransactions, IsWholeRegion: request.IsWholeRegion,
				DestroyedRegions: request.DestroyedRegions, Authorize: request.Authorize, Session: request.Session,
			}
			return run.Run(ctx, request.Input)
		},
		ListPeers: func() (peers []clusterid.NodeID) {
			for _, peer := range self.registry.Get().ListNodes() {
				if peer.ID != self.node {
					peers = append(peers, peer.ID)
				}
			}
			return peers
		},
		CreateTemporaryFile: func() (exec.TemporaryFile, error) {
			file, err := l.storage.CreateTemporaryFile()
			return &boundedFile{file, n.measureDisk}, err
		},
	})
	n.addCloser(l.sqlEngine.Close)
	_, clientTLS := n.getTLSConfigs()
	descriptors := n.computeDescriptorBudget()
	if descriptors.sessions < n.getRequestedConnections() {
		n.Logger.Warn("the limit on open files lowers --max-connections", "max_connections", descriptors.sessions)
	}
	l.sqlServer = pgwire.NewServer(pgwire.Config{
		Engine: l.sqlEngine, TLS: clientTLS, TrustRolesWithoutPassword: clientTLS == nil,
		MaxConnections: descriptors.sessions, MaxHandshakes: descriptors.handshakes,
		MockSecret: self.cluster, Logger: n.Logger, Scheduler: n.Scheduler,
	})
	n.addCloser(l.sqlServer.Close)
}

// checkSchemaReadable makes the read that every statement starts with. It needs a trusted clock
// and a current replica of the global group.
func (l *layers) checkSchemaReadable(ctx context.Context) error {
	transaction := l.gateway.NewSession().Begin(kv.TxnOptions{ReadOnly: true})
	defer transaction.Rollback()
	transaction.BeginStatement(kv.StatementOptions{UnavailableTimeout: readinessReadTimeout})
	_, err := transaction.GetSchemaVersion(ctx)
	return err
}
