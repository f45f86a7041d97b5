//go:build !linux

package openloop

import "time"

func setTimeSlice(time.Duration) {}
