package jobs

import "time"

// SetQueueDelayProbe replaces the measurement that precedes each batch. No job may be running.
func (r *Registry) SetQueueDelayProbe(probe func() time.Duration) { r.pacer.measureQueueDelay = probe }
