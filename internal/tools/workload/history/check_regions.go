package history

import (
	"slices"
	"time"
)

const (
	// maxIsolatedWriteTime is how long a region that is cut off may keep committing its own writes.
	maxIsolatedWriteTime = 3 * time.Second
	// maxOutage is how long a region that must be available may go without a local commit.
	maxOutage = 3 * time.Second
)

// checkIsolations checks the transactions that ran entirely while a region was
// cut off: none wrote across the cut, and none wrote inside it after maxIsolatedWriteTime.
func (c *checker) checkIsolations() {
	for _, cut := range c.Isolations {
		from, to := cut.From.Sub(c.Origin), cut.To.Sub(c.Origin)
		for _, t := range c.Transactions {
			if t.Outcome != Committed || t.Start <= from || t.End >= to {
				continue
			}
			isClientInside := t.Region == cut.Region
			index := slices.IndexFunc(t.Operations, func(operation Operation) bool {
				isRowInside := operation.Key.Region == cut.Region
				return operation.Action == Write && (isRowInside != isClientInside || isRowInside && t.Start > from+maxIsolatedWriteTime)
			})
			if index >= 0 {
				c.violations.Addf(commitWhileIsolated, "%v committed %v while %s was cut off from %v to %v", t, t.Operations[index], cut.Region, from, to)
			}
		}
	}
}

func (c *checker) checkAvailability() {
	for _, interval := range c.Available {
		outage, start := c.findLongestOutage(interval.Region, max(0, interval.From.Sub(c.Origin)), min(c.Duration, interval.To.Sub(c.Origin)))
		if outage > maxOutage {
			c.violations.Addf(regionUnavailable, "%s committed no probe for %v from %v", interval.Region, outage, start)
		}
	}
}

// findLongestOutage returns the longest period between from and to in which no probe of region committed.
func (c *checker) findLongestOutage(region string, from, to time.Duration) (outage, start time.Duration) {
	ends := []time.Duration{from, max(from, to)}
	for _, t := range c.Transactions {
		if t.Kind == Probe && t.Region == region && t.Outcome == Committed && t.End > from && t.End < to {
			ends = append(ends, t.End)
		}
	}
	slices.Sort(ends)
	for i, end := range ends[1:] {
		if end-ends[i] > outage {
			outage, start = end-ends[i], ends[i]
		}
	}
	return outage, start
}
