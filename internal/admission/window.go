package admission

import (
	"time"
)

const (
	tickInterval = 25 * time.Millisecond
	// A tick is late if even its fastest call or probe has queued for longer than is tolerated. A lost packet or a
	// descheduled processor delays only some, so only minLateTickCount of them in a row are a standing queue.
	minLateTickCount = 4
	// The estimate of a destination's throughput covers minRateTickCount ticks, or two durations of a call if that is longer.
	minRateTickCount, maxRateTickCount = 16, 96

	// Other regions yield to the destination's own, whose transactions have the shorter objective.
	toleratedNearbyDelay  = 50 * time.Millisecond
	toleratedDistantDelay = 35 * time.Millisecond
	// A slow disk that is not saturated gains nothing from fewer writes. So a window only stops growing at
	// toleratedLogDelay, and shrinks from maxLogDelay.
	toleratedLogDelay = 250 * time.Millisecond
	maxLogDelay       = 750 * time.Millisecond

	// A window that delays transactions grows by growthFactor in each round of calls, or doubles while it finds no queue.
	emptyQueueGrowthFactor = 2
	emptyQueueDelay        = 10 * time.Millisecond

	minCallLimit = 16
	// extraCallCount calls of each gateway may queue beyond the tolerated delay. So the windows of all converge to equal rates.
	extraCallCount = 8
)

// CallResult describes a call that has ended.
type CallResult struct {
	// Duration includes all attempts.
	Duration time.Duration
	// HasDelay is set if the first attempt was answered. Delay is then Duration without the round trip, and without the
	// waits for locks and timestamps that the replica has reported.
	HasDelay bool
	Delay    time.Duration
	// IncludesLog is set if Delay includes the logging of an entry.
	IncludesLog bool
	IsDistant   bool
}

// minimum is the lowest of some durations. The zero value has none.
type minimum struct {
	value time.Duration
	isSet bool
}

func (m *minimum) add(value time.Duration) {
	if !m.isSet || value < m.value {
		*m = minimum{value, true}
	}
}

// window chooses the number of calls that may be under way. It has no limit until the destination has a standing
// queue, so that waits for the WAN never count as load. The limit is then, by Little's law, the measured throughput
// times the duration that the calls would have with only the tolerated queue.
type window struct {
	// limit is 0 if there is none.
	limit     int
	isDistant bool

	// These describe the current tick.
	startedAt                  time.Time
	endedCount                 int
	totalDuration              time.Duration
	minQueueDelay, minLogDelay minimum

	// ticks is a ring of the latest ticks.
	ticks     [maxRateTickCount]tickSummary
	tickIndex int
	// These count consecutive late ticks. A tick without a sample changes neither.
	lateQueueTickCount, lateLogTickCount int
	// logExcess is by how much the latest tick that logged was late, at loggedAt.
	logExcess time.Duration
	loggedAt  time.Time
	// meanDuration is that of the latest tick in which a call ended.
	meanDuration time.Duration
	lastNeededAt time.Time
}

type tickSummary struct {
	duration time.Duration
	// toleratedTime is the total duration of the calls that ended, without their excessive delay.
	toleratedTime time.Duration
}

func (w *window) recordCall(result CallResult) {
	w.endedCount++
	w.totalDuration += result.Duration
	if !result.HasDelay {
		return
	}
	w.isDistant = result.IsDistant
	w.recordQueueDelay(result.Delay)
	if result.IncludesLog {
		w.minLogDelay.add(result.Delay)
	}
}

func (w *window) recordQueueDelay(delay time.Duration) { w.minQueueDelay.add(delay) }

func (w *window) hasStandingQueue() bool {
	return max(w.lateQueueTickCount, w.lateLogTickCount) >= minLateTickCount
}

// endTick updates limit. localDelay is the wait for the gateway's own processors, which every sample includes.
func (w *window) endTick(localDelay time.Duration, callCount int, hasWaiters bool) {
	now := time.Now()
	if w.limit == 0 && callCount < minCallLimit || w.startedAt.IsZero() {
		*w = window{isDistant: w.isDistant, startedAt: now}
		return
	}
	hasSample, duration := w.minQueueDelay.isSet, now.Sub(w.startedAt)
	factor := growthFactor
	if w.minQueueDelay.value < emptyQueueDelay+localDelay && w.minLogDelay.value < toleratedLogDelay/2 {
		factor = emptyQueueGrowthFactor
	}
	w.summarizeTick(localDelay, now)

	grownLimit := w.limit
	if hasWaiters {
		// The effect of a larger window shows only after a call's duration.
		grownLimit += 1 + int((factor-1)*float64(w.limit)*duration.Seconds()/max(w.meanDuration, duration).Seconds())
	}
	switch {
	case !hasSample:
	case w.hasStandingQueue() && w.limit == 0:
		w.limit = min(w.computeLimit(), callCount+extraCallCount)
	case w.hasStandingQueue():
		w.limit = min(w.computeLimit(), grownLimit)
	case w.lateQueueTickCount+w.lateLogTickCount == 0:
		w.limit = grownLimit
	}
	if hasWaiters || hasSample && w.hasStandingQueue() {
		w.lastNeededAt = now
	} else if now.Sub(w.lastNeededAt) >= recoveryTime {
		w.limit = 0
	}
}

// summarizeTick moves the samples of the current tick to ticks and to the counts of late ticks.
func (w *window) summarizeTick(localDelay time.Duration, now time.Time) {
	toleratedDelay := toleratedNearbyDelay
	if w.isDistant {
		toleratedDelay = toleratedDistantDelay
	}
	queueExcess := countLateTick(w.minQueueDelay, toleratedDelay+localDelay, &w.lateQueueTickCount)
	if w.minLogDelay.isSet {
		w.logExcess, w.loggedAt = countLateTick(w.minLogDelay, toleratedLogDelay+localDelay, &w.lateLogTickCount), now
	} else if now.Sub(w.loggedAt) >= recoveryTime+w.logExcess {
		w.logExcess, w.lateLogTickCount = 0, 0
	}
	toleratedTime := w.totalDuration - queueExcess*time.Duration(w.endedCount)
	if logDelay := toleratedLogDelay + w.logExcess; logDelay > maxLogDelay {
		// Only some of the calls log, so this is a ratio.
		toleratedTime = time.Duration(float64(toleratedTime) * maxLogDelay.Seconds() / logDelay.Seconds())
	}
	w.tickIndex = (w.tickIndex + 1) % maxRateTickCount
	w.ticks[w.tickIndex] = tickSummary{now.Sub(w.startedAt), toleratedTime}
	if w.endedCount > 0 {
		w.meanDuration = w.totalDuration / time.Duration(w.endedCount)
	}
	w.startedAt, w.endedCount, w.totalDuration, w.minQueueDelay, w.minLogDelay = now, 0, 0, minimum{}, minimum{}
}

// countLateTick returns by how much delay exceeds toleratedDelay, or 0.
func countLateTick(delay minimum, toleratedDelay time.Duration, lateTickCount *int) (excess time.Duration) {
	if delay.value > toleratedDelay {
		*lateTickCount++
		return delay.value - toleratedDelay
	} else if delay.isSet {
		*lateTickCount = 0
	}
	return 0
}

// computeLimit uses the highest mean over the latest ticks, because calls end in batches, and a stall may be over.
func (w *window) computeLimit() int {
	var sum tickSummary
	callCount := 0
	for age := range min(max(int(2*w.meanDuration/tickInterval), minRateTickCount), maxRateTickCount) {
		tick := w.ticks[(w.tickIndex+maxRateTickCount-age)%maxRateTickCount]
		sum.duration += tick.duration
		sum.toleratedTime += tick.toleratedTime
		if age+1 >= minLateTickCount {
			callCount = max(callCount, int(sum.toleratedTime/max(sum.duration, 1)))
		}
	}
	return max(callCount+extraCallCount, minCallLimit)
}
