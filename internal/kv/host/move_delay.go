package host

import (
	"context"
	"slices"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/move"
	"regionsql/internal/kv/protocol"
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

// WaitForHandOvers waits until the global log has pinned, a pin of this node that is older than protocol.FlushDelay,
// and then for the hand-overs that may have checked for long readers before that. Both waits are bounded.
func (h *Host) WaitForHandOvers(ctx context.Context, pinned hlc.Timestamp) error {
	if _, err := h.WaitForPin(ctx, pinned, protocol.FlushDelay); err != nil {
		return err
	}
	for _, partition := range h.GetTopology().Partitions {
		if len(partition.Moves) > 0 {
			return ctxtime.Sleep(ctx, move.GetHandOverDuration(h.Clock.MaxOffset()))
		}
	}
	return nil
}
