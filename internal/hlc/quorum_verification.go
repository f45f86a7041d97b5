package hlc

import (
	"sync/atomic"
	"time"
)

// Nodes that restart or step back together confirm each other's clocks, however early those are. A staleness bound
// measured on such a clock is too wide by its error. A clock is quorum-verified if it is known not to be earlier than the
// clocks of a global quorum (S24).

// ClockMarker records a quorum-verified clock in memory that outlasts the process, but not a reboot. The zero value
// proves nothing. It has no pointers, and may lie in a memory mapping.
type ClockMarker struct {
	// bootTime is the clock's reading minus the machine's uptime.
	bootTime atomic.Int64
}

// IsQuorumVerified reports whether a staleness bound may be measured on the clock.
func (c *Clock) IsQuorumVerified() bool {
	return c.wasQuorumVerified.Load() && !c.isBehindQuorum.Load()
}

// MarkQuorumVerified records that the global log has reached the clock.
func (c *Clock) MarkQuorumVerified() { c.wasQuorumVerified.Store(true) }

// SyncMarker stores a quorum-verified clock in marker, and verifies a restarted clock that is not earlier than the stored one.
func (c *Clock) SyncMarker(marker *ClockMarker, readUptime func() time.Duration) {
	isQuorumVerified := c.IsQuorumVerified()
	uptime := readUptime()
	bootTime := c.Physical().Add(-uptime)
	if readUptime()-uptime > c.stepTolerance || !c.IsTrusted() {
		return
	}
	if stored := Timestamp(marker.bootTime.Load()); isQuorumVerified && c.IsQuorumVerified() {
		marker.bootTime.Store(int64(bootTime))
	} else if stored != 0 && stored.Sub(bootTime) <= c.getMaxUndetectedStep() {
		c.MarkQuorumVerified()
	}
}
