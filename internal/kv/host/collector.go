package host

import (
	"slices"
	"sync"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv/frontier"
	"regionsql/internal/kv/global"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/topology"
	"regionsql/internal/transport"
)

// Every node acknowledges each announcement and reports to the global leader. In a large region two
// collectors merge those messages, so the leader's traffic and connections grow with the number of
// regions only. Any node can be a collector, and nodes need not agree on which.
const (
	collectorCount = 2
	// maxDirectRegionSize is the largest region whose nodes send to the leader themselves.
	maxDirectRegionSize = 3
	// A collector holds a message for this long. The nodes of a region apply an announcement almost together.
	awaitedCollectionDelay = 4 * time.Millisecond
	collectionDelay        = 100 * time.Millisecond
	// maxCollectedCount bounds a collector's batch. Senders repeat what it drops.
	maxCollectedCount = 16384
)

// leaderBatch holds messages for the global leader. Each may be lost, repeated or reordered.
type leaderBatch struct {
	// isAwaited is set if a write waits for one of the acknowledgements, or may wait for a witness report.
	isAwaited        bool
	acknowledgements []global.Acknowledgement
	reports          []global.Report
	witnessReports   []frontier.Report
}

func (b *leaderBatch) Code(c *codec.Codec) {
	codec.Bool(c, &b.isAwaited)
	codec.Messages(c, &b.acknowledgements)
	codec.Messages(c, &b.reports)
	codec.Messages(c, &b.witnessReports)
}

func (b *leaderBatch) countMessages() int {
	return len(b.acknowledgements) + len(b.reports) + len(b.witnessReports)
}

// collector is this node's state as a sender to collectors, and as one of them.
type collector struct {
	mutex sync.Mutex
	// candidates is derived from topology, and is empty in a small region.
	topology   *topology.Topology
	candidates []clusterid.NodeID
	pending    leaderBatch
}

// listCollectorCandidates omits the voters of the global group, which the collectors relieve.
func listCollectorCandidates(view *topology.Topology, region clusterid.RegionID) (candidates []clusterid.NodeID) {
	nodes := view.ListRegionNodes(region)
	for _, node := range nodes {
		if len(nodes) > maxDirectRegionSize && !slices.Contains(view.Groups[clusterid.GlobalGroup].Voters, node.ID) {
			candidates = append(candidates, node.ID)
		}
	}
	return candidates
}

// getCollectorCandidates is listCollectorCandidates for this node's region.
func (h *Host) getCollectorCandidates() []clusterid.NodeID {
	c, current := &h.collector, h.GetTopology()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.topology != current {
		c.topology, c.candidates = current, listCollectorCandidates(current, h.Region)
	}
	return c.candidates
}

// selectCollectors returns the first collectorCount reachable candidates, or nil if there are fewer.
func (h *Host) selectCollectors(candidates []clusterid.NodeID) (collectors []clusterid.NodeID) {
	for _, node := range candidates {
		if h.Transport.IsReachable(node) {
			if collectors = append(collectors, node); len(collectors) == collectorCount {
				return collectors
			}
		}
	}
	return nil
}

// sendToGlobalLeader sends acknowledgements on two paths: a write waits for the slowest holder, so
// neither a lost packet nor a paused collector may delay them.
func (h *Host) sendToGlobalLeader(batch *leaderBatch) {
	collectors := h.selectCollectors(h.getCollectorCandidates())
	if collectors == nil {
		h.deliverBatch(batch, transport.Log, transport.LogAlternate)
		return
	}
	payload := codec.Append(nil, batch)
	for _, node := range collectors {
		h.Transport.Send(node, transport.Control, protocol.MethodCollect, payload)
	}
}

// sendWitnessReports needs only one path, since another witness reports the same groups. Both may use one collector, so
// the collectors take turns by sequence, and each also gets the reports of the previous turn.
func (h *Host) sendWitnessReports(reports, previous []frontier.Report, sequence int) {
	collectors := h.selectCollectors(h.getCollectorCandidates())
	if collectors == nil {
		h.deliverBatch(&leaderBatch{isAwaited: true, witnessReports: reports}, transport.Log)
		return
	}
	batch := &leaderBatch{isAwaited: true, witnessReports: slices.Concat(reports, previous)}
	h.Transport.Send(collectors[sequence%collectorCount], transport.Control, protocol.MethodCollect, codec.Append(nil, batch))
}

func (h *Host) collectBatch(received *leaderBatch) {
	c := &h.collector
	c.mutex.Lock()
	defer c.mutex.Unlock()
	switch count := c.pending.countMessages(); {
	case count >= maxCollectedCount:
		return
	case received.isAwaited && !c.pending.isAwaited:
		c.pending.isAwaited = true
		h.scheduleFlushCollected(awaitedCollectionDelay)
	case count == 0:
		h.scheduleFlushCollected(collectionDelay)
	}
	c.pending.acknowledgements = append(c.pending.acknowledgements, received.acknowledgements...)
	c.pending.reports = append(c.pending.reports, received.reports...)
	c.pending.witnessReports = append(c.pending.witnessReports, received.witnessReports...)
}

// scheduleFlushCollected uses a timer of the event loop, which wakes one thread instead of the runtime's three.
func (h *Host) scheduleFlushCollected(delay time.Duration) {
	h.Transport.GetScheduler().StartUrgentTask(func() {
		if ctxtime.Sleep(h.ctx, delay) == nil {
			h.flushCollected()
		}
	})
}

func (h *Host) flushCollected() {
	c := &h.collector
	c.mutex.Lock()
	batch := c.pending
	c.pending = leaderBatch{}
	c.mutex.Unlock()
	if batch.countMessages() > 0 {
		h.deliverBatch(&batch, transport.Log)
	}
}

func (h *Host) deliverBatch(batch *leaderBatch, classes ...transport.Class) {
	h.sendToSubscribers(batch.witnessReports)
	h.Router.ConnectToStandbys(transport.Log)
	if leader := h.getGlobal().getLeaderHint(); leader != 0 {
		payload := codec.Append(nil, batch)
		for _, class := range classes {
			h.Transport.Send(leader, class, protocol.MethodAcknowledge, payload)
		}
	}
}
