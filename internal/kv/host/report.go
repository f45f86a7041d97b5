package host

import (
	"slices"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/global"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
)

// watermarkInterval paces the reports without new pins, each of which every node must apply.
const watermarkInterval = time.Second

// maxStalledPinAge bounds how long a partitioned region keeps the others from reclaiming overwritten rows.
const maxStalledPinAge = 6 * time.Hour

// getReportedState returns a copy of the watermarks and of every node's pins.
func (h *Host) getReportedState() (replica.Watermarks, map[clusterid.NodeID]global.PinList) {
	r := h.getGlobal()
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.global.GetReportedState()
}

// maybeSendReport reports whatever the applied global log does not show yet, so a lost report is
// simply repeated and an idle node sends none.
func (h *Host) maybeSendReport() {
	resolved, pinsByNode := h.getReportedState()
	now := h.Clock.Now()
	report := global.Report{Node: h.Node, Resolved: replica.Watermarks{}}
	if registry := h.registry.Load(); registry != nil {
		report.Pins.Timestamps = (*registry).ListSnapshots(now.Add(-protocol.PinAge))
	}
	for group, r := range h.getReplicas() {
		if stalled := r.detectStalledClosed(now); stalled != 0 {
			report.Pins.Timestamps = append(report.Pins.Timestamps, stalled, min(stalled, r.findOldestLocalIntent()-1))
		}
		if watermark := r.getWatermark(resolved[group]); watermark > resolved[group] {
			report.Resolved[group] = watermark
		}
	}
	if h.getLeaderHint(clusterid.GlobalGroup) == h.Node {
		for id, group := range h.GetTopology().Groups {
			// A group that was recovered, or whose region was dropped, has retired without a last watermark.
			if len(group.Voters) == 0 && resolved[id] < hlc.MaxTimestamp {
				report.Resolved[id] = hlc.MaxTimestamp
			}
		}
	}
	report.Pins.ReportedAt = h.Clock.Now()
	slices.Sort(report.Pins.Timestamps)
	report.Pins.Timestamps = slices.Compact(report.Pins.Timestamps)
	areWatermarksDue := len(report.Resolved) > 0 && time.Since(h.watermarksSentAt) >= watermarkInterval
	if areWatermarksDue || report.Pins.NeedsReport(pinsByNode[h.Node]) {
		h.watermarksSentAt = time.Now()
		h.sendToGlobalLeader(&leaderBatch{reports: []global.Report{report}})
	}
}

// detectStalledClosed returns the closed timestamp of a regional replica if it has not advanced since the
// previous call, or else zero. Bounded-stale reads of a partitioned region's rows run at that timestamp,
// and need the schema and the other rows that they join at it.
func (r *Replica) detectStalledClosed(now hlc.Timestamp) hlc.Timestamp {
	closed, previous := r.closed.Get(), r.closedAtLastReport
	r.closedAtLastReport = closed
	age := now.Sub(closed)
	if r.regional == nil || closed != previous || age < protocol.PinAge || age > maxStalledPinAge {
		return 0
	}
	return closed
}

// findOldestLocalIntent returns the timestamp just below which a stalled replica serves a row with an undecided write.
func (r *Replica) findOldestLocalIntent() hlc.Timestamp {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if !r.state.IsLoaded {
		return hlc.MaxTimestamp
	}
	return r.state.Versions.FindOldestLocalIntent()
}

func (r *Replica) getWatermark(logged hlc.Timestamp) hlc.Timestamp {
	if r.regional == nil {
		return 0
	}
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.regional.GetWatermark(logged, r.readTimeLocked())
}
