//go:build amd64 || arm64

package eventloop

import (
	"testing"
	"time"
)

// While a worker waits for the loop's mutex, the alarm may expire and a replaced worker may take its event.
func TestSleepEndsAfterAnotherWorkerTookTheAlarm(t *testing.T) {
	w := newManualWorker(t)
	l := w.loop
	l.meanSleep = maxShortSleep
	w.turnStartedAt = readClock()
	l.addTimer(new(task), w.turnStartedAt+20*time.Millisecond)

	l.mutex.Lock()
	l.advanceAlarmLocked(readClock())
	hasWoken := make(chan struct{})
	go func() {
		w.pollEvents()
		close(hasWoken)
	}()
	l.poller.sleepInRuntime(new(eventBuffer))
	l.mutex.Unlock()

	select {
	case <-hasWoken:
	case <-time.After(10 * time.Second):
		t.Error("the worker sleeps although a timer has expired")
	}
}
