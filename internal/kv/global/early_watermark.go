package global

import (
	"regionsql/internal/hlc"
	"regionsql/internal/kv/frontier"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
	"regionsql/internal/topology"
)

// earlyWatermarkCommand replaces some entries of frontier.State.EarlyWatermarks.
type earlyWatermarkCommand struct{ frontier.Watermarks }

func (*earlyWatermarkCommand) GetKind() replica.CommandKind { return replica.KindEarlyWatermark }

// logEarlyWatermarks logs each queued early watermark once its own group is exported through ComputedAt. It also waits
// until the replicas flush through that timestamp, since they could not use it before, and it replaces its predecessor.
func (m *Machine) logEarlyWatermarks(view *topology.Topology, now hlc.Timestamp) {
	gate, admitted := &m.leadership.gate, frontier.Watermarks(nil)
	flushed := now.Add(-protocol.FlushDelay - 2*m.MaxOffset)
	for id, queued := range gate.earlyWatermarks {
		switch group := view.Groups[id]; {
		case group == nil || !view.LimitsFrontier(group) || queued.Resolved <= m.resolved[id]:
		case queued.ComputedAt > min(flushed, gate.computeExported(view, group)):
			continue
		default:
			admitted = admitted.Merge(frontier.Watermarks{id: queued})
		}
		delete(gate.earlyWatermarks, id)
	}
	if admitted != nil {
		m.AppendCommand(&earlyWatermarkCommand{admitted})
	}
}

func (g *exportGate) computeExported(view *topology.Topology, group *topology.Group) hlc.Timestamp {
	return g.progress.ComputeExported(view, group, max(view.GetExportPolicy(group.Partition.Home).EnforcedLosses, 1))
}
