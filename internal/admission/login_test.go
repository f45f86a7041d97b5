package admission

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Clients give up after clientTimeout and try again at once. A login takes stepCount passes.
func TestStormOfLoginsWastesFewOfThem(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	synctest.Test(t, func(t *testing.T) {
		const clientCount, clientTimeout, stepCount = 4000, time.Second, 5
		pacer := &LoginPacer{RunPass: func() { time.Sleep(passDuration) }}
		var clients sync.WaitGroup
		var wastedCount atomic.Int64
		start := time.Now()
		for range clientCount {
			clients.Go(func() {
				for {
					deadline := time.Now().Add(clientTimeout)
					if pacer.Wait(t.Context(), func() bool { return time.Now().After(deadline) }) != nil || time.Now().After(deadline) {
						continue
					}
					if time.Sleep(stepCount * passDuration); time.Now().Before(deadline) {
						return
					}
					wastedCount.Add(1)
				}
			})
		}
		clients.Wait()
		shortest := clientCount / (2 * loginsPerProcessor) * passDuration
		if elapsed := time.Since(start); elapsed < shortest || elapsed > shortest*3/2 || wastedCount.Load() > clientCount/10 {
			t.Errorf("%d logins took %v, expected about %v; %d were abandoned halfway", clientCount, elapsed, shortest, wastedCount.Load())
		}
	})
}
