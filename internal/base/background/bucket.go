// Package background keeps a node's background work from delaying its requests. A Bucket bounds the rate
// of work that can wait, and a Slicer divides work that cannot. journal/design/background-work.md has the measurements.
package background

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/eventloop"
)

const (
	cpuPerSecond = time.Second
	cpuBurst     = 2 * time.Millisecond
	// wanBytesPerSecond is half of what the global log takes. A larger burst would queue full log entries
	// ahead of the closed timestamp.
	wanBytesPerSecond = 50e6
	wanBurstBytes     = 128 << 10
)

// Bucket is a token bucket whose costs may exceed its burst. It is safe for concurrent use.
type Bucket[Cost ~int | ~int64] struct {
	limiter *rate.Limiter
	// waiter admits one caller of Wait at a time, so that together they overdraw by at most one burst.
	waiter *semaphore.Weighted
}

type (
	// CPUBucket counts processor time. A node has one.
	CPUBucket = Bucket[time.Duration]
	// WANBucket counts the bytes that bulk writes add to logs that other regions receive. A node has one.
	WANBucket = Bucket[int]
)

// NewCPUBucket returns a bucket with the rate of one processor.
func NewCPUBucket() *CPUBucket { return newBucket(cpuPerSecond, cpuBurst) }

// NewWANBucket returns a bucket with a rate that every node can apply while it serves reads.
func NewWANBucket() *WANBucket { return newBucket[int](wanBytesPerSecond, wanBurstBytes) }

func newBucket[Cost ~int | ~int64](perSecond, burst Cost) *Bucket[Cost] {
	return &Bucket[Cost]{rate.NewLimiter(rate.Limit(perSecond), int(burst)), semaphore.NewWeighted(1)}
}

// TakeTokens charges cost without waiting. It returns the time until the bucket has recovered from that.
func (b *Bucket[Cost]) TakeTokens(cost Cost) (delay time.Duration) {
	now, burst := time.Now(), b.limiter.Burst()
	for rest := int(cost); rest > 0; rest -= burst {
		delay = b.limiter.ReserveN(now, min(rest, burst)).DelayFrom(now)
	}
	return delay
}

// GetBacklog returns the time until the bucket has recovered from all charges so far.
func (b *Bucket[Cost]) GetBacklog() time.Duration {
	seconds := max(-b.limiter.Tokens(), 0) / float64(b.limiter.Limit())
	return time.Duration(seconds * float64(time.Second))
}

// TryTakeTokens charges cost unless the bucket is overdrawn by more than the callers of Wait overdraw it.
// So those never starve its callers.
func (b *Bucket[Cost]) TryTakeTokens(cost Cost) bool {
	if b.limiter.Tokens() < -float64(b.limiter.Burst()) {
		return false
	}
	b.TakeTokens(cost)
	return true
}

// Wait charges cost and waits for it. Concurrent callers alternate after each burst, so a large cost
// does not delay a small one.
func (b *Bucket[Cost]) Wait(ctx context.Context, cost Cost) error {
	eventloop.Detach()
	burst := Cost(b.limiter.Burst())
	for rest := cost; rest > 0; rest -= burst {
		if b.waiter.Acquire(ctx, 1) != nil {
			return context.Cause(ctx)
		}
		err := ctxtime.Sleep(ctx, b.TakeTokens(min(rest, burst)))
		b.waiter.Release(1)
		if err != nil {
			return err
		}
	}
	return nil
}
