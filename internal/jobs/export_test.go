package jobs

import "time"

// SetQueueDelayProbe makes probe precede each batch. No job may be running.
func (r *Registry) SetQueueDelayProbe(probe func() time.Duration) {
	r.pacer.measureQueueDelay = probe
	r.pacer.countClientRequests = func() uint64 { return uint64(time.Now().UnixMilli()) }
}
