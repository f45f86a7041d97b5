// Package ctxtime provides delays that a context can cancel.
package ctxtime

import (
	"context"
	"time"

	"regionsql/internal/base/eventloop"
)

// Sleep waits until duration has passed or ctx is cancelled, and returns the cause of the cancellation, if any.
func Sleep(ctx context.Context, duration time.Duration) error {
	if duration > 0 {
		eventloop.Sleep(ctx, duration)
	}
	return context.Cause(ctx)
}
