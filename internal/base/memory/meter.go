// Package memory keeps the requests of all clients together within the process's memory limit.
//
// It measures the Go heap instead of summing reservations. So it also sees what no operator accounts
// for, such as a substring that keeps a large string alive, and nothing has to be released.
package memory

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

const (
	assumedTotalBytes = 8 << 30
	// CheckIntervalBytes is what a request allocates between two checks. A smaller request is never refused.
	CheckIntervalBytes = 1 << 20
	// Above collectionPercent of the runtime's memory limit, a check collects the garbage, and fails
	// if more than refusalPercent remains. The gap bounds the rate of collections that refuse nothing.
	collectionPercent, refusalPercent = 80, 60
)

// SetDefaultLimit limits the Go runtime to half of the machine's memory, unless GOMEMLIMIT is set.
func SetDefaultLimit() {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(GetTotalBytes() / 2)
	}
}

// Meter counts the allocations of one request.
type Meter struct{ uncheckedBytes int }

// Add counts byteCount, and returns 53200 if the request should end because the heap is full.
func (m *Meter) Add(byteCount int) error {
	if m.uncheckedBytes += byteCount; m.uncheckedBytes < CheckIntervalBytes {
		return nil
	}
	m.uncheckedBytes = 0
	return checkHeap()
}

type heapState struct{ usedBytes, limitBytes, forcedCollectionCount uint64 }

func readHeapState() heapState {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/gomemlimit:bytes"}, {Name: "/gc/cycles/forced:gc-cycles"}}
	metrics.Read(samples)
	return heapState{samples[0].Value.Uint64(), samples[1].Value.Uint64(), samples[2].Value.Uint64()}
}

func (h heapState) exceedsPercent(percent uint64) bool { return h.usedBytes > h.limitBytes/100*percent }

// collectionMutex lets concurrent checks share one collection.
var collectionMutex sync.Mutex

func checkHeap() error {
	before := readHeapState()
	if !before.exceedsPercent(collectionPercent) {
		return nil
	}
	collectionMutex.Lock()
	defer collectionMutex.Unlock()
	if readHeapState().forcedCollectionCount == before.forcedCollectionCount {
		runtime.GC()
	}
	if after := readHeapState(); after.exceedsPercent(refusalPercent) {
		return pgerror.New(pgerrcode.OutOfMemory, "the node is out of memory: its heap holds %d bytes, and GOMEMLIMIT is %d", after.usedBytes, after.limitBytes)
	}
	return nil
}
