package admission

import (
	"runtime"
	"time"
)

const (
	// admissionsPerProcessor transactions start per pass. Fewer would shrink the batches of the layers below.
	admissionsPerProcessor = 32

	// A pass also waits for a peer's network and for descheduled virtual processors, and the base quota then leaves
	// processors idle. So it grows by growthFactor per pass, up to maxScale times, while waiters are left over,
	// a pass takes at most maxGrowingPass, and the node is less busy than maxGrowingUtilization.
	growthFactor          = 1.25
	maxScale              = 8
	maxGrowingPass        = sustainedTimeout
	maxGrowingUtilization = 0.8
	// utilizationInterval is long against the 10 ms resolution of the kernel's processor times.
	utilizationInterval = 250 * time.Millisecond
)

func getBaseQuota() int { return admissionsPerProcessor * runtime.GOMAXPROCS(0) }

// quotaSizer chooses the quota of each pass of one overload.
type quotaSizer struct {
	measureBusyTime func() time.Duration
	scale           float64

	// These describe the last measurement.
	measuredAt  time.Time
	busyTime    time.Duration
	hasSpareCPU bool
}

func newQuotaSizer(measureBusyTime func() time.Duration) *quotaSizer {
	return &quotaSizer{measureBusyTime: measureBusyTime, scale: 1}
}

func (s *quotaSizer) getQuota() int { return int(s.scale * float64(getBaseQuota())) }

func (s *quotaSizer) recordPass(duration time.Duration, hasBacklog bool) {
	if elapsed := time.Since(s.measuredAt); s.measureBusyTime != nil && elapsed >= utilizationInterval {
		busyTime := s.measureBusyTime()
		s.hasSpareCPU = !s.measuredAt.IsZero() && (busyTime-s.busyTime).Seconds() < maxGrowingUtilization*elapsed.Seconds()
		s.measuredAt, s.busyTime = time.Now(), busyTime
	}
	if !s.hasSpareCPU || duration > maxGrowingPass {
		s.scale = max(s.scale/growthFactor, 1)
	} else if hasBacklog {
		s.scale = min(s.scale*growthFactor, maxScale)
	}
}
