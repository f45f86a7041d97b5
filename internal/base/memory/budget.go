package memory

import (
	"cmp"
	"math"
	"runtime/debug"
	"sync/atomic"
)

const (
	// A consumer may have sharePercent of what the others have left. So the largest one reaches its limit first, and
	// leaves room for smaller ones.
	sharePercent = 80
	// accountingUnitBytes spares small changes a write to the shared counter.
	accountingUnitBytes = 16 << 10
)

// Budget divides a part of the process's memory limit among consumers that keep memory beyond one call, and
// that can wait or be refused individually. A nil Budget has no limit. It is safe for concurrent use.
type Budget struct {
	totalBytes, minShareBytes int64
	usedBytes                 atomic.Int64
}

// NewBudget returns a budget of percent of limitBytes, or of the runtime's memory limit if that is zero. Each consumer
// may have minShareBytes in any case.
func NewBudget(limitBytes int64, percent, minShareBytes int) *Budget {
	return &Budget{totalBytes: cmp.Or(limitBytes, debug.SetMemoryLimit(-1)) / 100 * int64(percent), minShareBytes: int64(minShareBytes)}
}

// GetTotalBytes returns the size of the budget.
func (b *Budget) GetTotalBytes() int { return int(b.totalBytes) }

// IsHalfUsed reports whether the consumers have at least half of the budget.
func (b *Budget) IsHalfUsed() bool { return b.usedBytes.Load() >= b.totalBytes/2 }

// GetShare returns the limit of a consumer that has heldBytes of the accounted memory.
func (b *Budget) GetShare(heldBytes int) int {
	if b == nil {
		return math.MaxInt
	}
	otherBytes := max(b.usedBytes.Load()-int64(heldBytes), 0)
	return int(max((b.totalBytes-otherBytes)/100*sharePercent, b.minShareBytes))
}

// Account is the part of a Budget that one holder reports. It is not safe for concurrent use.
type Account struct{ byteCount int }

// SetBytes replaces the account's bytes in budget, which is always the same. The holder must end with zero.
func (a *Account) SetBytes(budget *Budget, byteCount int) {
	if byteCount -= byteCount % accountingUnitBytes; byteCount != a.byteCount {
		budget.usedBytes.Add(int64(byteCount - a.byteCount))
		a.byteCount = byteCount
	}
}
