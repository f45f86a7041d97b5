package health

import (
	"slices"

	"regionsql/internal/kv"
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
}

// DescribeExport asks no other node.
func (m *Monitor) DescribeExport(region kv.RegionID) RegionExport {
	view := m.Placement.Registry.Get()
	policy := view.GetExportPolicy(region)
	export := RegionExport{
		Setting: policy.FormatExportSetting(), ToleratedLosses: view.GetTargetLosses(region),
		EnforcedLosses: policy.EnforcedLosses,
	}
	for _, group := range view.ListGroups() {
		if group.Partition.Home == region && !view.IsExcluded(group.Partition) && !view.LimitsFrontier(group) {
			export.UnexportedGroupCount++
		}
	}
	return export
}

// ListExcludedTables returns the sorted, qualified names of the tables whose rows in region have no copy elsewhere.
func ListExcludedTables(catalog *schema.Catalog, view *topology.Topology, region kv.RegionID) []string {
	names := []string{}
	for _, relation := range catalog.ListBaseTables() {
		if slices.ContainsFunc(table.NewLayout(relation, view.Regions).ListPartitions(), func(partition kv.Partition) bool {
			return partition.Home == region && view.IsExcluded(partition)
		}) {
			names = append(names, QualifyTableName(catalog, relation))
		}
	}
	slices.Sort(names)
	return names
}

// QualifyTableName returns the name of relation with those of its database and schema.
func QualifyTableName(catalog *schema.Catalog, relation *schema.Table) string {
	namespace := catalog.GetNamespace(relation.Namespace)
	return catalog.GetDatabase(namespace.Database).Name + "." + namespace.Name + "." + relation.Name
}
