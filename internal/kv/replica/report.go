package replica

import (
	"maps"
	"slices"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

const (
	// pinLifetime is how long a node's pins outlive its last report.
	pinLifetime = time.Minute
	// watermarkInterval paces the reports without new pins, each of which every node must apply.
	watermarkInterval = time.Second
)

// watermarks holds, for each regional group, a timestamp at or below which it has logged the
// outcome of every prepare and accepts no more. They tell when outcomes and records can be dropped,
// at no cost per transaction.
type watermarks map[kv.GroupID]hlc.Timestamp

func (w *watermarks) Code(c *codec.Codec) { codec.Map(c, w, codec.Uint, codec.Int) }

// pinList is the sorted snapshots of one node's long transactions.
type pinList struct {
	reportedAt hlc.Timestamp
	timestamps []hlc.Timestamp
}

func (p *pinList) Code(c *codec.Codec) {
	codec.Int(c, &p.reportedAt)
	codec.Slice(c, &p.timestamps, codec.Int)
}

// report is what a node tells all others through the global log.
type report struct {
	node     kv.NodeID
	pins     pinList
	resolved watermarks
}

func (*report) getKind() commandKind { return kindReport }

func (m *report) Code(c *codec.Codec) {
	codec.Uint(c, &m.node)
	m.pins.Code(c)
	m.resolved.Code(c)
}

func (m *report) applyLocked(r *Replica, _ uint64) {
	global := r.global
	if m.pins.reportedAt > global.pins[m.node].reportedAt {
		global.pins[m.node] = m.pins
	}
	for group, watermark := range m.resolved {
		global.resolved[group] = max(global.resolved[group], watermark)
	}
}

// getReportedState returns a copy of the watermarks and of every node's pins.
func (r *Replica) getReportedState() (watermarks, map[kv.NodeID]pinList) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return maps.Clone(r.global.resolved), maps.Clone(r.global.pins)
}

// maybeSendReport reports whatever the applied global log does not show yet, so a lost report is
// simply repeated and an idle node sends none.
func (h *Host) maybeSendReport() {
	resolved, pins := h.getGlobal().getReportedState()
	now := h.Clock.Now()
	message := report{node: h.Node, pins: pinList{reportedAt: now}, resolved: watermarks{}}
	if registry := h.registry.Load(); registry != nil {
		message.pins.timestamps = (*registry).ListSnapshots(now.Add(-protocol.PinAge))
	}
	for _, r := range h.getReplicas() {
		if watermark := r.getWatermark(resolved[r.group.ID]); watermark > resolved[r.group.ID] {
			message.resolved[r.group.ID] = watermark
		}
	}
	logged := pins[h.Node]
	arePinsLogged := slices.Equal(logged.timestamps, message.pins.timestamps) &&
		(len(logged.timestamps) == 0 || now.Sub(logged.reportedAt) < pinLifetime/4)
	if len(message.resolved) > 0 && time.Since(h.watermarksSentAt) >= watermarkInterval || !arePinsLogged {
		h.watermarksSentAt = time.Now()
		h.sendToGlobalLeader(&leaderBatch{reports: []report{message}})
	}
}

// getWatermark returns the group's watermark if this replica leads it and the logged one is too
// low to release everything; otherwise zero.
func (r *Replica) getWatermark(logged hlc.Timestamp) hlc.Timestamp {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	watermark := r.host.Clock.Now()
	if r.global != nil || !r.hasLeaseLocked() || r.leader.lastActivity <= logged {
		return 0
	}
	for pending := range r.listRoundsLocked {
		watermark = min(watermark, pending.timestamp-1)
	}
	return watermark
}
