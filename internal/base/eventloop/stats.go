package eventloop

import "sync/atomic"

type counters struct {
	steps, turns, sleeps, addedWorkers, detachedSteps, stalls atomic.Uint64
}

// Stats holds the numbers of events since a Scheduler was started.
type Stats struct {
	Steps, Turns, Sleeps, AddedWorkers, DetachedSteps, Stalls uint64
}

// GetStats sums the counters of all loops.
func (s *Scheduler) GetStats() (stats Stats) {
	if s == nil {
		return stats
	}
	for _, l := range s.loops {
		stats.Steps += l.counters.steps.Load()
		stats.Turns += l.counters.turns.Load()
		stats.Sleeps += l.counters.sleeps.Load()
		stats.AddedWorkers += l.counters.addedWorkers.Load()
		stats.DetachedSteps += l.counters.detachedSteps.Load()
		stats.Stalls += l.counters.stalls.Load()
	}
	return stats
}
