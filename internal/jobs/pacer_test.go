package jobs

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv/kvtest"
)

func TestPacerYieldsOnlyToClients(t *testing.T) {
	for name, test := range map[string]struct {
		requestsPerSecond         float64
		queueDelay, batchDuration time.Duration
		minCount, maxCount        int
	}{
		"monitoring only":     {5, 2 * time.Millisecond, 4 * time.Millisecond, 1600, 2000},
		"clients, no queue":   {1000, 0, 4 * time.Millisecond, 490, 510},
		"clients and a queue": {1000, 2 * time.Millisecond, 4 * time.Millisecond, 45, 55},
		"saturation":          {1000, time.Second, 4 * time.Millisecond, 10, 11},
		"commits over a WAN":  {1000, 0, 450 * time.Millisecond, 128, 160},
	} {
		synctest.Test(t, func(t *testing.T) {
			startTime, batchCount := time.Now(), 0
			r := NewRegistry(Config{Store: kvtest.NewStore(), CountClientRequests: func() uint64 {
				return uint64(test.requestsPerSecond * time.Since(startTime).Seconds())
			}})
			defer r.Close()
			r.pacer.measureQueueDelay = func() time.Duration { return test.queueDelay }
			for ; time.Since(startTime) < time.Second; batchCount++ {
				time.AfterFunc(test.batchDuration, pgerror.Must(r.pacer.admitBatch(t.Context(), 0)))
			}
			if batchCount < test.minCount || batchCount > test.maxCount {
				t.Errorf("%s: %d batches started in a second, expected %d to %d", name, batchCount, test.minCount, test.maxCount)
			}
		})
	}
}
