package memory

import (
	"bytes"
	"context"
	"runtime"
	"runtime/debug"
	"sync"
	"testing"
	"time"
)

var garbage []byte

// allocateUntilGoal keeps the process busy until its heap goal is about expectedMiB.
func allocateUntilGoal(t *testing.T, expectedMiB int64) {
	const toleranceMiB = 8
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
		garbage = make([]byte, 1<<20)
		goalMiB := sumMetrics("/gc/heap/goal:bytes") >> 20
		if max(goalMiB-expectedMiB, expectedMiB-goalMiB) <= toleranceMiB {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("the heap goal is %d MiB, expected %d", goalMiB, expectedMiB)
		}
	}
}

func TestHeadroomFollowsTheLiveHeapWithinTheMemoryLimit(t *testing.T) {
	const limitMiB = 256
	t.Setenv("GOGC", "")
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(limitMiB << 20))
	ctx, cancel := context.WithCancel(t.Context())
	var keeper sync.WaitGroup
	defer keeper.Wait()
	defer cancel()
	keeper.Go(func() { keepHeadroom(ctx, 1<<40) })
	for _, liveMiB := range []int64{16, 48, 4} {
		live := make([]byte, liveMiB<<20)
		allocateUntilGoal(t, 2*liveMiB+limitMiB/headroomLimitDivisor)
		runtime.KeepAlive(live)
	}
}

func TestPrefaultChangesNoByte(t *testing.T) {
	region := bytes.Repeat([]byte{7}, 5<<20)
	Prefault(region)
	if bytes.Count(region, []byte{7}) != len(region) {
		t.Error("Prefault changed the region")
	}
}
