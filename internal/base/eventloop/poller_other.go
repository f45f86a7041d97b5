//go:build !linux || !(amd64 || arm64)

package eventloop

import (
	"errors"
	"time"
)

// On this platform newPoller fails, so there are no tasks and the methods below are never called.

func getGoroutine() uintptr { return 0 }
func getStackEnd() uintptr  { return 0 }

type eventBuffer struct{ count int }

func (*eventBuffer) getEvent(int) event { return event{} }

type poller struct{}

func newPoller() (*poller, error) { return nil, errors.ErrUnsupported }

func (*poller) close() error                     { return nil }
func (*poller) addDescriptor(int) error          { return errors.ErrUnsupported }
func (*poller) removeDescriptor(int)             {}
func (*poller) poll(*eventBuffer, time.Duration) {}
func (*poller) sleepInRuntime(*eventBuffer)      {}
func (*poller) interruptSleep()                  {}
func (*poller) setAlarm(time.Duration)           {}
func (*poller) setWatchdog(time.Duration)        {}
func (*poller) waitForWatchdog() bool            { return false }
func (*poller) stopWatchdog()                    {}
