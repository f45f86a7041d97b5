package global

import (
	"maps"
	"slices"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/replica"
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

// Report is what a node tells all others through the global log.
type Report struct {
	Node     kv.NodeID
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

// ReceiveReport logs report if this replica leads.
func (m *Machine) ReceiveReport(report *Report) {
	if m.leadership != nil && report.Pins.ReportedAt > m.leadership.lastReportTimes[report.Node] {
		m.leadership.lastReportTimes[report.Node] = report.Pins.ReportedAt
		m.AppendCommand(report)
	}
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
func (m *Machine) GetReportedState() (replica.Watermarks, map[kv.NodeID]PinList) {
	return maps.Clone(m.resolved), maps.Clone(m.pins)
}
