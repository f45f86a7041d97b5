package shop

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// counter bounds a value in the database that only grows during a run: a
// product's price version, or the units sold from a stock row.
//
// A fresh read must return at least the floor loaded before it was sent, and at
// most the ceiling loaded after its reply.
type counter struct {
	// acknowledged is the initial value plus every acknowledged increment.
	acknowledged atomic.Int32
	// floor is at least acknowledged, and at least every value that a fresh read returned.
	floor atomic.Int32
	// ceiling is acknowledged plus every increment whose commit is in flight or had an unknown outcome.
	ceiling atomic.Int32
}

func (c *counter) initialize(value int) {
	c.acknowledged.Store(int32(value))
	c.floor.Store(int32(value))
	c.ceiling.Store(int32(value))
}

func (c *counter) getFloor() int { return int(c.floor.Load()) }

func (c *counter) getCeiling() int { return int(c.ceiling.Load()) }

func (c *counter) raiseFloor(value int) {
	for {
		floor := c.floor.Load()
		if value <= int(floor) || c.floor.CompareAndSwap(floor, int32(value)) {
			return
		}
	}
}

// increment is a commit in flight. One whose outcome is unknown is neither acknowledged nor cancelled.
type increment struct {
	counter     *counter
	amount      int
	floorBefore int
}

// beginIncrement must be called before the commit is sent.
func (c *counter) beginIncrement(amount int) increment {
	c.ceiling.Add(int32(amount))
	return increment{counter: c, amount: amount, floorBefore: c.getFloor()}
}

func (i increment) acknowledge() {
	// floorBefore cannot include this increment, but may include other processes' increments.
	i.counter.raiseFloor(max(int(i.counter.acknowledged.Add(int32(i.amount))), i.floorBefore+i.amount))
}

func (i increment) cancel() { i.counter.ceiling.Add(-int32(i.amount)) }

// saleRetention covers the oldest instant that a bounded-stale read is checked against.
const saleRetention = maxStaleness + 2*operationTimeout

// salesLog remembers when recent sales were acknowledged, to bound stale reads.
type salesLog struct {
	shards [256]salesShard
}

type salesShard struct {
	mutex sync.Mutex // also orders the updates of the counters' acknowledged field with sales
	sales []sale     // oldest first
}

type sale struct {
	offset     time.Duration
	stockIndex int32
	quantity   int32
}

// acknowledge acknowledges an increment of the counter of stockIndex.
func (l *salesLog) acknowledge(stockIndex int, sold increment, getOffset func() time.Duration) {
	shard := &l.shards[stockIndex%len(l.shards)]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	now := getOffset()
	for len(shard.sales) > 0 && shard.sales[0].offset < now-saleRetention {
		shard.sales = shard.sales[1:]
	}
	shard.sales = append(shard.sales, sale{offset: now, stockIndex: int32(stockIndex), quantity: int32(sold.amount)})
	sold.acknowledge()
}

// getAcknowledgedAt returns the acknowledged value that the counter of stockIndex had at offset.
func (l *salesLog) getAcknowledgedAt(stockIndex int, sold *counter, offset time.Duration) int {
	shard := &l.shards[stockIndex%len(l.shards)]
	shard.mutex.Lock()
	defer shard.mutex.Unlock()
	value := sold.acknowledged.Load()
	for _, sale := range slices.Backward(shard.sales) {
		if sale.offset <= offset {
			break
		}
		if int(sale.stockIndex) == stockIndex {
			value -= sale.quantity
		}
	}
	return int(value)
}
