//go:build !linux

package main

// disableWakeUpPreemption does nothing: only Linux has such a policy.
func disableWakeUpPreemption() {}
