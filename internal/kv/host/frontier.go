package host

import (
	"slices"
	"sync"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/frontier"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/replication/witness"
)

// GetExports returns what this node's replica of the global log records about exports. It takes no mutex. A topology
// that is read afterwards reflects at least the same entries.
func (h *Host) GetExports() *frontier.State { return h.exports.Load() }

// GetLoggedFrontier returns the frontier of region in this node's replica of the global log (X1). It takes no mutex.
func (h *Host) GetLoggedFrontier(region clusterid.RegionID) hlc.Timestamp {
	return h.GetExports().Regions[region].Frontier
}

// localWitnesses is the progress of this node's witnesses.
type localWitnesses struct {
	mutex    sync.Mutex
	progress frontier.Progress
	// lastReports are those of the last of reportCount syncs.
	lastReports []frontier.Report
	reportCount int
}

// ReportWitnessSync reports the closed timestamps that one sync of this node's witness log has made durable. It neither
// blocks nor keeps synced.
func (h *Host) ReportWitnessSync(synced []witness.Progress) {
	reports := make([]frontier.Report, 0, len(synced))
	for _, progress := range synced {
		if progress.Group != clusterid.GlobalGroup {
			id := frontier.Witness{Group: progress.Group, Node: h.Node}
			reports = append(reports, frontier.Report{Witness: id, Closed: progress.Closed})
		}
	}
	if len(reports) == 0 {
		return
	}
	w := &h.witnesses
	w.mutex.Lock()
	w.progress.AddReports(reports)
	previous, sequence := w.lastReports, w.reportCount
	w.lastReports, w.reportCount = reports, sequence+1
	w.mutex.Unlock()
	h.sendWitnessReports(reports, previous, sequence)
}

// listWitnessReports returns the last report of each of this node's witnesses. They are repeated periodically, since
// a group without a leader causes no further sync.
func (h *Host) listWitnessReports() (reports []frontier.Report) {
	h.witnesses.mutex.Lock()
	defer h.witnesses.mutex.Unlock()
	h.witnesses.progress.DropUnlisted(h.GetTopology())
	for id, closed := range h.witnesses.progress {
		reports = append(reports, frontier.Report{Witness: id, Closed: closed})
	}
	return reports
}

// IsFrontierStalled reports whether global commits wait for the frontier of region, and that trails the global log by
// more than protocol.MaxExportWait.
func (h *Host) IsFrontierStalled(region clusterid.RegionID) bool {
	lag := min(h.globalDecided.Get(), h.Clock.Latest()).Sub(h.GetLoggedFrontier(region))
	return lag > protocol.MaxExportWait+h.Clock.MaxOffset() && h.GetTopology().GetExportPolicy(region).EnforcedLosses > 0
}

// noteExportWait makes this node's regional leaders close timestamps frequently for the next few seconds. Every group
// of a region limits its frontier, the idle ones too.
func (h *Host) noteExportWait() {
	for _, r := range h.getReplicas() {
		if log := r.log.Load(); log != nil && r.state.Group.Partition.Home == h.Region {
			(*log).NoteExportWait()
		}
	}
}

// hasLocalParticipant reports whether record has waited for the frontier of this node's region.
func (h *Host) hasLocalParticipant(record *protocol.CommitRecord) bool {
	view := h.GetTopology()
	return slices.ContainsFunc(record.Participants, func(participant protocol.Participant) bool {
		group := view.Groups[participant.Group]
		return group != nil && group.Partition.Home == h.Region && view.LimitsFrontier(group)
	})
}

// observeExportLag follows each global entry.
func (h *Host) observeExportLag() {
	isLagging := false
	if h.GetTopology().GetExportPolicy(h.Region).EnforcedLosses > 0 {
		isLagging = h.exportLag.Observe(h.GetLoggedFrontier(h.Region), h.Clock.Now())
	}
	h.isExportLagging.Store(isLagging)
}

// mustPauseForExport reports whether moves and bulk writes must add nothing to the log of a group of this node's
// region. They could send it faster than its witnesses receive it, which would delay every commit that involves the region.
func (h *Host) mustPauseForExport(id clusterid.GroupID) bool {
	view := h.GetTopology()
	group := view.Groups[id]
	return h.isExportLagging.Load() && group != nil && view.LimitsFrontier(group)
}
