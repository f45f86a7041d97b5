package host

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/frontier"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

// A region-durable commit is acknowledged once its region's frontier has reached it. The logged frontier would add a
// trip through the global log, so the gateway computes its own (X1). It subscribes to the nodes of the other regions
// that send the witnesses' reports to the global leader, and so waits for one round trip to the nearest region.
const (
	// subscriptionDuration is how long a subscription outlasts its last renewal.
	subscriptionDuration        = 3 * time.Second
	subscriptionRenewalInterval = time.Second
)

// subscription asks for the reports about the groups of region. To a node of that region it says that commits wait.
type subscription struct{ region clusterid.RegionID }

func (s *subscription) Code(c *codec.Codec) { codec.Uint(c, &s.region) }

// regionReports is the message to a subscriber.
type regionReports struct {
	region  clusterid.RegionID
	reports []frontier.Report
}

func (r *regionReports) Code(c *codec.Codec) {
	codec.Uint(c, &r.region)
	codec.Messages(c, &r.reports)
}

// frontierWatcher is this node's state as a subscriber.
type frontierWatcher struct {
	mutex    sync.Mutex
	progress frontier.Progress
	regions  map[clusterid.RegionID]*watchedFrontier
}

type watchedFrontier struct {
	horizon
	renewedAt time.Time
}

// subscriberSet holds when each subscription to this node's reports ends.
type subscriberSet struct {
	mutex    sync.Mutex
	expiries map[subscriber]time.Time
}

type subscriber struct {
	node   clusterid.NodeID
	region clusterid.RegionID
}

// AwaitFrontier waits until the frontier of region has reached timestamp, or ctx ends. The caller must then check that
// no recovery has discarded timestamp (X5).
func (h *Host) AwaitFrontier(ctx context.Context, region clusterid.RegionID, timestamp hlc.Timestamp) error {
	return h.watchFrontier(region).await(ctx, timestamp, func() { h.watchFrontier(region) })
}

// watchFrontier returns the computed frontier of region, and renews the subscription if that is due.
func (h *Host) watchFrontier(region clusterid.RegionID) *watchedFrontier {
	w := &h.watcher
	w.mutex.Lock()
	watched := w.regions[region]
	if watched == nil {
		watched = &watchedFrontier{horizon: horizon{scheduler: h.Transport.GetScheduler()}}
		w.regions[region] = watched
	}
	isDue := time.Since(watched.renewedAt) >= subscriptionRenewalInterval
	if isDue {
		watched.renewedAt = time.Now()
		w.progress.DropUnlisted(h.GetTopology())
	}
	w.mutex.Unlock()
	if isDue {
		h.sendSubscription(region)
	}
	return watched
}

func (h *Host) sendSubscription(region clusterid.RegionID) {
	view, payload := h.GetTopology(), codec.Append(nil, &subscription{region})
	for _, other := range view.ListRegions() {
		var receivers []clusterid.NodeID
		if other != region {
			receivers = h.selectCollectors(listCollectorCandidates(view, other))
		}
		if receivers == nil {
			for _, node := range view.ListRegionNodes(other) {
				receivers = append(receivers, node.ID)
			}
		}
		for _, node := range receivers {
			h.Transport.Send(node, transport.Control, protocol.MethodSubscribeToReports, payload)
		}
	}
}

func (h *Host) receiveSubscription(node clusterid.NodeID, region clusterid.RegionID) {
	if region == h.Region {
		h.noteExportWait()
		return
	}
	h.subscribers.mutex.Lock()
	defer h.subscribers.mutex.Unlock()
	h.subscribers.expiries[subscriber{node, region}] = time.Now().Add(subscriptionDuration)
}

// listByRegion returns the current subscribers, and forgets the others.
func (s *subscriberSet) listByRegion() map[clusterid.RegionID][]clusterid.NodeID {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.expiries) == 0 {
		return nil
	}
	now, nodes := time.Now(), map[clusterid.RegionID][]clusterid.NodeID{}
	maps.DeleteFunc(s.expiries, func(_ subscriber, expiry time.Time) bool { return now.After(expiry) })
	for current := range s.expiries {
		nodes[current.region] = append(nodes[current.region], current.node)
	}
	return nodes
}

// sendToSubscribers gives each subscriber those of reports that concern its region.
func (h *Host) sendToSubscribers(reports []frontier.Report) {
	view := h.GetTopology()
	for region, nodes := range h.subscribers.listByRegion() {
		selected := regionReports{region: region}
		for _, report := range reports {
			if group := view.Groups[report.Group]; group != nil && group.Partition.Home == region {
				selected.reports = append(selected.reports, report)
			}
		}
		if len(selected.reports) == 0 {
			continue
		}
		payload := codec.Append(nil, &selected)
		for _, node := range nodes {
			h.Transport.Send(node, transport.Control, protocol.MethodPublishReports, payload)
		}
	}
}

func (h *Host) receiveSubscribedReports(received *regionReports) {
	// The cap is read first, so that the state and the view reflect the global log through it (X1).
	limit := min(h.globalDecided.Get(), h.Clock.Now())
	logged, view := h.GetExports(), h.GetTopology()
	w := &h.watcher
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.progress.AddReports(received.reports)
	watched := w.regions[received.region]
	// The reports of all but the nearest witnesses usually arrive after the frontier has passed them.
	isAhead := func(report frontier.Report) bool { return report.Closed > watched.Get() }
	if watched != nil && slices.ContainsFunc(received.reports, isAhead) {
		watched.advance(w.progress.ComputeFrontier(view, logged, received.region, limit))
	}
}
