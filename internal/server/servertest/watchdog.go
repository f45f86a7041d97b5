package servertest

import (
	"fmt"
	"runtime/debug"
	"testing"
	"time"
)

const (
	// heartbeatInterval is in the test's time, which is usually virtual.
	heartbeatInterval = time.Second
	// stallTimeout is in real time. It exceeds the longest computation of any test on a busy machine.
	stallTimeout = 5 * time.Minute
)

// realTimeCalls takes functions to a goroutine outside all synctest bubbles, whose timers run in real time.
var realTimeCalls = make(chan func())

func init() {
	go func() {
		for call := range realTimeCalls {
			call()
		}
	}()
}

// startWatchdog ends the process with all stacks if the virtual time of t stops, as during a wait on a mutex.
func startWatchdog(t testing.TB) {
	message := fmt.Sprintf("the virtual time of %s has stopped for %v", t.Name(), stallTimeout)
	callOnStall(t, stallTimeout, func() {
		debug.SetTraceback("all")
		panic(message)
	})
}

// callOnStall calls onStall if the time of t advances by less than heartbeatInterval during timeout of real time.
func callOnStall(t testing.TB, timeout time.Duration, onStall func()) {
	var stallTimer *time.Timer // Only realTimeCalls use it.
	realTimeCalls <- func() { stallTimer = time.AfterFunc(timeout, onStall) }
	heartbeatEnded := make(chan struct{})
	t.Cleanup(func() {
		<-heartbeatEnded
		realTimeCalls <- func() { stallTimer.Stop() }
	})
	go func() {
		defer close(heartbeatEnded)
		for {
			select {
			case <-time.After(heartbeatInterval):
				realTimeCalls <- func() { stallTimer.Reset(timeout) }
			case <-t.Context().Done(): // synctest then still detects a deadlock in a cleanup function.
				return
			}
		}
	}()
}
