package txn_test

import (
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

func TestLocalReadDoesNotWaitForGlobalHolds(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock, remoteBuyer := c.startRemoteReservation("stock")
		elapsed := measureDuration(func() {
			for _, partition := range []kvkey.Partition{partitionA, partitionB} {
				buyer := c.begin(2)
				buyer.put(newKey(partition, "order"), buyer.get(stock)).reserve(stock, 1)
				buyer.commit()
			}
		})
		expectEqual(c, "virtual time of two local commits", elapsed, 0)
		remoteBuyer.commit()
		expectEqual(c, "stock", c.read(5, stock), 5)
	})
}

// checkReadPrecedesHold copies the stock into group B, whose leader is far from the gateway, at several
// times around the commit of a global hold. interfere runs before that commit.
func checkReadPrecedesHold(c *testCluster, read func(*client, []byte) int64, interfere func()) {
	c.setRoundTrip(1, 2, 80*time.Millisecond)
	commitCount := 0
	for delay := time.Duration(0); delay < 2*globalLead; delay += 15 * time.Millisecond {
		stock, buyer := c.startRemoteReservation(delay.String())
		copied := newKey(partitionB, delay.String())
		copier := c.begin(1)
		copier.put(copied, read(copier, stock))
		// The marker appears at the hold's timestamp.
		marker := newKey(partitionB, delay.String()+" marker")
		c.expectCode(buyer.Put(marker, newRow(1), kvrow.AllColumns), "")
		committed := startOperation(buyer.tryCommit)
		seenCopy := startOperation(func() int64 {
			for c.read(2, marker) == absent {
				time.Sleep(time.Millisecond)
			}
			return c.read(2, copied)
		})
		time.Sleep(wanRoundTrip)
		interfere()
		time.Sleep(delay)
		err := startOperation(copier.tryCommit)
		time.Sleep(2 * globalLead)
		c.logs[clusterid.GlobalGroup].setStalled(false, 1)
		seen := <-seenCopy
		if <-err == nil {
			commitCount++
			expectEqual(c, "copy once the hold took effect, after a delay of "+delay.String(), seen, 10)
		}
		c.expectCode(<-committed, "")
	}
	expectEqual(c, "some copy committed", commitCount > 0, true)
}

func TestS16SlowParticipantCannotPushAReadPastAHold(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) { checkReadPrecedesHold(c, (*client).get, func() {}) })
}

func TestS16ReadDoesNotPrecedeBeyondTheGlobalLog(t *testing.T) {
	for _, read := range []func(*client, []byte) int64{(*client).get, (*client).lock} {
		runCluster(t, nil, func(c *testCluster) {
			checkReadPrecedesHold(c, read, func() {
				time.Sleep(wanRoundTrip/2 - time.Millisecond)
				c.logs[clusterid.GlobalGroup].setStalled(true, 1)
			})
		})
	}
}

func TestS16ReadOfAGlobalTransactionDoesNotPrecede(t *testing.T) {
	runCluster(t, nil, func(c *testCluster) {
		stock, buyer := c.startRemoteReservation("stock")
		copier := c.begin(2)
		committed := startOperation(copier.put(newKey(partitionW, "copy"), copier.get(stock)).tryCommit)
		buyer.commit()
		c.expectCode(<-committed, "40001")
	})
}
