package txn_test

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
)

// Node 3 follows groups A and B. It is zoneRoundTrip from their leaders, so the duration of a read shows who served it.
const (
	follower      clusterid.NodeID = 3
	zoneRoundTrip                  = 2 * time.Millisecond
)

var leasedKey = newKey(partitionA, "leased")

func runFollowerCluster(t *testing.T, test func(*testCluster)) {
	runCluster(t, nil, func(c *testCluster) {
		c.setRoundTrip(1, follower, zoneRoundTrip)
		c.setRoundTrip(2, follower, zoneRoundTrip)
		c.begin(1).put(leasedKey, 1).commit()
		time.Sleep(closeInterval)
		test(c)
	})
}

// grantLease gives the follower a lease through the present. The log does not wait for its holder, so a test must
// grant it again after each commit.
func (l *scriptedLog) grantLease() {
	l.step()
	l.update(func() {
		lease := &protocol.FollowerLease{Through: l.entries[len(l.entries)-1].closed, FirstIndex: uint64(l.applied[follower] + 1)}
		for _, entry := range l.entries[l.applied[follower]:] {
			lease.Entries = append(lease.Entries, entry.data)
		}
		l.followerLeases[follower].Store(lease)
	})
}

func (c *testCluster) expectQuery(key []byte, expected string, isServedByFollower bool) {
	c.Helper()
	duration := measureDuration(func() { expectEqual(c, "value", c.beginQuery(follower).query(nil, key), expected) })
	expectEqual(c, "served by the follower", duration == 0, isServedByFollower)
}

func TestS26FollowerServesOnlyUnderALease(t *testing.T) {
	runFollowerCluster(t, func(c *testCluster) {
		c.expectQuery(leasedKey, "[1]", false)
		c.logs[groupA].grantLease()
		c.expectQuery(leasedKey, "[1]", true)
		c.logs[groupA].setStalled(true, follower)
		time.Sleep(protocol.MaxReadLag + time.Millisecond)
		c.begin(1).put(leasedKey, 2).commit()
		c.expectQuery(leasedKey, "[2]", false)
	})
}

func TestS26FollowerRefusesARowOfAnUnappliedEntry(t *testing.T) {
	runFollowerCluster(t, func(c *testCluster) {
		c.logs[groupA].setStalled(true, follower)
		c.begin(1).put(leasedKey, 2).commit()
		c.logs[groupA].grantLease()
		c.expectQuery(leasedKey, "[2]", false)
		c.expectQuery(skippedKey, "[-1]", true)

		c.begin(1).put(newKey(partitionA, "new"), 3).commit()
		c.logs[groupA].grantLease()
		span := kvkey.Span{Start: newKey(partitionA, "m"), End: newKey(partitionA, "o")}
		expectEqual(c, "scanned rows", len(c.beginQuery(follower).scan(kv.Scan{Span: span})), 1)
	})
}

func TestS26FollowerRefusesAllRowsAfterAnotherUnappliedCommand(t *testing.T) {
	runFollowerCluster(t, func(c *testCluster) {
		c.logs[groupA].setStalled(true, follower)
		request := &protocol.ClearRequest{Group: groupA, Prefix: leasedKey[:kvkey.IndexPrefixLength]}
		_, err := c.nodes[1].host.Router.CallLeader(c.Context(), request)
		c.expectCode(err, "")
		c.logs[groupA].grantLease()
		time.Sleep(time.Millisecond)
		c.expectQuery(skippedKey, "[-1]", false)
	})
}

func TestS26FollowerRefusesALeaseBeyondItsAppliedEntries(t *testing.T) {
	runFollowerCluster(t, func(c *testCluster) {
		log := c.logs[groupA]
		log.setStalled(true, follower)
		c.begin(1).put(leasedKey, 2).commit()
		log.grantLease()
		lease := log.followerLeases[follower].Load()
		lease.FirstIndex, lease.Entries = lease.FirstIndex+uint64(len(lease.Entries)), nil
		c.expectQuery(leasedKey, "[2]", false)
	})
}

// The notice of the commit reaches the leader after the client has its acknowledgement.
func TestS26FollowerRefusesARowWithAnUndecidedPrepare(t *testing.T) {
	runFollowerCluster(t, func(c *testCluster) {
		c.begin(follower).put(leasedKey, 2).put(laterKey, 2).commit()
		c.logs[groupA].grantLease()
		c.expectQuery(leasedKey, "[2]", false)
	})
}

// The follower learns that the entry has committed while the leader still waits for another holder.
func TestS26FollowerShowsNoWriteBeforeTheLeaderReleasesIt(t *testing.T) {
	runFollowerCluster(t, func(c *testCluster) {
		log := c.logs[groupA]
		c.commitSlowly(c.begin(1).put(leasedKey, 2), 20*time.Millisecond)
		log.update(func() {
			for _, entry := range log.entries[log.applied[follower]:] {
				log.applied[follower]++
				log.replicas[follower].Apply(uint64(log.applied[follower]), entry.data)
			}
		})
		log.grantLease()
		c.expectQuery(leasedKey, "[1]", false)
	})
}

// The leader's clock may have passed the commit, so another query may have seen it.
func TestS26FollowerRefusesARowWithAnUncertainCommit(t *testing.T) {
	runFollowerCluster(t, func(c *testCluster) {
		committed := startOperation(c.begin(4).put(leasedKey, 2).put(newKey(partitionW, "order"), 1).tryCommit)
		var lastServedAt time.Time
		for value := "[1]"; value == "[1]"; time.Sleep(time.Millisecond) {
			c.logs[groupA].grantLease()
			if measureDuration(func() { value = c.beginQuery(follower).query(nil, leasedKey) }) == 0 && value == "[1]" {
				lastServedAt = time.Now()
			}
		}
		expectEqual(c, "refused for the clock bound before the commit", time.Since(lastServedAt) >= maxOffset, true)
		c.expectCode(<-committed, "")
	})
}

func TestS26QuerySeesNoChangeAboveTheLease(t *testing.T) {
	runFollowerCluster(t, func(c *testCluster) {
		c.logs[groupA].grantLease()
		c.commitSlowly(c.begin(1).put(leasedKey, 2), 10*time.Millisecond)
		c.begin(2).put(laterKey, 2).commit()
		time.Sleep(time.Millisecond)
		expectEqual(c, "values", c.beginQuery(follower).query(nil, leasedKey, laterKey), "[2 2]")
	})
}

// A transaction that writes after it has read a global row follows that row's writer, so it waits as long.
func TestS25CommitWaitIncludesTheReadLag(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		price, clock := newKey(kvkey.LeasedGlobal, "price"), c.nodes[1].clock
		writer := c.begin(3).put(price, 2)
		acknowledgedAt := startOperation(func() hlc.Timestamp {
			writer.commit()
			return clock.Now()
		})
		reader := c.begin(1)
		for ; reader.get(price) != 2; reader = c.begin(1) {
			reader.Rollback()
			time.Sleep(time.Millisecond)
		}
		// The read has returned when every clock had just passed the commit (S6).
		earliest := clock.Now().Add(protocol.MaxReadLag - time.Millisecond)
		reader.put(skippedKey, 1).commit()
		expectEqual(c, "the reader has waited", clock.Now() >= earliest, true)
		expectEqual(c, "the writer has waited", <-acknowledgedAt >= earliest, true)
	})
}
