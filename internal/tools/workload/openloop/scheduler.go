// Package openloop starts operations at Poisson arrival times, however long
// earlier operations take.
package openloop

import (
	"context"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"regionsql/internal/base/workerpool"
)

// tickInterval bounds how late an operation starts. The delay counts toward its
// latency. A shorter interval costs a wake-up of the process for each tick.
const tickInterval = 250 * time.Microsecond

// A stream with bursts runs at burstFactor times its mean rate for the first burstDuration of each burstPeriod.
const (
	burstPeriod   = 5 * time.Second
	burstDuration = 500 * time.Millisecond
	burstFactor   = 1.5
)

// Stream is a Poisson process.
type Stream struct {
	// Rate is the mean number of arrivals per second.
	Rate float64
	// HasBursts concentrates the arrivals in periodic bursts, at the same mean rate.
	HasBursts bool
	// GetFactor, if set, multiplies Rate at each offset, instead of HasBursts. It is positive.
	GetFactor func(offset time.Duration) float64
	// Start is the offset at which arrivals begin.
	Start time.Duration
	// Seed determines the arrival times and the seeds passed to Run.
	Seed uint64
	// Run is called concurrently, once for each arrival.
	Run func(scheduled time.Duration, seed uint64)
}

// Scheduler runs streams. Its times are offsets from its origin.
type Scheduler struct {
	origin      time.Time
	ownsProcess bool

	mutex       sync.Mutex
	waiters     map[int64][]chan bool // by the tick that wakes them
	nextTick    int64
	isStopped   bool
	isCancelled bool
}

// NewScheduler returns a scheduler whose offsets count from origin, which may be in the future.
// ownsProcess says that the process only drives load, in real time: the scheduler
// then uses a precise system timer.
func NewScheduler(origin time.Time, ownsProcess bool) *Scheduler {
	now := time.Now()
	monotonicOrigin := now.Add(origin.Sub(now))
	return &Scheduler{origin: monotonicOrigin, ownsProcess: ownsProcess, waiters: map[int64][]chan bool{}}
}

// Now returns the current offset.
func (s *Scheduler) Now() time.Duration { return time.Since(s.origin) }

// SleepUntil blocks until offset, or the end of the run if that is earlier. It returns false if the run was cancelled.
func (s *Scheduler) SleepUntil(offset time.Duration) bool {
	tick := int64(offset/tickInterval) + 1
	s.mutex.Lock()
	if s.isStopped || tick < s.nextTick {
		defer s.mutex.Unlock()
		return !s.isCancelled
	}
	wake := make(chan bool, 1)
	s.waiters[tick] = append(s.waiters[tick], wake)
	s.mutex.Unlock()
	return <-wake
}

// Run starts every arrival before the offset end, or until ctx ends, and waits for them to return.
func (s *Scheduler) Run(ctx context.Context, end time.Duration, streams []Stream) error {
	workers := workerpool.Pool[arrival]{RunTask: arrival.run, MaxIdleCount: math.MaxInt, ClaimCount: workerClaimCount}
	defer workers.CloseAndWait()
	defer func() { s.stop(s.Now() < end) }()
	newTicker := newRuntimeTicker
	if s.ownsProcess {
		newTicker = newSystemTicker
	}
	ticker, err := newTicker(s.origin)
	if err != nil {
		return err
	}
	defer ticker.Stop()

	var generators []*generator
	for _, stream := range streams {
		if stream.Rate > 0 {
			generators = append(generators, newGenerator(stream))
		}
	}
	for now := time.Duration(0); now < end && ctx.Err() == nil; {
		if err := ticker.wait(); err != nil {
			return err
		}
		// Catching up tick by tick keeps the streams interleaved, so that a full pool favours none.
		for target := min(s.Now(), end); now < target; {
			now = min(now+tickInterval, target)
			s.wakeWaiters(now)
			for _, generator := range generators {
				generator.startArrivals(now, &workers)
			}
		}
	}
	return ctx.Err()
}

func (s *Scheduler) wakeWaiters(now time.Duration) {
	due := make([]chan bool, 0, 64)
	s.mutex.Lock()
	for ; s.nextTick <= int64(now/tickInterval); s.nextTick++ {
		due = append(due, s.waiters[s.nextTick]...)
		delete(s.waiters, s.nextTick)
	}
	s.mutex.Unlock()
	for _, wake := range due {
		wake <- true
	}
}

func (s *Scheduler) stop(isCancelled bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.isStopped, s.isCancelled = true, isCancelled
	for _, waiters := range s.waiters {
		for _, wake := range waiters {
			wake <- !isCancelled
		}
	}
}

type generator struct {
	Stream
	random *rand.Rand
	next   time.Duration
}

func newGenerator(stream Stream) *generator {
	g := &generator{Stream: stream, random: rand.New(rand.NewPCG(stream.Seed, 0)), next: stream.Start}
	g.advance()
	return g
}

func (g *generator) advance() {
	const maxGapSeconds = 1e9 // keeps the conversion from overflowing at a tiny rate
	g.next += time.Duration(min(g.random.ExpFloat64()/g.getRateAt(g.next), maxGapSeconds) * float64(time.Second))
}

func (s *Stream) getRateAt(offset time.Duration) float64 {
	const burstFraction = float64(burstDuration) / float64(burstPeriod)
	switch {
	case s.GetFactor != nil:
		return s.Rate * s.GetFactor(offset)
	case !s.HasBursts:
		return s.Rate
	case offset%burstPeriod < burstDuration:
		return s.Rate * burstFactor
	}
	return s.Rate * (1 - burstFraction*burstFactor) / (1 - burstFraction)
}

// workerClaimCount keeps the scheduler from waiting for the pool's mutex during a burst of arrivals.
const workerClaimCount = 64

type arrival struct {
	stream    *Stream
	scheduled time.Duration
	seed      uint64
}

func (a arrival) run() { a.stream.Run(a.scheduled, a.seed) }

func (g *generator) startArrivals(now time.Duration, workers *workerpool.Pool[arrival]) {
	for ; g.next < now; g.advance() {
		workers.StartTask(arrival{&g.Stream, g.next, g.random.Uint64()})
	}
}
