package servertest

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestWatchdogFiresWhileVirtualTimeIsStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex sync.Mutex
		mutex.Lock()
		startedAt := time.Now()
		callOnStall(t, time.Millisecond, mutex.Unlock)
		mutex.Lock()
		defer mutex.Unlock()
		if elapsed := time.Since(startedAt); elapsed != 0 {
			t.Errorf("virtual time advanced by %v, expected 0", elapsed)
		}
	})
}
