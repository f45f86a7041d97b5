package host

import (
	"context"
	"slices"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/hlc"
)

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
