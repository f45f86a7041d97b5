package replication

import "time"

// journal/replication-pacing.md has the measurements.
const (
	longProposalInterval  = 2 * time.Millisecond
	shortProposalInterval = time.Millisecond
	// overlapTimeout is the time without an overlap after which all writers are taken to wait for each round.
	overlapTimeout = 4 * longProposalInterval
	// shortIntervalDuration is how long rounds then avoid longProposalInterval.
	shortIntervalDuration = 100 * time.Millisecond
)

// pacer spaces rounds of proposals. A round costs three syncs and four messages whatever it holds, so a
// delay pays while independent commands keep arriving. Writers that each wait for their last commit
// only lose by it.
type pacer struct {
	lastRoundAt, nextRoundAt         time.Duration
	overlapUntil, shortIntervalUntil time.Duration
}

// recordOverlap notes that a command arrived while an earlier round was uncommitted.
func (p *pacer) recordOverlap(now time.Duration) { p.overlapUntil = now + overlapTimeout }

func (p *pacer) recordRound(now time.Duration) {
	hasOverlap := now < p.overlapUntil
	if !hasOverlap && p.nextRoundAt-p.lastRoundAt == longProposalInterval {
		p.shortIntervalUntil = now + shortIntervalDuration
	}
	switch p.lastRoundAt = now; {
	case now < p.shortIntervalUntil:
		p.nextRoundAt = now + shortProposalInterval
	case hasOverlap:
		p.nextRoundAt = now + longProposalInterval
	default:
		p.nextRoundAt = now
	}
}
