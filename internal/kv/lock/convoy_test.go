package lock

import (
	"testing"
	"time"

	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
)

// stockRequest is a local transaction's request for an escrow hold or an exclusive lock.
type stockRequest struct {
	table       *Table
	owner       *Owner
	key         []byte
	isExclusive bool
	waiter      Waiter
	status      protocol.Status
}

func (r *stockRequest) Cancel(status protocol.Status) { r.status = status }

func (r *stockRequest) resume(now hlc.Timestamp) {
	r.table.GetOrCreateOwner(r.owner.Txn, now)
	var conflict *Conflict
	if r.isExclusive {
		conflict = r.table.AcquirePreceding(r.owner, r.key, func() bool { return true })
	} else {
		delta := kv.NewRow(nil).AppendInt(1, -1)
		write := &protocol.Write{Key: r.key, Kind: protocol.Add, Changed: kv.ColumnID(1).Set(), Value: delta, Hold: &protocol.Hold{Total: delta}}
		_, conflict = r.table.AcquireEscrow(r.owner, write, kv.NewRow(nil).AppendInt(1, 100))
	}
	if r.status = protocol.OK; conflict != nil {
		r.status = protocol.Blocked
		r.table.Wait(&r.waiter, r.owner, conflict, r)
	}
}

type convoyTest struct {
	*testing.T
	table Table
	now   hlc.Timestamp
}

func runConvoyTest(t *testing.T, test func(*convoyTest)) {
	test(&convoyTest{T: t, now: hlc.Timestamp(time.Hour)})
}

func (c *convoyTest) sendRequest(txn hlc.Timestamp, key string, isExclusive bool) *stockRequest {
	owner := c.table.GetOrCreateOwner(protocol.TxnID{Start: txn}, c.now)
	request := &stockRequest{table: &c.table, owner: owner, key: []byte(key), isExclusive: isExclusive, waiter: Waiter{MayYield: len(owner.holds) > 0}}
	request.resume(c.now)
	return request
}

func (c *convoyTest) requestHold(txn hlc.Timestamp, key string) *stockRequest {
	return c.sendRequest(txn, key, false)
}

func (c *convoyTest) requestLock(txn hlc.Timestamp, key string) *stockRequest {
	return c.sendRequest(txn, key, true)
}

func (c *convoyTest) releaseOwners(requests ...*stockRequest) {
	for _, request := range requests {
		c.table.Release(request.owner, protocol.NotReady, c.now)
		resumeWaiters(&c.table, c.now)
	}
}

func (c *convoyTest) advanceTime(duration time.Duration) {
	c.now = c.now.Add(duration)
	c.table.ReviewWaiters(c.now)
	resumeWaiters(&c.table, c.now)
}

func (c *convoyTest) expectStatus(expected protocol.Status, requests ...*stockRequest) {
	c.Helper()
	for index, request := range requests {
		if request.status != expected {
			c.Errorf("request %d has status %d, expected %d", index, request.status, expected)
		}
	}
}

func TestStarvingLocksDoNotSplitTheWaitingHolds(t *testing.T) {
	runConvoyTest(t, func(c *convoyTest) {
		holder, firstHold, lock, secondHold := c.requestLock(1, "a"), c.requestHold(2, "a"), c.requestLock(3, "a"), c.requestHold(4, "a")
		c.advanceTime(maxBypass)
		c.releaseOwners(holder)
		c.expectStatus(protocol.OK, firstHold, secondHold)
		laterHold := c.requestHold(5, "a")
		c.releaseOwners(firstHold, secondHold)
		c.expectStatus(protocol.OK, lock)
		c.expectStatus(protocol.Blocked, laterHold)
	})
}

func TestBlockerOfAStarvingLockOvertakesOnOtherRows(t *testing.T) {
	runConvoyTest(t, func(c *convoyTest) {
		c.expectStatus(protocol.OK, c.requestHold(1, "a"), c.requestHold(2, "b"), c.requestHold(3, "uncontended"))
		c.expectStatus(protocol.Blocked, c.requestLock(4, "a"), c.requestLock(5, "b"))
		c.advanceTime(maxBypass)
		c.expectStatus(protocol.OK, c.requestHold(1, "b"))
		c.expectStatus(protocol.Blocked, c.requestHold(3, "b"))
	})
}

func TestWaiterYieldsOnARowThatBlocksButHasNoGlobalHolds(t *testing.T) {
	runConvoyTest(t, func(c *convoyTest) {
		shortHold := c.requestHold(3, "b")
		c.expectStatus(protocol.OK, c.requestHold(1, "a"), c.requestHold(2, "b"), shortHold)
		c.expectStatus(protocol.Blocked, c.requestLock(4, "b"))
		c.advanceTime(maxPrecedenceWait)
		c.expectStatus(protocol.Blocked, c.requestHold(5, "b"))
		c.releaseOwners(shortHold)
		waiting := c.requestHold(1, "b")
		c.advanceTime(maxWaitBeforeYield)
		c.expectStatus(protocol.Contended, waiting)
	})
}

func TestAdvancingQueueOfLocalLocksBlocksNoGlobalHolds(t *testing.T) {
	runConvoyTest(t, func(c *convoyTest) {
		hold, first, second, third := c.requestHold(1, "a"), c.requestLock(2, "a"), c.requestLock(3, "a"), c.requestLock(4, "a")
		c.releaseOwners(hold)
		c.advanceTime(maxPrecedenceWait)
		c.releaseOwners(first)
		c.expectStatus(protocol.OK, second)
		if c.table.findRow(third.key).blocksGlobalEscrow() {
			c.Error("the third request keeps global holds off the row")
		}
	})
}
