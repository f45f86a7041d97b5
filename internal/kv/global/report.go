package global

import (
	"maps"
	"slices"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/frontier"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/topology"
)

// pinLifetime is how long a node's pins outlive its last report.
const pinLifetime = time.Minute

// PinList is the sorted snapshots of one node's long transactions.
type PinList struct {
	ReportedAt hlc.Timestamp
	Timestamps []hlc.Timestamp
}

// Code implements codec.Message.
func (p *PinList) Code(c *codec.Codec) {
	codec.Int(c, &p.ReportedAt)
	codec.Slice(c, &p.Timestamps, codec.Int)
}

// NeedsReport reports whether p differs from the node's logged pins, or those need a renewal.
func (p *PinList) NeedsReport(logged PinList) bool {
	if !slices.Equal(p.Timestamps, logged.Timestamps) {
		return true
	}
	return len(p.Timestamps) > 0 && p.ReportedAt.Sub(logged.ReportedAt) >= pinLifetime/4
}

// Report is what a node tells all others through the global log. Pins.ReportedAt is read after Resolved is computed.
type Report struct {
	Node     clusterid.NodeID
	Pins     PinList
	Resolved replica.Watermarks
}

// GetKind implements replica.Command.
func (*Report) GetKind() replica.CommandKind { return replica.KindReport }

// Code implements codec.Message.
func (r *Report) Code(c *codec.Codec) {
	codec.Uint(c, &r.Node)
	r.Pins.Code(c)
	r.Resolved.Code(c)
}

// ReceiveReport logs the pins of report and queues its watermarks, if this replica leads.
func (m *Machine) ReceiveReport(report *Report) {
	l := m.leadership
	if l == nil || report.Pins.ReportedAt <= l.lastReportTimes[report.Node] {
		return
	}
	l.lastReportTimes[report.Node] = report.Pins.ReportedAt
	m.AppendCommand(&Report{Node: report.Node, Pins: report.Pins})
	for group, watermark := range report.Resolved {
		received := frontier.Watermark{Resolved: watermark, ComputedAt: report.Pins.ReportedAt}
		// The older one stays, or else a frontier that lags by more than the reports' interval would admit none.
		if _, isWaiting := l.gate.watermarks[group]; !isWaiting {
			l.gate.watermarks[group] = received
		} else if _, isWaiting := l.gate.earlyWatermarks[group]; !isWaiting {
			l.gate.earlyWatermarks[group] = received
		}
	}
}

func (m *Machine) logExportedWatermarks(view *topology.Topology) {
	gate, admitted := &m.leadership.gate, replica.Watermarks{}
	for id, waiting := range gate.watermarks {
		if m.followsUnreportedGroup(view, view.Groups[id]) {
			continue
		}
		status := gate.admitWatermark(view, view.Groups[id], waiting.ComputedAt)
		if status == protocol.OK {
			admitted[id] = waiting.Resolved
		}
		if status != protocol.NotExported {
			delete(gate.watermarks, id)
		}
	}
	if len(admitted) > 0 {
		m.AppendCommand(&Report{Resolved: admitted})
	}
}

// followsUnreportedGroup reports whether group was created after the last watermark of an exported group of its region.
// That one may be lost. With k = 0, a watermark of group would then raise Required above the end of the lost log.
func (m *Machine) followsUnreportedGroup(view *topology.Topology, group *topology.Group) bool {
	if group == nil || m.exports.CreatedAt[group.ID] <= m.leadership.gate.regions[group.Partition.Home].Frontier {
		return false
	}
	for id, other := range view.Groups {
		if other.Partition.Home == group.Partition.Home && other.ExportState == topology.Exported && len(other.Voters) > 0 &&
			max(m.resolved[id], m.exports.CreatedAt[id]) < m.exports.CreatedAt[group.ID] {
			return true
		}
	}
	return false
}

// admitWatermark is checkDependency for a watermark of group, followed after OK by recordDependency.
func (g *exportGate) admitWatermark(
	view *topology.Topology, group *topology.Group, computedAt hlc.Timestamp,
) protocol.Status {
	switch {
	case group == nil, view.IsFenced(group.ID) && len(group.Voters) > 0:
		return protocol.Discarded
	case len(group.Voters) == 0, view.IsExcluded(group.Partition):
		return protocol.OK
	}
	dependency := protocol.ExportDependency{Region: group.Partition.Home, Since: computedAt, Through: computedAt}
	status := g.checkDependency(view, dependency)
	if status == protocol.OK {
		g.recordDependency(dependency)
	}
	return status
}

func (m *Machine) applyReport(report *Report) {
	if report.Pins.ReportedAt > m.pins[report.Node].ReportedAt {
		m.pins[report.Node] = report.Pins
	}
	for group, watermark := range report.Resolved {
		m.resolved[group] = max(m.resolved[group], watermark)
	}
}

// GetReportedState returns a copy of the watermarks and of every node's pins. It only reads.
func (m *Machine) GetReportedState() (replica.Watermarks, map[clusterid.NodeID]PinList) {
	return maps.Clone(m.resolved), maps.Clone(m.pins)
}
