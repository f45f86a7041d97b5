package admission

import (
	"time"
)

const (
	tickInterval = 25 * time.Millisecond
	// A lost packet or a descheduled processor makes a tick late, so only minLateTickCount in a row are a standing queue.
	minLateTickCount = 4
	// The estimate of a destination's throughput covers minRateTickCount ticks, or two durations of a call if that is longer.
	minRateTickCount, maxRateTickCount = 16, 96

	// Other regions yield to the destination's own, whose transactions have the shorter objective.
	toleratedNearbyDelay  = 50 * time.Millisecond
	toleratedDistantDelay = 35 * time.Millisecond
	// A saturated gateway tolerates saturatedRegionDelay more in its region. Its peers are probably saturated by their own
	// clients too, whose reads would take all that a window gave up.
	saturatedRegionDelay = 200 * time.Millisecond
	// toleratedDistantMeanDelay allows for retransmissions.
	toleratedDistantMeanDelay = 150 * time.Millisecond
	// A slow disk that is not saturated gains nothing from fewer writes. So a window only stops growing at
	// toleratedLogDelay, and shrinks from maxLogDelay.
	toleratedLogDelay = 250 * time.Millisecond
	maxLogDelay       = 750 * time.Millisecond
	// maxReplicationTime is the part of a GlobalLogDelay that the round trip to a quorum may take.
	maxReplicationTime = 250 * time.Millisecond

	// A window that delays transactions grows by growthFactor in each round, which is the duration of a call or the time
	// to detect a queue. It doubles instead once minEmptyTickCount ticks in a row have had no delay over emptyQueueDelay.
	minRoundDuration       = minLateTickCount * tickInterval
	emptyQueueGrowthFactor = 2
	emptyQueueDelay        = 10 * time.Millisecond
	minEmptyTickCount      = 6

	minCallLimit = 16
	// extraCallCount calls of each gateway may queue beyond the tolerated delay. So the windows of all converge to equal rates.
	extraCallCount = 8
)

// DelayKind says what the delay of a call includes.
type DelayKind uint8

const (
	// UnknownDelay is that of a call that failed, was repeated, or had a large response.
	UnknownDelay DelayKind = iota
	// ServiceDelay includes the waits for a processor and for the replica's mutex.
	ServiceDelay
	// LogDelay also includes the logging of an entry.
	LogDelay
	// GlobalLogDelay also includes the entry's replication to other regions.
	GlobalLogDelay
)

// CallResult describes a call that has ended.
type CallResult struct {
	// Duration includes all attempts.
	Duration time.Duration
	// Delay is Duration without the round trip, and without the waits for locks and timestamps that the replica has reported.
	Delay     time.Duration
	Kind      DelayKind
	IsDistant bool
	// LockGeneration is the result of Destination.ExpectLockWait, or zero.
	LockGeneration LockGeneration
}

// delaySignal follows one kind of delay from tick to tick.
type delaySignal struct {
	// These describe the samples of the current tick.
	count        int
	minimum, sum time.Duration

	// delay is that of the latest tick with a sample, at sampledAt. lateTickCount counts such ticks in a row.
	delay         time.Duration
	sampledAt     time.Time
	lateTickCount int
}

func (s *delaySignal) addSample(delay time.Duration) {
	if s.count == 0 || delay < s.minimum {
		s.minimum = delay
	}
	s.count++
	s.sum += delay
}

func (s *delaySignal) getMean() time.Duration { return s.sum / time.Duration(max(s.count, 1)) }

// endTick takes the delay of the current tick, which counts if that has a sample.
func (s *delaySignal) endTick(now time.Time, delay, toleratedDelay time.Duration) {
	if s.count > 0 {
		if s.lateTickCount++; delay <= toleratedDelay {
			s.lateTickCount = 0
		}
		s.count, s.sum, s.delay, s.sampledAt = 0, 0, delay, now
	} else if now.Sub(s.sampledAt) >= recoveryTime+s.delay {
		*s = delaySignal{}
	}
}

// window chooses the number of calls that may be under way. It has no limit until the destination has a standing
// queue, so that waits for the WAN never count as load. The limit is then, by Little's law, the measured throughput
// times the duration that the calls would have with only the tolerated queue.
type window struct {
	// limit is 0 if there is none.
	limit     int
	isDistant bool

	// fastest follows the minimum of all calls and probes, service the mean of ServiceDelay, and log the minimum of LogDelay.
	fastest, service, log delaySignal

	// These describe the current tick.
	startedAt     time.Time
	endedCount    int
	totalDuration time.Duration
	reservedTime  time.Duration

	// ticks is a ring of the latest ticks.
	ticks     [maxRateTickCount]tickSummary
	tickIndex int
	// meanDuration is that of the latest tick in which a call ended.
	meanDuration   time.Duration
	lastNeededAt   time.Time
	emptyTickCount int
}

type tickSummary struct {
	duration time.Duration
	// toleratedTime is the total duration of the calls that ended, without their excessive delay.
	toleratedTime time.Duration
}

func (w *window) recordCall(result CallResult) {
	w.endedCount++
	w.totalDuration += result.Duration
	w.isDistant = result.IsDistant
	switch result.Kind {
	case UnknownDelay:
		return
	case GlobalLogDelay:
		w.log.addSample(result.Delay - maxReplicationTime)
		return
	case ServiceDelay:
		w.service.addSample(result.Delay)
	case LogDelay:
		w.log.addSample(result.Delay)
	}
	w.fastest.addSample(result.Delay)
}

// recordReservation takes the time for which an admitted transaction has had a part of the window without a call.
func (w *window) recordReservation(duration time.Duration) { w.reservedTime += duration }

func (w *window) countLateTicks() int {
	return max(w.fastest.lateTickCount, w.service.lateTickCount, w.log.lateTickCount)
}

func (w *window) hasStandingQueue() bool { return w.countLateTicks() >= minLateTickCount }

// endTick updates limit. Every sample includes the wait for the gateway's own processors, which load has.
func (w *window) endTick(load localLoad, callCount int, hasWaiters bool) {
	now := time.Now()
	if w.limit == 0 && callCount < minCallLimit || w.startedAt.IsZero() {
		*w = window{isDistant: w.isDistant, startedAt: now}
		return
	}
	hasSample, duration := w.fastest.count > 0, now.Sub(w.startedAt)
	// A longer wait means that the running transactions are too many, which no quota of starts corrects.
	ignoredDelay := min(load.queueDelay, toleratedLocalDelay)
	if load.hasBacklog && !w.isDistant {
		ignoredDelay += saturatedRegionDelay
	}
	w.summarizeTick(ignoredDelay, now)

	grownLimit, factor := w.limit, growthFactor
	if w.emptyTickCount++; max(w.fastest.delay, w.service.delay) > emptyQueueDelay || w.log.delay > toleratedLogDelay/2 {
		w.emptyTickCount = 0
	} else if w.emptyTickCount >= minEmptyTickCount {
		factor = emptyQueueGrowthFactor
	}
	if hasWaiters {
		grownLimit += 1 + int((factor-1)*float64(w.limit)*duration.Seconds()/max(w.meanDuration, duration, minRoundDuration).Seconds())
	}
	switch {
	case !hasSample:
	case w.hasStandingQueue() && w.limit == 0:
		w.limit = min(w.computeLimit(), callCount+extraCallCount)
	case w.hasStandingQueue():
		w.limit = min(w.computeLimit(), grownLimit)
	case w.countLateTicks() == 0:
		w.limit = grownLimit
	}
	if hasWaiters || hasSample && w.hasStandingQueue() {
		w.lastNeededAt = now
	} else if now.Sub(w.lastNeededAt) >= recoveryTime {
		w.limit = 0
	}
}

// summarizeTick moves the samples of the current tick to the signals and to ticks.
func (w *window) summarizeTick(localDelay time.Duration, now time.Time) {
	toleratedDelay, toleratedMeanDelay := toleratedNearbyDelay, toleratedNearbyDelay
	if w.isDistant {
		toleratedDelay, toleratedMeanDelay = toleratedDistantDelay, toleratedDistantMeanDelay
	}
	w.fastest.endTick(now, w.fastest.minimum-localDelay, toleratedDelay)
	w.service.endTick(now, w.service.getMean()-localDelay, toleratedMeanDelay)
	w.log.endTick(now, w.log.minimum-localDelay, toleratedLogDelay)

	toleratedTime := w.totalDuration - max(w.fastest.delay-toleratedDelay, 0)*time.Duration(w.endedCount)
	// These two delays apply only to some of the calls, so they are ratios.
	ratio := min(1, toleratedMeanDelay.Seconds()/max(w.service.delay, 1).Seconds(), maxLogDelay.Seconds()/max(w.log.delay, 1).Seconds())
	toleratedTime = max(min(toleratedTime, time.Duration(ratio*float64(w.totalDuration))), 0)
	w.tickIndex = (w.tickIndex + 1) % maxRateTickCount
	w.ticks[w.tickIndex] = tickSummary{now.Sub(w.startedAt), toleratedTime + time.Duration(ratio*float64(w.reservedTime))}
	if w.endedCount > 0 {
		w.meanDuration = w.totalDuration / time.Duration(w.endedCount)
	}
	w.startedAt, w.endedCount, w.totalDuration, w.reservedTime = now, 0, 0, 0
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
