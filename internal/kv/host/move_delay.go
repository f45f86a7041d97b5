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

// WaitForHandOvers waits until the global log has pinned, a pin of this node that is older than protocol.FlushDelay,
// and then for the hand-overs that may have checked for long readers before that. Both waits are bounded.
func (h *Host) WaitForHandOvers(ctx context.Context, pinned hlc.Timestamp) error {
	for deadline := time.Now().Add(protocol.FlushDelay); time.Now().Before(deadline); {
		if _, pinsByNode := h.getReportedState(); slices.Contains(pinsByNode[h.Node].Timestamps, pinned) {
			break
		}
		if err := ctxtime.Sleep(ctx, pinPollInterval); err != nil {
			return err
		}
	}
	for _, partition := range h.GetTopology().Partitions {
		if len(partition.Moves) > 0 {
			return ctxtime.Sleep(ctx, move.GetHandOverDuration(h.Clock.MaxOffset()))
		}
	}
	return nil
}
