package status

import (
	"cmp"
	"slices"

	"regionsql/internal/clusterid"
	"regionsql/internal/health"
	"regionsql/internal/kv/host"
	"regionsql/internal/kvkey"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

const (
	maxHotRows = 10
	// minHotRowSamples omits the rows that were sampled by chance.
	minHotRowSamples = 3
)

// HotRow is an index entry that many requests read or write by its whole key.
type HotRow struct {
	Table string `json:"table"`
	// Index is empty for the primary index.
	Index             string  `json:"index"`
	Home              string  `json:"home"`
	Key               string  `json:"key"`
	RequestsPerSecond float64 `json:"requestsPerSecond"`
	// These count the requests that lock, by the kind of their transaction's commit.
	LocalWritesPerSecond  float64 `json:"localWritesPerSecond"`
	GlobalWritesPerSecond float64 `json:"globalWritesPerSecond"`
	// LockWaitMS is the mean over all requests.
	LockWaitMS float64 `json:"lockWaitMs"`
}

func sumKeyLoads(reports map[clusterid.NodeID]*nodeReport) map[string]host.KeyLoad {
	sums := map[string]host.KeyLoad{}
	for _, report := range reports {
		for _, load := range report.HotKeys {
			sums[string(load.Key)] = load.Add(sums[string(load.Key)])
		}
	}
	return sums
}

// listHotRows omits the tables that user may not read, because keys are values of rows.
func (p *Page) listHotRows(catalog *schema.Catalog, reports map[clusterid.NodeID]*nodeReport, user string) []HotRow {
	view, role, rows := p.Placement.Host.GetTopology(), catalog.FindRole(user), []HotRow{}
	indexes := table.NewIndexDirectory(catalog, view.Regions)
	for _, load := range sumKeyLoads(reports) {
		index := indexes.FindIndex(load.Key)
		if load.SampleCount < minHotRowSamples || index == nil || role == nil ||
			!catalog.CanReadRows(role.OID, index.Layout.Table) {
			continue
		}
		row := HotRow{
			Table:                health.QualifyTableName(catalog, index.Layout.Table),
			Home:                 view.GetRegionName(kvkey.GetPartition(load.Key).Home),
			Key:                  index.FormatKeyValues(nil, load.Key[kvkey.IndexPrefixLength:]),
			RequestsPerSecond:    load.RequestsPerSecond,
			LocalWritesPerSecond: load.LocalWritesPerSecond, GlobalWritesPerSecond: load.GlobalWritesPerSecond,
			LockWaitMS: 1000 * load.MeanWaiters / load.RequestsPerSecond,
		}
		if !index.IsPrimary() {
			row.Index = index.Name
		}
		rows = append(rows, row)
	}
	slices.SortFunc(rows, func(a, b HotRow) int {
		return cmp.Or(cmp.Compare(b.RequestsPerSecond, a.RequestsPerSecond), cmp.Compare(a.Key, b.Key))
	})
	return rows[:min(len(rows), maxHotRows)]
}
