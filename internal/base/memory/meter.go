// Package memory keeps the requests of all clients together within the process's memory limit.
//
// It measures the Go heap instead of summing reservations. So it also sees what no operator accounts
// for, such as a substring that keeps a large string alive. Only memory that the heap does not show,
// or not yet, is reserved.
package memory

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"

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
	m.uncheckedBytes += byteCount
	if m.uncheckedBytes < CheckIntervalBytes {
		return nil
	}
	m.uncheckedBytes = 0
	return Check()
}

// reservedBytes counts as part of the heap.
var reservedBytes atomic.Int64

// Reserve counts byteCount as used until Release, or returns 53200. It is for memory outside the Go heap, and
// for a large allocation that is about to be made.
func Reserve(byteCount int) error {
	if byteCount < CheckIntervalBytes {
		return nil
	}
	return admit(byteCount)
}

// Release undoes a successful Reserve of byteCount.
func Release(byteCount int) {
	if byteCount >= CheckIntervalBytes {
		reservedBytes.Add(-int64(byteCount))
	}
}

// Check returns 53200 if the heap is full.
func Check() error {
	if !readHeapState().exceedsPercent(0, collectionPercent) {
		return nil
	}
	return admit(0)
}

type heapState struct{ usedBytes, limitBytes, forcedCollectionCount uint64 }

func readHeapState() heapState {
	samples := []metrics.Sample{
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/gomemlimit:bytes"}, {
			Name: "/gc/cycles/forced:gc-cycles",
		},
	}
	metrics.Read(samples)
	usedBytes := samples[0].Value.Uint64() + uint64(reservedBytes.Load())
	return heapState{usedBytes, samples[1].Value.Uint64(), samples[2].Value.Uint64()}
}

func (h heapState) exceedsPercent(addedBytes int, percent uint64) bool {
	return h.usedBytes+uint64(addedBytes) > h.limitBytes/100*percent
}

// admissionMutex orders reservations, and lets concurrent checks share one collection.
var admissionMutex sync.Mutex

// admit reserves byteCount if it fits, after a collection if necessary.
func admit(byteCount int) error {
	initialCollectionCount := readHeapState().forcedCollectionCount
	admissionMutex.Lock()
	defer admissionMutex.Unlock()
	state := readHeapState()
	hasCollected := state.forcedCollectionCount != initialCollectionCount
	if !hasCollected && state.exceedsPercent(byteCount, collectionPercent) {
		runtime.GC()
		state, hasCollected = readHeapState(), true
	}
	if hasCollected && state.exceedsPercent(byteCount, refusalPercent) {
		return pgerror.New(pgerrcode.OutOfMemory, "the node is out of memory: it needs %d bytes, and GOMEMLIMIT is %d",
			state.usedBytes+uint64(byteCount), state.limitBytes)
	}
	reservedBytes.Add(int64(byteCount))
	return nil
}
