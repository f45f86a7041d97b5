package server

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"regionsql/internal/base/invariant"
	"regionsql/internal/health"
	"regionsql/internal/placement"
)

func newMetricsRegistry() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

// metric is a family whose values are computed at each scrape.
type metric struct {
	description *prometheus.Desc
	valueType   prometheus.ValueType
}

func newGauge(name, help string, labels ...string) metric {
	return metric{prometheus.NewDesc("regionsql_"+name, help, labels, nil), prometheus.GaugeValue}
}

func newCounter(name, help string, labels ...string) metric {
	return metric{newGauge(name+"_total", help, labels...).description, prometheus.CounterValue}
}

func (m metric) makeSample(value float64, labels ...string) prometheus.Metric {
	return prometheus.MustNewConstMetric(m.description, m.valueType, value, labels...)
}

var (
	nodeInfo          = newGauge("node_info", "Identity of the node.", "node", "region", "zone", "version")
	diskBytes         = newGauge("storage_disk_bytes", "Size of the store on disk.")
	compactionDebt    = newGauge("storage_compaction_debt_bytes", "Bytes that compactions have yet to rewrite.")
	readAmplification = newGauge("storage_read_amplification", "Sorted runs that a read may consult.")
	cacheLookups      = newCounter("storage_cache_lookups", "Lookups in the storage caches.", "cache", "result")
	replicaCount      = newGauge("replicas", "Replicas on the node.", "role")
	appliedIndex      = newGauge("replica_applied_index", "Last log index that a replica has applied.", "group")
	closedLag         = newGauge("replica_closed_timestamp_lag_seconds", "Clock minus a replica's closed timestamp.",
		"group")
	transportBytes  = newCounter("transport_bytes", "Bytes exchanged with other nodes.", "peer_region", "direction")
	transportWrites = newCounter("transport_writes", "Socket writes to other nodes.", "peer_region")
	loopEvents      = newCounter("event_loop_events", "Work of the event loops.", "event")
	queueDelay      = newGauge("queue_delay_seconds", "Mean time for which messages queue.")
	peerRoundTrip   = newGauge("peer_round_trip_seconds", "Round-trip time to a reachable peer.", "peer", "peer_region")
	peerClockOffset = newGauge("peer_clock_offset_seconds", "A peer's clock minus this node's.", "peer")
)

var (
	readiness         = newGauge("ready", "1 if /health/ready succeeds.")
	problemCount      = newGauge("problems", "Problems that the node sees.", "kind")
	problemInfo       = newGauge("problem_info", "1 for each node of a problem.", "kind", "node", "region", "group")
	certificateExpiry = newGauge("certificate_expiry_timestamp_seconds", "When the node's certificate expires.")
	recoveredPanics   = newCounter("recovered_panics", "Bugs that have failed a statement or a task, and are in the log.")
	freeDiskBytes     = newGauge("disk_free_bytes", "Free space of the data directory's file system.")
	reservedDiskBytes = newGauge("disk_reserved_bytes", "Free space below which the disk counts as full.")
	lockWaiterCount   = newGauge("lock_waiters", "Requests that wait for a lock in a group that the node leads.",
		"group")
)

var (
	exportLag            = newGauge("export_lag_seconds", "Clock minus a region's logged export frontier.", "home_region")
	toleratedLosses      = newGauge("tolerated_losses", "Destroyed regions that a region is set to survive.", "home_region")
	enforcedLosses       = newGauge("enforced_losses", "Other regions whose witnesses a global commit waits for.", "home_region")
	unexportedGroupCount = newGauge("unexported_groups", "Groups that are still being copied to other regions.",
		"home_region")
	excludedGroupCount = newGauge("excluded_groups", "Groups whose rows the loss of a region would destroy.", "home_region")
)

// nodeCollector reports the layers below SQL.
type nodeCollector struct {
	instance *instance
	layers   *layers
}

// Describe sends nothing, which makes this an unchecked collector.
func (*nodeCollector) Describe(chan<- *prometheus.Desc) {}

func (c *nodeCollector) Collect(samples chan<- prometheus.Metric) {
	n := c.instance
	if !n.beginTask() {
		return
	}
	defer n.tasks.Done()
	samples <- nodeInfo.makeSample(1, fmt.Sprint(n.identity.Load().node), n.Region, n.Zone, n.Version)
	samples <- recoveredPanics.makeSample(float64(invariant.CountRecoveredPanics()))
	c.collectStorage(samples)
	c.collectReplicas(samples)
	c.collectWitnesses(samples)
	c.collectPeers(samples)
	c.collectLoops(samples)
	c.collectHealth(samples)
	c.collectExports(samples)
	if n.Certificates != nil {
		samples <- certificateExpiry.makeSample(float64(n.Certificates.GetExpiry().Unix()))
	}
}

func (c *nodeCollector) collectHealth(samples chan<- prometheus.Metric) {
	problems := c.layers.health.DiagnoseNode(c.instance.ctx)
	if problems.CheckReady() == nil {
		samples <- readiness.makeSample(1)
	} else {
		samples <- readiness.makeSample(0)
	}
	view, counts := c.layers.host.GetTopology(), map[health.Kind]int{}
	labelSets := map[[4]string]bool{} // This node is an end of each of its failed links.
	for _, problem := range problems {
		counts[problem.Kind]++
		group := ""
		if problem.Group != 0 {
			group = fmt.Sprint(problem.Group)
		}
		for _, id := range problem.Nodes {
			if node := view.Nodes[id]; node != nil {
				labelSets[[4]string{string(problem.Kind), fmt.Sprint(id),
					view.GetRegionName(node.Region), group}] = true
			}
		}
	}
	for labels := range labelSets {
		samples <- problemInfo.makeSample(1, labels[:]...)
	}
	for _, kind := range health.Kinds {
		samples <- problemCount.makeSample(float64(counts[kind]), string(kind))
	}
}

func (c *nodeCollector) collectExports(samples chan<- prometheus.Metric) {
	view := c.layers.host.GetTopology()
	for _, region := range view.ListRegions() {
		export, name := c.layers.health.DescribeExport(region), view.GetRegionName(region)
		samples <- toleratedLosses.makeSample(float64(export.ToleratedLosses), name)
		samples <- enforcedLosses.makeSample(float64(export.EnforcedLosses), name)
		samples <- unexportedGroupCount.makeSample(float64(export.UnexportedGroupCount), name)
		samples <- excludedGroupCount.makeSample(float64(export.ExcludedGroupCount), name)
		if export.LagMS != nil {
			samples <- exportLag.makeSample(*export.LagMS/1000, name)
		}
	}
}

func (c *nodeCollector) collectLoops(samples chan<- prometheus.Metric) {
	stats := c.instance.Scheduler.GetStats()
	for event, count := range map[string]uint64{
		"step": stats.Steps, "turn": stats.Turns, "sleep": stats.Sleeps,
		"added_worker": stats.AddedWorkers, "detached_step": stats.DetachedSteps, "stall": stats.Stalls,
	} {
		samples <- loopEvents.makeSample(float64(count), event)
	}
	samples <- queueDelay.makeSample(c.instance.transport.GetQueueDelay().Seconds())
}

func (c *nodeCollector) collectStorage(samples chan<- prometheus.Metric) {
	freeBytes, totalBytes := c.instance.measureDisk()
	samples <- freeDiskBytes.makeSample(float64(freeBytes))
	samples <- reservedDiskBytes.makeSample(float64(placement.GetReservedBytes(totalBytes)))
	stats := c.layers.storage.Stats()
	samples <- diskBytes.makeSample(float64(stats.DiskBytes))
	samples <- compactionDebt.makeSample(float64(stats.CompactionDebtBytes))
	samples <- readAmplification.makeSample(float64(stats.ReadAmplification))
	samples <- cacheLookups.makeSample(float64(stats.PageCacheHits), "page", "hit")
	samples <- cacheLookups.makeSample(float64(stats.PageCacheMisses), "page", "miss")
	samples <- cacheLookups.makeSample(float64(stats.BlockCacheHits), "block", "hit")
	samples <- cacheLookups.makeSample(float64(stats.BlockCacheMisses), "block", "miss")
}

func (c *nodeCollector) collectReplicas(samples chan<- prometheus.Metric) {
	counts := map[string]int{}
	for _, status := range c.layers.replication.GetStatus() {
		counts[string(status.Role)]++
		samples <- appliedIndex.makeSample(float64(status.AppliedIndex), fmt.Sprint(status.Group))
		if status.Closed != 0 {
			samples <- closedLag.makeSample(c.instance.Clock.Physical().Sub(status.Closed).Seconds(),
				fmt.Sprint(status.Group))
		}
	}
	for _, status := range c.layers.host.ListStatuses() {
		samples <- lockWaiterCount.makeSample(float64(status.LockWaiterCount), fmt.Sprint(status.Group))
	}
	for role, count := range counts {
		samples <- replicaCount.makeSample(float64(count), role)
	}
}

func (c *nodeCollector) collectPeers(samples chan<- prometheus.Metric) {
	view := c.instance.identity.Load().registry.Get()
	totals := make([]struct{ sent, received, writes uint64 }, len(view.Regions))
	for _, peer := range c.instance.transport.GetStats() {
		node := view.Nodes[peer.Node]
		if node == nil {
			continue
		}
		total := &totals[node.Region-1]
		total.sent = total.sent + peer.SentBytes
		total.received = total.received + peer.ReceivedBytes
		total.writes = total.writes + peer.WriteCount
		if peer.Reachable {
			samples <- peerRoundTrip.makeSample(peer.RoundTrip.Seconds(), fmt.Sprint(peer.Node),
				view.GetRegionName(node.Region))
		}
	}
	for _, region := range view.ListRegions() {
		total, name := totals[region-1], view.GetRegionName(region)
		samples <- transportBytes.makeSample(float64(total.sent), name, "sent")
		samples <- transportBytes.makeSample(float64(total.received), name, "received")
		samples <- transportWrites.makeSample(float64(total.writes), name)
	}
	for peer, offset := range c.instance.Clock.GetOffsets() {
		samples <- peerClockOffset.makeSample(offset.Seconds(), fmt.Sprint(peer))
	}
}
