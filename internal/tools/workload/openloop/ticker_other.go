//go:build !linux

package openloop

var newSystemTicker = newRuntimeTicker
