//go:build !linux

package shaper

// newPreciseTimer uses the runtime's timer, which kqueue serves with sub-millisecond timeouts.
func newPreciseTimer() (timer, error) { return newSignalTimer(0), nil }
