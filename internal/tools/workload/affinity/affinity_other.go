//go:build !linux

package affinity

import "errors"

var errNoAffinity = errors.New("pinning processes to cores needs Linux")

// ListCores fails on this system.
func ListCores(int) ([]int, error) { return nil, errNoAffinity }

// PinProcesses fails on this system.
func PinProcesses([]int, ...int) error { return errNoAffinity }
