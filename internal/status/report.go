package status

import (
	"context"
	"encoding/json"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv/host"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/placement"
	"regionsql/internal/sql"
	"regionsql/internal/transport"
)

// maxReportedKeys bounds the hot keys of one node.
const maxReportedKeys = 100

// nodeReport is what one node contributes to the page. It travels as JSON, so that releases may add
// fields during a rolling upgrade.
type nodeReport struct {
	placement.NodeReport
	Version string
	SQL     sql.Totals
	Peers   []transport.PeerStats
	HotKeys []host.KeyLoad
}

func (p *Page) serveReport(request transport.Request) {
	host := p.Placement.Host
	// An error yields an empty reply, which the caller takes for no reply.
	reply, _ := json.Marshal(nodeReport{
		NodeReport: *p.Placement.BuildReport(), Version: p.Version, SQL: p.Engine.GetTotals(),
		Peers: host.Transport.GetStats(), HotKeys: host.ListHotKeys(maxReportedKeys),
	})
	request.Reply(reply)
}

func (p *Page) collectReports(ctx context.Context) map[clusterid.NodeID]*nodeReport {
	host, reports := p.Placement.Host, map[clusterid.NodeID]*nodeReport{}
	for node, reply := range host.PollNodes(ctx, host.GetTopology().ListNodes(), protocol.MethodGetStatusReport, nil) {
		if report := new(nodeReport); json.Unmarshal(reply, report) == nil {
			reports[node] = report
		}
	}
	return reports
}

func toMilliseconds(duration time.Duration) float64 { return duration.Seconds() * 1000 }
