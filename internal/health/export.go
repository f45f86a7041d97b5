package health

import (
	"fmt"
	"slices"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
	"regionsql/internal/placement"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/topology"
)

// RegionExport says what would survive the loss of a region.
type RegionExport struct {
	// Setting is topology.ExportReplicated or topology.ExportAll.
	Setting string `json:"setting"`
	// EnforcedLosses is below ToleratedLosses while groups are still getting their witnesses and standbys.
	ToleratedLosses int `json:"toleratedLosses"`
	EnforcedLosses  int `json:"enforcedLosses"`
	// UnexportedGroupCount is the number of groups that Setting includes, but that the frontier does not cover yet.
	UnexportedGroupCount int `json:"unexportedGroupCount"`
	ExcludedGroupCount   int `json:"excludedGroupCount"`
	// LagMS is this node's clock minus the logged frontier. It is nil while no group of the region has been exported.
	LagMS *float64 `json:"lagMs"`
}

// DescribeExport asks no other node.
func (m *Monitor) DescribeExport(region clusterid.RegionID) RegionExport {
	view := m.Placement.Registry.Get()
	host, policy := m.Placement.Host, view.GetExportPolicy(region)
	frontier := host.GetLoggedFrontier(region)
	export := RegionExport{
		Setting: policy.FormatExportSetting(), ToleratedLosses: view.GetTargetLosses(region),
		EnforcedLosses: policy.EnforcedLosses,
	}
	for _, group := range view.ListGroups() {
		switch {
		case group.Partition.Home != region:
		case view.IsExcluded(group.Partition):
			export.ExcludedGroupCount++
		case group.ExportState != topology.Exported:
			export.UnexportedGroupCount++
		case frontier != 0:
			export.LagMS = new(float64(host.Clock.Physical().Sub(frontier).Round(time.Millisecond).Milliseconds()))
		}
	}
	return export
}

func (m *Monitor) diagnoseFrontiers(view *topology.Topology) (problems Problems) {
	for _, region := range view.ListRegions() {
		if m.Placement.Host.IsFrontierStalled(region) {
			problems = append(problems, Problem{Kind: ExportStalled, Message: fmt.Sprintf(
				"a log of region %s does not reach its witnesses, so cross-region commits that involve that region fail",
				view.GetRegionName(region))})
		}
	}
	return problems
}

// describeGroupExport returns a problem if this node leads group, and that tolerates fewer losses than its region should.
func (m *Monitor) describeGroupExport(view *topology.Topology, group *topology.Group) Problems {
	status, isKnown := m.Placement.GetExportStatus(group.ID)
	if !isKnown || view.IsExcluded(group.Partition) || group.ExportState == topology.AwaitingExport ||
		status.ToleratedLosses >= view.GetTargetLosses(group.Partition.Home) {
		return nil
	}
	message := formatGroup(view, group) + " would not survive the loss of its region"
	if status.ToleratedLosses > 0 {
		message += " and another"
	}
	if len(status.UnreadyNodes) > 0 {
		message += ": it lacks the copy on " + formatNodes(view, status.UnreadyNodes...)
	}
	return Problems{{Kind: GroupUnrecoverable, Nodes: status.UnreadyNodes, Group: group.ID, Message: message}}
}

// ListExcludedTables returns the sorted, qualified names of the tables that a recovery could not keep whole if region
// were destroyed now. It only counts those in the databases to which role cannot connect.
func ListExcludedTables(
	catalog *schema.Catalog, view *topology.Topology, reports placement.Reports, region clusterid.RegionID, role schema.OID,
) []string {
	var lostSpans []kvkey.Span
	for _, partition := range view.Partitions {
		for _, entry := range partition.Entries {
			if partition.ID.Home == region && !reports.CanRecover(view.Groups[entry.Group]) {
				lostSpans = append(lostSpans, entry.Span)
			}
		}
	}
	hasLostRows := func(index *table.Index) bool {
		prefix := index.AppendPrefix(nil, region)
		return slices.ContainsFunc(lostSpans, func(span kvkey.Span) bool {
			_, hasRows := kvkey.GetIndexSpan(prefix, span)
			return hasRows
		})
	}
	names, hiddenCount := []string{}, 0
	for _, relation := range catalog.ListBaseTables() {
		partition := relation.Locality.Partition
		if relation.Locality.Kind == schema.RegionalByRow {
			partition.Home = region
		}
		switch {
		case partition.Home != region:
		case !view.IsExcluded(partition) && !slices.ContainsFunc(table.NewLayout(relation, view.Regions).Indexes, hasLostRows):
		case catalog.HasPrivilege(role, catalog.GetDatabase(catalog.GetNamespace(relation.Namespace).Database), schema.Connect):
			names = append(names, QualifyTableName(catalog, relation))
		default:
			hiddenCount++
		}
	}
	if slices.Sort(names); hiddenCount > 0 {
		names = append(names, fmt.Sprint(hiddenCount, " in other databases"))
	}
	return names
}

// QualifyTableName returns the name of relation with those of its database and schema.
func QualifyTableName(catalog *schema.Catalog, relation *schema.Table) string {
	namespace := catalog.GetNamespace(relation.Namespace)
	return catalog.GetDatabase(namespace.Database).Name + "." + namespace.Name + "." + relation.Name
}
