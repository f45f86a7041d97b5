package hlc

import (
	"time"

	"regionsql/internal/base/pgerror"
)

// Two clocks that are each within E/2 of true time are within E of each other. A time daemon stores its bound on that
// error in the kernel at each of its updates. The kernel then adds kernelErrorGrowth each second, which passes the
// default E/2 before most daemons update again. So the bound that counts is the value at the last update: after the
// readings 3, 3.5, 4, ..., 500, 2 and 2.5 ms, it is 2 ms.
//
// A larger bound is no evidence of a wrong clock: a healthy ntpd or a distant source gives one on all nodes at once. So
// it is only reported, and a node refuses service for the error that the daemon has measured
// (journal/design/clock-error-bound.md).

// KernelError is what the time daemon has stored in the kernel about the error of the wall clock.
type KernelError struct {
	// Bound is the maximum error. Estimate is the measured offset that is not corrected yet, or the jitter if larger.
	Bound, Estimate time.Duration
}

const (
	// MaxKernelError is the kernel's maximum error while no daemon synchronizes the clock.
	MaxKernelError    = 16 * time.Second
	kernelErrorGrowth = 500 * time.Microsecond
	// maxDaemonUpdateInterval is twice the longest default polling interval, that of systemd-timesyncd.
	maxDaemonUpdateInterval = 4096 * time.Second
)

// errorBound follows the time daemon's updates of the kernel's maximum error. The zero value has had no reading.
type errorBound struct {
	kernelError time.Duration
	readAt      time.Time
	// reported is the first reading after the daemon's update at updatedAt, or zero if no update was observed.
	reported  time.Duration
	updatedAt time.Time
	// estimate outlasts the loss of the daemon's source, since that does not correct the clock.
	estimate time.Duration
}

func (b *errorBound) addReading(kernelError time.Duration, now time.Time) {
	growth := kernelError - b.kernelError
	// The kernel counts the seconds of the wall clock, so an interval can contain one more than its length.
	maxGrowth := (now.Sub(b.readAt)/time.Second + 2) * kernelErrorGrowth
	switch {
	case kernelError >= MaxKernelError:
		b.updatedAt = time.Time{}
	case b.readAt.IsZero():
		b.updatedAt = now.Add(-kernelError / kernelErrorGrowth * time.Second) // the earliest possible time
	case growth < 0 || growth > maxGrowth || growth%kernelErrorGrowth != 0:
		// After a pause of this process, the reading includes the growth of up to that pause.
		b.reported, b.updatedAt = max(0, kernelError-now.Sub(b.readAt)/time.Second*kernelErrorGrowth), now
	}
	b.kernelError, b.readAt = kernelError, now
}

// RecordKernelError takes a reading several times a second. Check fails from when the time daemon estimates more
// than E/2 until it estimates less.
func (c *Clock) RecordKernelError(reading KernelError) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.errorBound.addReading(reading.Bound, time.Now())
	if reading.Bound < MaxKernelError {
		c.errorBound.estimate = reading.Estimate
	}
	if c.checkErrorBoundLocked() != nil {
		c.suspect.Store(true)
	}
}

// IgnoreKernelError discards the readings of RecordKernelError.
func (c *Clock) IgnoreKernelError() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.errorBound = errorBound{}
}

// LacksErrorBound reports whether the readings of RecordKernelError show that no time daemon bounds the error by E/2.
func (c *Clock) LacksErrorBound() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	b := &c.errorBound
	isLoose := b.reported > c.maxOffset/2 && c.checkErrorBoundLocked() == nil // Check reports a measured error.
	return !b.readAt.IsZero() && (time.Since(b.updatedAt) > maxDaemonUpdateInterval || isLoose)
}

func (c *Clock) checkErrorBoundLocked() error {
	if c.errorBound.estimate <= c.maxOffset/2 {
		return nil
	}
	return pgerror.New(pgerror.RegionUnavailable, "the time daemon of this node reports a clock error of %v, "+
		"more than half of the maximum clock offset %v; check the daemon and its sources",
		c.errorBound.estimate, c.maxOffset)
}
