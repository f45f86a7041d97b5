package txn_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"regionsql/internal/admission"
	"regionsql/internal/admission/admissiontest"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kv/router"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

func (c *testCluster) beginAdmitted(node clusterid.NodeID, gateway *admission.Gateway) *client {
	ticket, err := gateway.Admit(c.Context(), admission.Block)
	c.expectCode(err, "")
	client := c.begin(node)
	client.options.Admission = &ticket
	return client
}

func TestFirstRequestToAnOverloadedGroupIsRefused(t *testing.T) {
	const westGateway clusterid.NodeID = 5
	reserve := func(c *client) error { _, err := c.tryReserve(leasedKey, 1); return err }
	for name, test := range map[string]struct {
		node clusterid.NodeID
		run  func(*client) error
	}{
		"read":                            {follower, func(c *client) error { _, err := c.tryGet(leasedKey, kv.ReadOptions{}); return err }},
		"locking read":                    {follower, func(c *client) error { return c.tryPut(leasedKey, 2) }},
		"reservation":                     {follower, reserve},
		"reservation from another region": {westGateway, reserve},
		"later statement": {westGateway, func(c *client) error {
			return reserve(c.put(newKey(partitionW, "order"), 1))
		}},
		"commit": {follower, func(c *client) error {
			c.cluster.expectCode(c.runStatement(func() error { return c.Put(leasedKey, newRow(2), kvrow.AllColumns) }), "")
			return c.tryCommit()
		}},
	} {
		for overloaded, expectedCode := range map[clusterid.GroupID]string{groupA: "53000", groupB: ""} {
			t.Run(name, func(t *testing.T) {
				runFollowerCluster(t, func(c *testCluster) {
					client := c.beginAdmitted(test.node, admissiontest.StartOverloadedGateway(c, admission.DestinationID{Group: overloaded}))
					c.expectCode(test.run(client), expectedCode)
					if client.Rollback(); expectedCode != "" {
						expectEqual(c, "value after the refusal", c.read(1, leasedKey), 1)
					}
				})
			})
		}
	}
}

func TestRefusedLockingReadLeavesNothingToAbort(t *testing.T) {
	runFollowerCluster(t, func(c *testCluster) {
		client := c.beginAdmitted(follower, admissiontest.StartOverloadedGateway(c, admission.DestinationID{Group: groupA}))
		c.expectCode(client.tryPut(leasedKey, 2), "53000")
		expectEqual(c, "has contacted a group", client.Txn.(router.Transaction).HoldsLocks(), false)
		client.Rollback()
	})
}

func TestGlobalCommitIsRefusedBeforeItsPrepares(t *testing.T) {
	runFollowerCluster(t, func(c *testCluster) {
		gateway := admissiontest.StartOverloadedGateway(c, admission.DestinationID{Group: clusterid.GlobalGroup})
		writer := c.beginAdmitted(5, gateway)
		for _, key := range [][]byte{leasedKey, newKey(kvkey.Partition{}, "global")} {
			c.expectCode(writer.runStatement(func() error { return writer.Put(key, newRow(2), kvrow.AllColumns) }), "")
		}
		c.expectCode(writer.tryCommit(), "53000")
		expectEqual(c, "value after the refusal", c.read(1, leasedKey), 1)
		c.beginAdmitted(follower, gateway).put(leasedKey, 2).commit()
	})
}

func TestOverloadThatBeginsAfterARemoteHoldDoesNotRefuseItsTransaction(t *testing.T) {
	runFollowerCluster(t, func(c *testCluster) {
		gateway := admissiontest.StartGateway(c, time.Second)
		buyer := c.beginAdmitted(5, gateway)
		buyer.reserve(leasedKey, 1)
		admissiontest.FillWindows(gateway, admission.DestinationID{Group: clusterid.GlobalGroup}, admission.DestinationID{Group: groupA})
		buyer.put(newKey(partitionA, "other"), 1).commit()
	})
}

func TestOverloadedGlobalLeaderRefusesBeforeTheFirstRemoteWrite(t *testing.T) {
	runFollowerCluster(t, func(c *testCluster) {
		gateway := admissiontest.StartOverloadedGateway(c, admission.DestinationID{Group: clusterid.GlobalGroup})
		buyer := c.beginAdmitted(5, gateway)
		_, err := buyer.tryReserve(leasedKey, 1)
		c.expectCode(err, "53000")
		buyer.Rollback()
		locker := c.beginAdmitted(5, gateway)
		c.expectCode(locker.tryPut(leasedKey, 2), "53000")
		locker.Rollback()
		c.beginAdmitted(5, gateway).put(newKey(partitionW, "local"), 1).commit()
	})
}

func TestReplicationOfGlobalCommitsIsNoOverload(t *testing.T) {
	runFollowerCluster(t, func(c *testCluster) {
		const clientCount, replicationTime = 300, 120 * time.Millisecond
		gateway, log := admissiontest.StartGateway(c, 0), c.logs[clusterid.GlobalGroup]
		log.update(func() { log.holdsCommits = true })
		var clients sync.WaitGroup
		var entryCounts []int
		for index := range 2 * clientCount {
			if index < clientCount {
				buyer := c.beginAdmitted(follower, gateway)
				clients.Go(func() {
					if c.expectCode(buyer.tryPut(newKey(partitionW, fmt.Sprint(index)), 1), ""); !c.Failed() {
						c.expectCode(buyer.tryCommit(), "")
					}
				})
			}
			time.Sleep(closeInterval / 2)
			log.update(func() {
				entryCounts = append(entryCounts, len(log.entries))
				log.commitIndex = max(log.commitIndex, entryCounts[max(index-int(2*replicationTime/closeInterval), 0)])
			})
			if count := gateway.CountWaiters(); count > 0 && !c.Failed() {
				c.Errorf("%d transactions wait for admission, expected none", count)
			}
		}
		log.update(func() { log.holdsCommits = false })
		clients.Wait()
	})
}

func TestDequeuesThatWaitInAnotherGroupStillFillTheirWindow(t *testing.T) {
	runFollowerCluster(t, func(c *testCluster) {
		blockedKey := newKey(partitionB, "blocked")
		gateway, holder := admissiontest.StartGateway(c, 0), c.begin(1).put(blockedKey, 1)
		var workers sync.WaitGroup
		dequeueCount := 0
		for ; dequeueCount < 100; dequeueCount++ {
			worker, start := c.beginAdmitted(follower, gateway), time.Now()
			_, err := worker.tryGet(newKey(partitionA, fmt.Sprint(dequeueCount)), kv.ReadOptions{Lock: kv.LockSkipLocked})
			c.expectCode(err, "")
			if time.Since(start) > 5*time.Millisecond { // It has waited until the lock waiters left the window.
				worker.Rollback()
				break
			}
			workers.Go(func() { worker.put(blockedKey, 2).Rollback() })
			time.Sleep(time.Microsecond)
		}
		holder.Rollback()
		workers.Wait()
		expectEqual(c, "running dequeues", dequeueCount, 48)
	})
}

func TestCallsThatWaitForLocksFillAWindowOnlyAtABackloggedLeader(t *testing.T) {
	for queueDelay, expectedCode := range map[time.Duration]string{0: "", time.Second: "53000"} {
		runFollowerCluster(t, func(c *testCluster) {
			gateway, holder := admissiontest.StartGateway(c, queueDelay), c.begin(1).put(leasedKey, 2)
			var waiters sync.WaitGroup
			for range 200 {
				waiter := c.beginAdmitted(follower, gateway)
				waiters.Go(func() { waiter.put(leasedKey, 3).Rollback() })
			}
			time.Sleep(time.Second)
			otherKey := newKey(partitionA, "other")
			newcomer := c.beginAdmitted(follower, gateway)
			c.expectCode(newcomer.tryPut(otherKey, 1), expectedCode)
			newcomer.Rollback()
			holder.Rollback()
			waiters.Wait()
			c.beginAdmitted(follower, gateway).put(otherKey, 1).commit()
		})
	}
}

// startLockWaiters starts count transactions that run prepare and then wait for the lock of leasedKey.
func (c *testCluster) startLockWaiters(gateway *admission.Gateway, count int, prepare func(*client)) *sync.WaitGroup {
	var waiters sync.WaitGroup
	for range count {
		waiter := c.beginAdmitted(follower, gateway)
		waiters.Go(func() {
			prepare(waiter)
			c.expectCode(waiter.tryPut(leasedKey, 3), "")
			waiter.Rollback()
		})
		time.Sleep(5 * time.Millisecond)
	}
	return &waiters
}

func TestLockWaitersLeaveTheLimitOfSkippingScans(t *testing.T) {
	runFollowerCluster(t, func(c *testCluster) {
		gateway, holder := admissiontest.StartGateway(c, 0), c.begin(1).put(leasedKey, 2)
		skipLocks := func(client *client) {
			_, err := client.tryGet(leasedKey, kv.ReadOptions{Lock: kv.LockSkipLocked})
			c.expectCode(err, "")
		}
		waiters := c.startLockWaiters(gateway, 60, skipLocks)
		time.Sleep(time.Second)
		holder.Rollback()
		waiters.Wait()
	})
}

func TestLockWaitersLeaveTheWindowOfARecoveredLeader(t *testing.T) {
	runFollowerCluster(t, func(c *testCluster) {
		var isSlow atomic.Bool
		gateway := admissiontest.StartVaryingGateway(c, func() time.Duration {
			if isSlow.Load() {
				return time.Second
			}
			return 0
		})
		holder := c.beginAdmitted(follower, gateway).put(leasedKey, 2)
		waiters := c.startLockWaiters(gateway, 400, func(*client) {})
		isSlow.Store(true)
		time.Sleep(300 * time.Millisecond)
		isSlow.Store(false)
		c.beginAdmitted(follower, gateway).put(newKey(partitionA, "other"), 1).commit()
		holder.Rollback()
		waiters.Wait()
	})
}

func TestLockHolderCommitsWhileItsWaitersFillTheWindow(t *testing.T) {
	runFollowerCluster(t, func(c *testCluster) {
		gateway := admissiontest.StartGateway(c, time.Second)
		holder := c.beginAdmitted(follower, gateway).put(leasedKey, 2)
		waiters := c.startLockWaiters(gateway, 20, func(*client) {})
		time.Sleep(time.Second)
		c.expectCode(holder.tryCommit(), "")
		waiters.Wait()
	})
}
