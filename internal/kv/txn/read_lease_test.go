package txn_test

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

func TestLeaseCoversAStallAndThenEnds(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		price, order := newKey(kvkey.LeasedGlobal, "price"), newKey(partitionW, "order")
		c.begin(1).put(price, 1).commit()
		c.logs[clusterid.GlobalGroup].setStalled(true, 4, 5)
		time.Sleep(2 * time.Second)
		buyer := c.begin(4)
		expectEqual(c, "wait", measureDuration(func() { buyer.put(order, buyer.get(price)).commit() }), 0)
		time.Sleep(time.Second)
		c.expectCode(c.begin(4).put(order, 2).tryCommit(), "58R01")
	})
}

func TestS13WriteWaitsOutASilentHolder(t *testing.T) {
	runCluster(t, slowClocks, func(c *testCluster) {
		price := newKey(kvkey.LeasedGlobal, "price")
		c.begin(1).put(price, 1).commit()
		c.logs[clusterid.GlobalGroup].setStalled(true, 5)
		c.logs[clusterid.GlobalGroup].changeLeader(1)
		c.begin(1).put(price, 2).commit()
		_, err := c.begin(5).tryGet(price, kv.ReadOptions{Columns: kvrow.AllColumns})
		c.expectCode(err, "58R01")
	})
}

func TestS13AnnouncementSuspendsTheLease(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		price, other := newKey(kvkey.LeasedGlobal, "price"), newKey(kvkey.LeasedGlobal, "other")
		committed := startOperation(c.begin(1).put(price, 1).tryCommit)
		// Node 5 applies and acknowledges the announcement, but never gets the commit.
		time.Sleep(wanRoundTrip * 3 / 4)
		c.logs[clusterid.GlobalGroup].setStalled(true, 5)
		if elapsed := measureDuration(func() { c.expectCode(<-committed, "") }); elapsed > time.Second {
			c.Errorf("the commit took %v although every holder acknowledged", elapsed)
		}
		expectEqual(c, "key without an announcement", c.read(5, other), absent)
		_, err := c.begin(5).tryGet(price, kv.ReadOptions{})
		c.expectCode(err, "58R01")
	})
}

func TestS13WriteLandsAboveWhatHoldersReliedOn(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		price := newKey(kvkey.LeasedGlobal, "price")
		holder := c.nodes[2]
		now := holder.clock.Now()
		read := protocol.Read{Span: kvkey.Span{Start: price}, Columns: kvrow.AllColumns, Timestamp: now}
		validThrough, _ := holder.host.ValidateGlobalReads([]protocol.Read{read}, now.Add(2*time.Second))
		expectEqual(c, "validity", validThrough.Sub(now), 2*time.Second)
		if elapsed := measureDuration(c.begin(1).put(price, 1).commit); elapsed < 2*time.Second {
			c.Errorf("the write took effect after %v, within the validity", elapsed)
		}

		// The validity ends between the closed timestamps of two entries.
		read.Timestamp = holder.clock.Now()
		validThrough, _ = holder.host.ValidateGlobalReads([]protocol.Read{read}, read.Timestamp.Add(time.Second+5*time.Millisecond))
		c.begin(1).put(price, 2).commit()
		_, status := holder.host.ValidateGlobalReads([]protocol.Read{read}, validThrough-1)
		expectEqual(c, "status within the validity", status, protocol.OK)
	})
}

func TestS13NewLeaderWithdrawsAnnouncements(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		price := newKey(kvkey.LeasedGlobal, "price")
		committed := startOperation(c.begin(2).put(price, 1).tryCommit)
		time.Sleep(wanRoundTrip / 4)
		c.isolate(2)
		c.logs[clusterid.GlobalGroup].changeLeader(1)
		c.expectCode(<-committed, "40003")
		c.expectNothingPending()
		expectEqual(c, "price", c.read(5, price), absent)
	})
}

func TestS13ReleasedLeaseIsNeitherAwaitedNorUsed(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		price := newKey(kvkey.LeasedGlobal, "price")
		c.begin(1).put(price, 1).commit()
		c.logs[clusterid.GlobalGroup].setStalled(true, 5)
		c.nodes[5].host.ReleaseReadLease()
		c.logs[clusterid.GlobalGroup].changeLeader(1)
		if elapsed := measureDuration(c.begin(1).put(price, 2).commit); elapsed > time.Second {
			c.Errorf("the commit took %v although the silent holder had released its lease", elapsed)
		}
		_, err := c.begin(5).tryGet(price, kv.ReadOptions{Columns: kvrow.AllColumns})
		c.expectCode(err, "58R01")
	})
}
