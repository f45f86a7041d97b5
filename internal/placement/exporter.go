package placement

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/placement/placementpb"
	"regionsql/internal/topology"
)

// witnessedRoundTripPercent discounts the round trip to a region that has a witness, so that two regions at a similar
// distance do not alternate.
const witnessedRoundTripPercent = 75

// reseedPollCount is the number of consecutive polls with stuck standbys after which those are replaced. It leaves time
// for a witness to fill its gap from another node.
const reseedPollCount = 5

// exporter polls the witnesses and standbys of the groups that this node leads, and commits the changes of an
// exportPlanner. Those nodes are the leader's peers already, and their own regions may be down as a whole. A group
// without a leader keeps its witnesses and standbys, which may be its last copies (S20).
type exporter struct {
	*Controller
	liveness livenessTracker
	polledAt time.Time
	// stuckPollCounts holds the consecutive polls in which each group had stuck standbys.
	stuckPollCounts map[clusterid.GroupID]int
}

// runRound is called once per moveInterval, but polls that often only for a group whose assignment is awaited.
func (e *exporter) runRound(ctx context.Context) error {
	view := e.Registry.Get()
	groups := slices.DeleteFunc(view.ListGroups(), func(group *topology.Group) bool {
		return group.Partition.Home != e.Host.Region || view.IsFenced(group.ID) || !e.IsLeader(group.ID)
	})
	isDue := time.Since(e.polledAt) > pollInterval-moveInterval/2
	isAwaited := func(group *topology.Group) bool { return group.ExportState == topology.AwaitingExport }
	if isDue {
		e.polledAt = time.Now()
	} else if !slices.ContainsFunc(groups, isAwaited) {
		return nil
	}
	p := &exportPlanner{allocator{view: view}, e.Host.Clock.Now(), e.Host.GetLoggedFrontier(e.Host.Region)}
	nodes := slices.DeleteFunc(view.ListNodes(), func(node *topology.Node) bool {
		return !slices.ContainsFunc(groups, func(group *topology.Group) bool { return group.IsExportedTo(node.ID) })
	})
	p.reports = e.pollNodes(ctx, nodes, &placementpb.ReportRequest{OmitsSizes: true})
	if isDue {
		e.recordPoll(p, nodes, groups)
	}
	return e.commitChanges(ctx, e.planGroups(ctx, p, nodes, groups))
}

// recordPoll updates the state that spans rounds, after nodes were asked for the reports of p.
func (e *exporter) recordPoll(p *exportPlanner, nodes []*topology.Node, groups []*topology.Group) {
	e.liveness.recordPoll(nodes, p.reports)
	stuckPollCounts, statuses := map[clusterid.GroupID]int{}, map[clusterid.GroupID]ExportStatus{}
	for _, group := range groups {
		if len(p.listStuckStandbys(group)) > 0 {
			stuckPollCounts[group.ID] = e.stuckPollCounts[group.ID] + 1
		}
		statuses[group.ID] = p.describeExport(group)
	}
	e.stuckPollCounts = stuckPollCounts
	e.exportStatuses.Store(&statuses)
}

// planGroups returns the changed records of groups. It polls each candidate that is not among polled when p first
// considers it.
func (e *exporter) planGroups(
	ctx context.Context, p *exportPlanner, polled []*topology.Node, groups []*topology.Group,
) (records []topology.Record) {
	dead := e.liveness.findDeadNodes(e.DeadNodeTimeout)
	for _, group := range groups {
		p.distanceRanks = e.rankRegionsByDistance(p.view, group)
		p.isLive = func(id clusterid.NodeID) bool {
			if node := p.view.Nodes[id]; !slices.Contains(polled, node) {
				polled = append(polled, node)
				maps.Copy(p.reports, e.pollNodes(ctx, []*topology.Node{node}, &placementpb.ReportRequest{OmitsSizes: true}))
			}
			if report := p.reports[id]; report != nil {
				return !report.IsLowOnSpace
			}
			// The planner of a new group has not polled the other regions, and a silent node has no copy of it to return with.
			return group.IsExportedTo(id) && !dead[id] && group.ExportState != topology.AwaitingExport
		}
		var stuck []clusterid.NodeID
		if e.stuckPollCounts[group.ID] >= reseedPollCount {
			stuck, e.stuckPollCounts[group.ID] = p.listStuckStandbys(group), 0
		}
		if next := p.planGroup(group, stuck); next != nil {
			records, p.view = append(records, next), p.view.Merge(next)
		}
	}
	return records
}

// commitChanges commits last the records that start the export of a group with rows. Global commits from the time of
// its exclusion depend on those rows, which a recovery must know from then on (X2). That commit waits for the frontier,
// which may need the other records to advance.
func (e *exporter) commitChanges(ctx context.Context, records []topology.Record) error {
	var others, starting []topology.Record
	var startingGroups []clusterid.GroupID
	for _, record := range records {
		group := record.(*topology.Group)
		if group.ExportState != topology.Exported || e.Registry.Get().Groups[group.ID].ExportState != topology.Unexported {
			others = append(others, record)
		} else if exports := e.Host.GetExports(); exports.CreatedAt[group.ID] <= exports.Regions[group.Partition.Home].Frontier {
			// A later group may run on replacement nodes. With k = 0 its commit would raise Required above the lost logs.
			starting, startingGroups = append(starting, record), append(startingGroups, group.ID)
		}
	}
	return errors.Join(e.commitGroups(ctx, others), e.commitGroups(ctx, starting, startingGroups...))
}

func (e *exporter) commitGroups(ctx context.Context, records []topology.Record, dependencies ...clusterid.GroupID) error {
	if len(records) == 0 {
		return nil
	}
	if err := e.commitRecords(ctx, records, dependencies...); errors.Is(err, errStaleRecord) {
		return nil
	} else if err != nil {
		return err
	}
	for _, record := range records {
		group := record.(*topology.Group)
		e.Host.Logger.Info("the export of a group changed", "group", group.ID, "witnesses", group.Witnesses,
			"standbys", group.Standbys, "limits_frontier", group.ExportState == topology.Exported)
	}
	return nil
}

// rankRegionsByDistance returns the round trip to each region, or nil if every other region gets two witnesses anyway.
func (e *exporter) rankRegionsByDistance(view *topology.Topology, group *topology.Group) map[clusterid.RegionID]int {
	if view.CountRegions()-1 <= witnessCount/2 {
		return nil
	}
	ranks := map[clusterid.RegionID]int{}
	for _, region := range view.ListRegions() {
		nodes := view.ListRegionNodes(region)
		percent := 100
		if slices.ContainsFunc(nodes, func(node *topology.Node) bool { return group.IsExportedTo(node.ID) }) {
			percent = witnessedRoundTripPercent
		}
		isElsewhere := func(id clusterid.NodeID) bool { return view.Nodes[id].Region != region }
		if len(slices.DeleteFunc(slices.Clone(group.Witnesses), isElsewhere)) > 1 {
			percent = percent * witnessedRoundTripPercent / 100 // The same hysteresis applies to a second witness.
		}
		if len(nodes) > 0 {
			roundTrip := cmp.Or(e.Host.Transport.RoundTrip(nodes[0].ID).Microseconds(), math.MaxInt32)
			ranks[region] = int(roundTrip) * percent
		}
	}
	return ranks
}

// ExportStatus is the result of a leader's last poll of the witnesses and standbys of a group.
type ExportStatus struct {
	// ToleratedLosses is how many regions, the group's home included, could be destroyed without losing its exported rows.
	ToleratedLosses int
	// UnreadyNodes are the witnesses that are not current, and the standbys from which no recovery could start.
	UnreadyNodes []clusterid.NodeID
}

// GetExportStatus returns isKnown = false unless this node leads group, and has polled for it.
func (c *Controller) GetExportStatus(group clusterid.GroupID) (status ExportStatus, isKnown bool) {
	if statuses := c.exportStatuses.Load(); statuses != nil && c.IsLeader(group) {
		status, isKnown = (*statuses)[group]
	}
	return status, isKnown
}
