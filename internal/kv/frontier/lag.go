package frontier

import (
	"time"

	"regionsql/internal/hlc"
)

const (
	// maxExtraLag is how much background work may add to a frontier's lag, and so to every cross-region commit.
	maxExtraLag = 100 * time.Millisecond
	// The normal lag rises by the elapsed time divided by normalLagRiseDivisor, so that a lasting change, such as the
	// loss of the nearest witnesses, pauses no work for long.
	normalLagRiseDivisor = 100
)

// LagMonitor compares the lag of a frontier with its recent minimum. The zero value is ready for use.
type LagMonitor struct {
	normalLag  time.Duration
	observedAt hlc.Timestamp
}

// Observe records that the logged frontier is current at now, and reports whether background work should pause.
func (m *LagMonitor) Observe(current, now hlc.Timestamp) (isLagging bool) {
	lag := now.Sub(current)
	m.normalLag = min(lag, m.normalLag+now.Sub(m.observedAt)/normalLagRiseDivisor)
	m.observedAt = now
	return lag > m.normalLag+maxExtraLag
}
