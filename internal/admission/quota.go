package admission

import (
	"runtime"
	"time"
)

const (
	// At least admissionsPerProcessor transactions start per pass. Fewer would shrink the batches of the layers below.
	admissionsPerProcessor = 32

	// A pass also waits for networks and for descheduled virtual processors, and the base quota then leaves processors
	// idle. Those delays vary, whereas a queue delays every pass. So the quota grows by growthFactor after each timely
	// pass that leaves waiters over, and shrinks only from the minLatePassCount-th late pass in a row.
	growthFactor     = 1.25
	maxScale         = 32
	minLatePassCount = 4

	// A node has no spare processor from maxSpareUtilization.
	maxSpareUtilization = 0.8
	// utilizationInterval is long against the 10 ms resolution of the kernel's processor times.
	utilizationInterval = 250 * time.Millisecond
)

func getBaseQuota() int { return admissionsPerProcessor * runtime.GOMAXPROCS(0) }

// quotaSizer chooses the quota of each pass of one overload.
type quotaSizer struct {
	resource      *Resource
	scale         float64
	latePassCount int
}

func newQuotaSizer(resource *Resource) *quotaSizer { return &quotaSizer{resource: resource, scale: 1} }

func (s *quotaSizer) getQuota() int { return int(s.scale * float64(getBaseQuota())) }

func (s *quotaSizer) hasStandingQueue() bool { return s.latePassCount >= minLatePassCount }

func (s *quotaSizer) recordPass(queueDelay time.Duration, hasBacklog bool) {
	toleratedDelay := s.resource.ToleratedDelay
	if s.resource.isSaturated() {
		toleratedDelay = targetQueueDelay
	}
	if queueDelay > toleratedDelay {
		if s.latePassCount++; s.hasStandingQueue() {
			s.scale = max(s.scale/growthFactor, 1)
		}
	} else if s.latePassCount = 0; hasBacklog {
		s.scale = min(s.scale*growthFactor, maxScale)
	}
}

// newSaturationCheck returns a Resource.IsSaturated for one caller. measureBusyTime returns the cumulative time without
// a spare processor. If it is nil, there is never one.
func newSaturationCheck(measureBusyTime func() time.Duration) func() bool {
	var measuredAt time.Time
	var previousBusyTime time.Duration
	isSaturated := true
	return func() bool {
		if elapsed := time.Since(measuredAt); measureBusyTime != nil && elapsed >= utilizationInterval {
			// A longer interval includes the time before this overload.
			busyTime, isRecent := measureBusyTime(), elapsed < 4*utilizationInterval
			isSaturated = !isRecent || (busyTime-previousBusyTime).Seconds() >= maxSpareUtilization*elapsed.Seconds()
			measuredAt, previousBusyTime = time.Now(), busyTime
		}
		return isSaturated
	}
}
