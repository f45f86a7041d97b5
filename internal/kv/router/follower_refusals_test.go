package router

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/topology"
	"regionsql/internal/transport/memnet"
)

// runWithZoneFollower runs test with node 2 as the leader, and node 3 as a follower in the gateway's zone. readKey makes a
// read that the follower refuses if isRefused is set, and reports whether the follower was asked.
func runWithZoneFollower(t *testing.T, test func(t *testing.T, readKey func(key string, isRefused bool) bool)) {
	synctest.Test(t, func(t *testing.T) {
		var refuses atomic.Bool
		router := startRouter(t, memnet.New(1), func(node clusterid.NodeID) protocol.Status {
			if node == 3 && refuses.Load() {
				return protocol.NotLeader
			}
			return protocol.OK
		})
		view := router.GetTopology()
		view.Groups[testGroup].Partition.Home = router.Region
		view.Nodes = map[clusterid.NodeID]*topology.Node{1: {Region: 1, Zone: "a"}, 2: {Region: 1, Zone: "b"}, 3: {Region: 1, Zone: "a"}}
		test(t, func(key string, isRefused bool) bool {
			refuses.Store(isRefused)
			router.Clock.Now()
			read := &protocol.ReadRequest{Group: testGroup, Keys: [][]byte{[]byte(key)}}
			follower := router.PickFollower(read)
			c := &Call{Request: read, Group: testGroup, Home: router.Region, Follower: follower}
			if err := router.RunCall(t.Context(), c, kv.StatementOptions{}, CallOptions{}); err != nil || c.Response.Status != protocol.OK {
				t.Fatalf("the read of %q ended with error %v and response %v", key, err, c.Response)
			}
			return follower != 0
		})
	})
}

func TestFollowerIsBypassedForAKeyAfterConsecutiveRefusals(t *testing.T) {
	runWithZoneFollower(t, func(t *testing.T, readKey func(string, bool) bool) {
		for step, isRefused := range []bool{true, false, true, true} {
			if !readKey("hot", isRefused) {
				t.Fatalf("read %d bypassed the follower", step)
			}
		}
		if readKey("hot", false) {
			t.Error("the follower was asked after two consecutive refusals")
		}
		// The hash of a key may collide with that of the hot one.
		if !readKey("cold", false) && !readKey("other", false) && !readKey("third", false) {
			t.Error("the follower was bypassed for other keys")
		}
		time.Sleep(keyRefusalPolicy.bypassDuration + time.Millisecond)
		for index := range 2 {
			if !readKey("hot", true) {
				t.Errorf("the follower did not get read %d of the two that make it request a lease", index+1)
			}
		}
	})
}

func TestFollowerWithoutALeaseGetsFewReads(t *testing.T) {
	runWithZoneFollower(t, func(t *testing.T, readKey func(string, bool) bool) {
		const readCount, readInterval = 1000, time.Millisecond
		askedCount := 0
		for index := range readCount {
			if readKey(fmt.Sprint(index), true) {
				askedCount++
			}
			time.Sleep(readInterval)
		}
		if askedCount < readCount/20 || askedCount > readCount/10 {
			t.Errorf("the follower got %d of %d reads, expected 5 to 10%%", askedCount, readCount)
		}
	})
}
