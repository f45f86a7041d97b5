package status

import (
	"context"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/health"
	"regionsql/internal/placement"
	"regionsql/internal/replication"
	"regionsql/internal/sql"
	"regionsql/internal/topology"
)

// Snapshot is the state of the cluster as one node sees it. assets/snapshot.js declares the same types.
type Snapshot struct {
	ServingNode      clusterid.NodeID `json:"servingNode"`
	MaxClockOffsetMS float64          `json:"maxClockOffsetMs"`
	Regions          []Region         `json:"regions"`
	Nodes            []Node           `json:"nodes"`
	Problems         health.Problems  `json:"problems"`
	// HotRows is nil while the node cannot read the schema.
	HotRows []HotRow `json:"hotRows"`
	// Jobs is nil while the node cannot read them.
	Jobs []Job `json:"jobs"`
	// OmittedJobCount is the number of further jobs.
	OmittedJobCount int `json:"omittedJobCount"`
}

// Region holds the measurements of one region's nodes, by the name of the other region.
type Region struct {
	Name string `json:"name"`
	// RoundTripsMS and ClosedLagsMS hold the highest value of any node. The latter is by home, and
	// is negative for global tables, whose timestamps close ahead of the clock.
	RoundTripsMS map[string]float64  `json:"roundTripsMs"`
	ClosedLagsMS map[string]float64  `json:"closedLagsMs"`
	Export       health.RegionExport `json:"export"`
	// ExcludedTables is nil while the node cannot read the schema, or is cut off and in another region.
	ExcludedTables []string `json:"excludedTables"`
}

// Node is a member of the cluster.
type Node struct {
	ID      clusterid.NodeID   `json:"id"`
	Region  string             `json:"region"`
	Zone    string             `json:"zone"`
	Address string             `json:"address"`
	State   topology.NodeState `json:"state"`
	IsReady bool               `json:"isReady"`
	// Activity is nil if the node did not answer.
	Activity *Activity `json:"activity"`
}

// Activity describes a running node. Its counters restart with the node.
type Activity struct {
	Version       string  `json:"version"`
	UptimeSeconds float64 `json:"uptimeSeconds"`
	BusySeconds   float64 `json:"busySeconds"`
	// ClockOffsetMS is relative to the serving node, and nil until it has been measured.
	ClockOffsetMS *float64   `json:"clockOffsetMs"`
	ReplicaCount  int        `json:"replicaCount"`
	LeaderCount   int        `json:"leaderCount"`
	DiskBytes     uint64     `json:"diskBytes"`
	SQL           sql.Totals `json:"sql"`
}

func (p *Page) takeSnapshot(ctx context.Context, user string) *Snapshot {
	diagnosed := make(chan health.Diagnosis)
	listedJobs := make(chan []Job)
	go func() { listedJobs <- p.listJobs(ctx, user) }()
	go func() { diagnosed <- p.Health.DiagnoseCluster(ctx) }()
	host, reports := p.Placement.Host, p.collectReports(ctx)
	view, offsets := host.GetTopology(), host.Clock.GetOffsets()
	snapshot := &Snapshot{
		ServingNode: host.Node, MaxClockOffsetMS: toMilliseconds(host.Clock.ConfiguredMaxOffset()),
	}
	catalog, isCatalogStale, catalogErr := p.Engine.ReadRecentCatalog(ctx)
	if catalogErr == nil {
		snapshot.HotRows = p.listHotRows(catalog, reports, user)
	}
	jobs := <-listedJobs
	snapshot.Jobs, snapshot.OmittedJobCount = jobs[:min(len(jobs), maxListedJobs)], max(len(jobs)-maxListedJobs, 0)
	diagnosis := <-diagnosed
	snapshot.Problems = diagnosis.Summarize()
	regions, copies := view.ListRegions(), placement.Reports{}
	for node, report := range reports {
		copies[node] = &report.NodeReport
	}
	for _, region := range regions {
		described := Region{
			Name: view.GetRegionName(region), RoundTripsMS: map[string]float64{}, ClosedLagsMS: map[string]float64{},
			Export: p.Health.DescribeExport(region),
		}
		if (catalogErr != nil || isCatalogStale) && region != host.Region {
			described.Export.LagMS = nil // It would measure how long this node has been cut off.
		} else if catalogErr == nil && catalog.FindRole(user) != nil {
			described.ExcludedTables = health.ListExcludedTables(catalog, view, copies, region, catalog.FindRole(user).OID)
		}
		snapshot.Regions = append(snapshot.Regions, described)
	}
	for _, member := range view.ListNodes() {
		node := Node{
			ID: member.ID, Region: view.GetRegionName(member.Region), Zone: member.Zone, Address: member.Address,
			State: member.State,
		}
		node.IsReady = diagnosis.IsReady(member.ID)
		if report := reports[member.ID]; report != nil {
			node.Activity = summarizeActivity(report)
			if index := slices.Index(regions, member.Region); index >= 0 {
				snapshot.Regions[index].addReport(view, report)
			}
			if offset, isMeasured := offsets[uint32(member.ID)]; isMeasured || member.ID == host.Node {
				node.Activity.ClockOffsetMS = new(toMilliseconds(offset))
			}
		}
		snapshot.Nodes = append(snapshot.Nodes, node)
	}
	return snapshot
}

func summarizeActivity(report *nodeReport) *Activity {
	activity := &Activity{
		Version: report.Version, UptimeSeconds: report.Uptime.Seconds(), BusySeconds: report.BusyTime.Seconds(),
		ReplicaCount: len(report.Replicas), SQL: report.SQL,
	}
	for _, replica := range report.Replicas {
		activity.DiskBytes += replica.DiskBytes
		if replica.Role == replication.RoleLeader {
			activity.LeaderCount++
		}
	}
	return activity
}

func (r *Region) addReport(view *topology.Topology, report *nodeReport) {
	for _, peer := range report.Peers {
		if node := view.Nodes[peer.Node]; node != nil && peer.Reachable && peer.RoundTrip > 0 {
			keepMaximum(r.RoundTripsMS, view.GetRegionName(node.Region), toMilliseconds(peer.RoundTrip))
		}
	}
	for _, replica := range report.Replicas {
		if group := view.Groups[replica.Group]; group != nil && replica.HasClosed {
			keepMaximum(r.ClosedLagsMS, view.GetRegionName(group.Partition.Home), toMilliseconds(replica.ClosedLag))
		}
	}
}

func keepMaximum(values map[string]float64, key string, value float64) {
	if previous, exists := values[key]; !exists || value > previous {
		values[key] = value
	}
}
