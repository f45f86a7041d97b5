package lock

import (
	"math"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvrow"
)

// A cross-region exact lock may delay one local request or hold, since refusing it to spare a single other
// request gains nothing. Further delays count against the budget of the group. Past it, an interactive transaction
// gets such a lock only where it will probably cause none. It is refused at once on a hot row. On any other it is
// not promoted ahead of local requests, and is refused if local locks keep the row busy for activityWindow.
const (
	// delayHalfLife sets the budget: a delay of that age counts half. After a lock of half a second that has exceeded
	// the budget twofold, hot rows therefore admit none for over 100 times as long.
	delayHalfLife = time.Minute
	// minSignificantCount tells a trend from a coincidence. That many delays exceed the budget, and a row is hot if
	// that many holds committed on it within activityWindow.
	minSignificantCount = 4
	// activityWindow is the duration of minSignificantCount cross-region locks.
	activityWindow = 2 * time.Second

	_ = uint64(protocol.FlushDelay - activityWindow)
)

type budget struct {
	delayCount float64
	decayedAt  hlc.Timestamp
}

func (b *budget) isExceeded() bool { return math.Ceil(b.delayCount) >= minSignificantCount }

func (b *budget) decayCount(now hlc.Timestamp) {
	b.delayCount *= math.Exp2(-now.Sub(b.decayedAt).Seconds() / delayHalfLife.Seconds())
	b.decayedAt = now
}

// recordDelay accounts for a wait for a cross-region exact lock of holder.
func (b *budget) recordDelay(waiter *Waiter, holder *Owner, now hlc.Timestamp) {
	isProtected := !waiter.isCrossRegion || waiter.mode.isEscrow()
	// A request that reports its stall comes again. A session may wait for the release of its own previous transaction.
	if !isProtected || waiter.isCharged || waiter.ReportsStall || waiter.owner.isOfSession(holder.LockOptions.ProcessID) {
		return
	}
	if holder.hasDelayedRequest {
		b.decayCount(now)
		b.delayCount++
	}
	waiter.isCharged, holder.hasDelayedRequest = true, true
}

// isHot reports whether the row at key has frequent holds on one of columns.
func (t *Table) isHot(key []byte, columns kvrow.ColumnSet, now hlc.Timestamp) bool {
	return t.CountDeltas != nil && t.CountDeltas(key, columns, now.Add(-activityWindow)) >= minSignificantCount
}

// IsRowHot reports whether the row at key has frequent holds.
func (t *Table) IsRowHot(key []byte, now hlc.Timestamp) bool {
	return t.isHot(key, kvrow.AllColumns, now)
}

// isHotPastBudget reports whether a refusable request of owner for mode on key is refused at once.
func (t *Table) isHotPastBudget(owner *Owner, key []byte, mode Mode, now hlc.Timestamp) bool {
	excluded := mode.Shared
	if mode.IsExclusive {
		excluded = kvrow.AllColumns
	}
	return t.budget.isExceeded() && t.isHot(key, excluded, now) && t.hasOtherUsers(owner, key, now)
}

// isRefusable reports whether the budget applies to a cross-region request for mode. own may be nil.
func isRefusable(owner *Owner, own *grantedLock, mode Mode) bool {
	return owner.LockOptions.IsInteractive && !mode.isEscrow() && (own == nil || !own.mode.IsExclusive)
}

func (w *Waiter) isRefusable() bool {
	row := w.queue.row
	return row != nil && w.isCrossRegion && isRefusable(w.owner, row.findHold(w.owner), w.mode)
}

// deniesPromotion reports whether the budget lets local requests keep bypassing waiter.
func (t *Table) deniesPromotion(waiter *Waiter) bool {
	return t.budget.isExceeded() && waiter.delay == delayedLocally && waiter.isRefusable()
}

// mustRefuse reports whether the budget ends the wait of waiter.
func (t *Table) mustRefuse(waiter *Waiter, now hlc.Timestamp) bool {
	staysBusy := waiter.isDeferred && waiter.tier == tierDefault && now.Sub(waiter.localWaitSince) >= activityWindow
	return waiter.isRefusable() && (staysBusy || t.isHotPastBudget(waiter.owner, waiter.span.Start, waiter.mode, now))
}

// FindRowPastBudget returns the key of an exclusive lock of owner that the budget would now refuse to a
// cross-region transaction, or nil. It examines the first locks only, so that its cost is bounded.
func (t *Table) FindRowPastBudget(owner *Owner) []byte {
	if !owner.LockOptions.IsInteractive {
		return nil
	}
	for _, held := range owner.holds[:min(len(owner.holds), maxPrecededRows)] {
		if held.mode.IsExclusive && t.isHotPastBudget(owner, held.row.key, held.mode, owner.LastRequestAt) {
			return held.row.key
		}
	}
	return nil
}
