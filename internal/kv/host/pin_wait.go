package host

import (
	"context"
	"slices"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/global"
)

// clusterPinOwner is no node, so its pins outlast every restart.
const clusterPinOwner clusterid.NodeID = 0

// SetClusterPins replaces the pins that belong to no node by the sorted timestamps, each of which is still pinned.
// It is best effort, and the pins expire a minute after the last call.
func (h *Host) SetClusterPins(timestamps []hlc.Timestamp) {
	_, pinsByNode := h.getReportedState()
	report := global.Report{Node: clusterPinOwner, Pins: global.PinList{ReportedAt: h.Clock.Now(), Timestamps: timestamps}}
	if report.Pins.NeedsReport(pinsByNode[clusterPinOwner]) {
		h.sendToGlobalLeader(&leaderBatch{reports: []global.Report{report}})
	}
}

const pinPollInterval = 20 * time.Millisecond

// WaitForPin reports whether the global log shows pinned, a pin of this node, within timeout.
func (h *Host) WaitForPin(ctx context.Context, pinned hlc.Timestamp, timeout time.Duration) (isLogged bool, err error) {
	for deadline := time.Now().Add(timeout); err == nil; err = ctxtime.Sleep(ctx, pinPollInterval) {
		_, pinsByNode := h.getReportedState()
		if !time.Now().Before(deadline) {
			return false, nil
		}
		if slices.Contains(pinsByNode[h.Node].Timestamps, pinned) {
			return true, nil
		}
	}
	return false, err
}
