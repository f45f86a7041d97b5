package integration

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
)

// The test counts the follower's unflushed versions, because all nodes share the heap of this process.
func TestLeaderPacesWritesByTheSmallerLimitOfAFollower(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const followerLimitBytes, leaderLimitBytes = 8 << 20, 1 << 30
		var follower clusterid.NodeID
		cluster := servertest.Start(t, servertest.Options{
			Regions: []string{"us-east"},
			Configure: func(node clusterid.NodeID, config *server.Config) {
				config.MemoryLimitBytes = leaderLimitBytes
				if node == follower {
					config.MemoryLimitBytes = followerLimitBytes
				}
			},
		})
		servertest.Execute(t, cluster.Connect(1), "CREATE TABLE notes (id int PRIMARY KEY, body text); INSERT INTO notes VALUES (1, '')")
		leader := servertest.QueryValue[clusterid.NodeID](t, cluster.Connect(1), "SELECT leader_node_id FROM regionsql.ranges")
		follower = slices.DeleteFunc(cluster.ListNodes(), func(node clusterid.NodeID) bool { return node == leader })[0]
		cluster.Kill(follower)
		cluster.Restart(follower)
		cluster.WaitUntilReady(follower)
		connection, maxByteCount := cluster.Connect(leader), uint64(0)
		for index := range 60 {
			servertest.Execute(t, connection, "UPDATE notes SET body = repeat('x', 200000) || $1::int WHERE id = 1", index)
			time.Sleep(10 * time.Millisecond)
			maxByteCount = max(maxByteCount, cluster.GetServer(follower).Feeds().Host.CountUnflushedBytes())
		}
		if maxByteCount > followerLimitBytes {
			t.Errorf("the follower had %d unflushed bytes, expected at most its limit of %d", maxByteCount, followerLimitBytes)
		}
		cluster.Kill(follower)
		time.Sleep(10 * time.Second)
		startedAt := time.Now()
		for index := range 60 {
			servertest.Execute(t, connection, "UPDATE notes SET body = repeat('y', 200000) || $1::int WHERE id = 1", index)
		}
		if duration := time.Since(startedAt); duration > 2*time.Second {
			t.Errorf("the updates took %v without that follower, expected no wait for a flush", duration)
		}
	})
}
