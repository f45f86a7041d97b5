package feed

import (
	"sync"
	"unsafe"

	"regionsql/internal/base/memory"
)

const (
	// The streams of a node share streamBudgetPercent of its memory limit.
	streamBudgetPercent = 20
	// consumerBytes stands for the buffers of a stream's caller.
	consumerBytes = 2 << 20
	// The cursors of a stream share readAheadBytes. Each may exceed its share by one page of that size.
	readAheadBytes = 32 << 20
	minPageBytes   = 256 << 10
	maxPageBytes   = 4 << 20
	// A stream has up to pagesPerCursor times the bytes that it requests: two pages and a batch, all decoded.
	pagesPerCursor = 8
	// minBudgetedPageBytes replaces minPageBytes once the budget is used up.
	minBudgetedPageBytes = 32 << 10
)

func getSize(change *Change) int {
	return int(unsafe.Sizeof(*change)) + len(change.Key) + len(change.Old) + len(change.New)
}

func sumSizes(changes []Change) (byteCount int) {
	for i := range changes {
		byteCount += getSize(&changes[i])
	}
	return byteCount
}

// streamMemory accounts for the changes in a stream's cursors and in its last batch. It is safe for concurrent use.
type streamMemory struct {
	budget *memory.Budget

	mutex     sync.Mutex
	account   memory.Account
	byteCount int
	meter     memory.Meter
}

func (m *streamMemory) addBytes(byteCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.byteCount += byteCount
	m.account.SetBytes(m.budget, m.byteCount)
}

func (m *streamMemory) release() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.byteCount = 0
	m.account.SetBytes(m.budget, 0)
}

// getPageBytes returns the size of the next page of each of groupCount cursors.
func (m *streamMemory) getPageBytes(groupCount int) int {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	budgeted := max(m.budget.GetShare(m.byteCount)/pagesPerCursor/groupCount, minBudgetedPageBytes)
	return min(max(readAheadBytes/groupCount, minPageBytes), maxPageBytes, budgeted)
}

// checkPage returns 53200 if a page of byteCount takes the stream beyond its share while the heap is full. A page has at
// least one change, however wide that is.
func (m *streamMemory) checkPage(byteCount int) error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.byteCount+byteCount <= m.budget.GetShare(m.byteCount) {
		return nil
	}
	return m.meter.Add(byteCount)
}
