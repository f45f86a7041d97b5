package openloop

import "time"

// ticker wakes the scheduler every tickInterval.
type ticker interface {
	wait() error
	Stop()
}

// runtimeTicker uses Go's timers, so it also works in virtual time.
type runtimeTicker struct{ *time.Ticker }

func newRuntimeTicker(time.Time) (ticker, error) {
	return runtimeTicker{time.NewTicker(tickInterval)}, nil
}

func (t runtimeTicker) wait() error {
	<-t.C
	return nil
}
