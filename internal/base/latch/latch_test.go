package latch

import (
	"runtime"
	"sync"
	"testing"
)

func TestLatchExcludesAndWakes(t *testing.T) {
	const goroutineCount, iterationCount = 8, 300
	var latch Latch
	var first, second int
	var goroutines sync.WaitGroup
	for range goroutineCount {
		goroutines.Go(func() {
			for range iterationCount {
				latch.Lock()
				first++
				runtime.Gosched()
				second++
				latch.Unlock()

				latch.RLock()
				observed := first
				if runtime.Gosched(); observed != second {
					t.Errorf("a reader saw %d and %d", observed, second)
				}
				latch.RUnlock()
			}
		})
	}
	goroutines.Wait()
	if first != goroutineCount*iterationCount || latch.state.Load() != 0 {
		t.Errorf("got %d increments and state %#x", first, latch.state.Load())
	}
}

func TestIsHeldLongSeesBothModesAndTakesNothing(t *testing.T) {
	var latch Latch
	for _, mode := range []struct{ lock, unlock func() }{{latch.Lock, latch.Unlock}, {latch.RLock, latch.RUnlock}} {
		mode.lock()
		wasHeld := latch.IsHeldLong()
		mode.unlock()
		if !wasHeld || latch.IsHeldLong() || latch.state.Load() != 0 {
			t.Errorf("got %t during the hold, and then the state %#x", wasHeld, latch.state.Load())
		}
	}
}
