package memory

import (
	"runtime"
	"runtime/metrics"
	"testing"
	"time"
)

func TestHeadroomStaysWithinTheMemoryLimit(t *testing.T) {
	for _, test := range []struct{ headroomMiB, liveMiB, limitMiB, expectedGoalMiB int64 }{
		{1024, 128, 8192, 1280}, {1024, 128, 1024, 512}, {1024, 2048, 8192, 5120}, {16, 4, 8192, 24},
	} {
		percent := computeGCPercent(test.headroomMiB<<20, test.liveMiB<<20, test.limitMiB<<20)
		goalMiB := test.liveMiB + test.liveMiB*int64(percent)/100
		if goalMiB != test.expectedGoalMiB {
			t.Errorf("%+v: the heap goal is %d MiB", test, goalMiB)
		}
	}
}

func TestHeadroomFollowsTheLiveHeap(t *testing.T) {
	const headroomMiB, toleranceMiB = 256, 16
	t.Setenv("GOGC", "")
	KeepHeadroom(t.Context(), headroomMiB<<20)
	for _, liveMiB := range []uint64{32, 128, 8} {
		live := make([]byte, liveMiB<<20)
		expectedMiB := 2*liveMiB + headroomMiB
		samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
		for deadline := time.Now().Add(time.Minute); ; time.Sleep(time.Millisecond) {
			runtime.GC()
			metrics.Read(samples)
			goalMiB := samples[0].Value.Uint64() >> 20
			if max(goalMiB, expectedMiB)-min(goalMiB, expectedMiB) <= toleranceMiB {
				break
			}
			if time.Now().After(deadline) {
				t.Fatalf("with %d MiB live the heap goal is %d MiB, expected %d", liveMiB, goalMiB, expectedMiB)
			}
		}
		runtime.KeepAlive(live)
	}
}
