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

	// A node has no spare processor from maxSpareUtilization. A pass is then timely only within targetQueueDelay.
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

	// These describe the last measurement of utilization.
	measuredAt  time.Time
	busyTime    time.Duration
	isSaturated bool
}

func newQuotaSizer(resource *Resource) *quotaSizer { return &quotaSizer{resource: resource, scale: 1} }

func (s *quotaSizer) getQuota() int { return int(s.scale * float64(getBaseQuota())) }

func (s *quotaSizer) recordPass(queueDelay time.Duration, hasBacklog bool) {
	if queueDelay > s.measureToleratedDelay() {
		if s.latePassCount++; s.latePassCount >= minLatePassCount {
			s.scale = max(s.scale/growthFactor, 1)
		}
	} else if s.latePassCount = 0; hasBacklog {
		s.scale = min(s.scale*growthFactor, maxScale)
	}
}

func (s *quotaSizer) measureToleratedDelay() time.Duration {
	if elapsed := time.Since(s.measuredAt); s.resource.MeasureBusyTime != nil && elapsed >= utilizationInterval {
		busyTime := s.resource.MeasureBusyTime()
		s.isSaturated = s.measuredAt.IsZero() || (busyTime-s.busyTime).Seconds() >= maxSpareUtilization*elapsed.Seconds()
		s.measuredAt, s.busyTime = time.Now(), busyTime
	}
	if s.isSaturated {
		return targetQueueDelay
	}
	return s.resource.ToleratedDelay
}
