package integration

import (
	"bytes"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// The ranges of three consecutive releases.
var (
	oldRelease   = clusterversion.Range{Oldest: 5, Latest: 5}
	newRelease   = clusterversion.Range{Oldest: 5, Latest: 6}
	laterRelease = clusterversion.Range{Oldest: 6, Latest: 7}
)

const finalizeQuery = "SELECT regionsql.finalize_upgrade()"

// upgradeCluster has three nodes in one region. A node without an entry in releases runs oldRelease.
type upgradeCluster struct {
	*servertest.Cluster
	t        *testing.T
	releases map[clusterid.NodeID]clusterversion.Range
}

func runUpgradeTest(t *testing.T, test func(*testing.T, *upgradeCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &upgradeCluster{t: t, releases: map[clusterid.NodeID]clusterversion.Range{}}
		c.Cluster = servertest.Start(t, servertest.Options{Regions: oneRegion, Configure: func(id clusterid.NodeID, config *server.Config) {
			if config.ClusterVersions = c.releases[id]; config.ClusterVersions.Latest == 0 {
				config.ClusterVersions = oldRelease
			}
		}})
		test(t, c)
	})
}

func (c *upgradeCluster) installRelease(release clusterversion.Range, ids ...clusterid.NodeID) {
	c.t.Helper()
	for _, id := range ids {
		c.releases[id] = release
		c.Restart(id)
		c.WaitUntilReady(id)
	}
	time.Sleep(2 * time.Second) // The other nodes reconnect.
}

func (c *upgradeCluster) finalizeUpgrade() error {
	_, err := c.Connect(1).Exec(c.t.Context(), finalizeQuery)
	return err
}

func (c *upgradeCluster) expectVersions(expected string) {
	c.t.Helper()
	const query = "SELECT active_version || ' ' || required_version FROM regionsql.cluster_version"
	if actual := servertest.QueryValue[string](c.t, c.Connect(1), query); actual != expected {
		c.t.Errorf("the active and the required version are %s, expected %s", actual, expected)
	}
}

// expectRefusal waits for node id to stop with an error that contains expected.
func (c *upgradeCluster) expectRefusal(id clusterid.NodeID, expected string) {
	c.t.Helper()
	select {
	case <-c.GetServer(id).Done():
	case <-time.After(time.Minute):
	}
	testutil.ExpectError(c.t, c.KillAndGetError(id), expected)
}

const olderBinaryRefusal = "has cluster version 6, but the node's binary supports only version 5"

func TestUpgradeIsReversibleUntilFinalized(t *testing.T) {
	runUpgradeTest(t, func(t *testing.T, c *upgradeCluster) {
		servertest.Execute(t, c.Connect(1), "CREATE TABLE t (id int PRIMARY KEY); INSERT INTO t VALUES (1)")
		testutil.RequireNoError(t, c.finalizeUpgrade())
		c.installRelease(newRelease, 1, 2, 3)
		c.installRelease(oldRelease, 2, 3)
		testutil.ExpectError(t, c.finalizeUpgrade(), "cannot activate cluster version 6: nodes [2 3] run an older release")
		c.installRelease(newRelease, 2, 3)
		c.Kill(3)
		testutil.ExpectError(t, c.finalizeUpgrade(), "cannot activate cluster version 6: nodes [3] are unreachable")
		c.expectVersions("5 5")

		c.installRelease(newRelease, 3)
		testutil.RequireNoError(t, c.finalizeUpgrade())
		c.expectVersions("6 6")
		c.releases[3] = oldRelease
		c.Restart(3)
		c.expectRefusal(3, `the data directory "data" `+olderBinaryRefusal)

		c.installRelease(laterRelease, 3, 2, 1)
		testutil.RequireNoError(t, c.finalizeUpgrade())
		c.expectVersions("7 7")
		if rowCount := servertest.QueryValue[int](t, c.Connect(3), "SELECT count(*) FROM t"); rowCount != 1 {
			t.Errorf("the table has %d rows, expected 1", rowCount)
		}
	})
}

func TestOlderNodeIsRefusedAfterFinalization(t *testing.T) {
	runUpgradeTest(t, func(t *testing.T, c *upgradeCluster) {
		earlierDisk := c.CopyDisk(3)
		c.installRelease(newRelease, 1, 2, 3)
		testutil.RequireNoError(t, c.finalizeUpgrade())
		c.expectRefusal(c.StartNode(oneRegion[0]), "the cluster "+olderBinaryRefusal)
		if nodeCount := servertest.QueryValue[int](t, c.Connect(1), "SELECT count(*) FROM regionsql.nodes"); nodeCount != 3 {
			t.Errorf("the cluster has %d nodes, expected 3", nodeCount)
		}
		c.releases[3] = oldRelease
		c.ReplaceDisk(3, earlierDisk)
		c.Restart(3)
		c.expectRefusal(3, "the cluster "+olderBinaryRefusal)
	})
}

func TestSkippingAReleaseIsRefused(t *testing.T) {
	runUpgradeTest(t, func(t *testing.T, c *upgradeCluster) {
		const refusal = "has cluster version 5, but the node's binary supports only versions 6 to 7; first upgrade"
		c.Kill(3)
		before := c.CopyDisk(3)
		c.releases[3], c.releases[4] = laterRelease, laterRelease
		c.Restart(3)
		c.expectRefusal(3, refusal)
		after := c.CopyDisk(3)
		if before.String() != after.String() || !bytes.Equal(readMembershipFile(t, before), readMembershipFile(t, after)) {
			t.Errorf("the data directory changed from\n%s\nto\n%s", before, after)
		}
		c.expectRefusal(c.StartNode(oneRegion[0]), refusal)
		c.installRelease(oldRelease, 3)
	})
}

// Either the older node joins and the version stays inactive, or the version becomes active and the node is no member.
func TestOlderNodeJoinsDuringFinalization(t *testing.T) {
	for _, delay := range []time.Duration{0, 5 * time.Millisecond, 20 * time.Millisecond, 200 * time.Millisecond} {
		runUpgradeTest(t, func(t *testing.T, c *upgradeCluster) {
			c.installRelease(newRelease, 1, 2, 3)
			connection := c.Connect(2)
			olderNode := c.StartNode(oneRegion[0])
			time.Sleep(delay)
			_, err := connection.Exec(t.Context(), finalizeQuery)
			time.Sleep(10 * time.Second)
			isMember := servertest.QueryValue[bool](t, connection, "SELECT count(*) = 4 FROM regionsql.nodes")
			if isMember != (err != nil) || err != nil && !strings.Contains(err.Error(), "cannot activate cluster version 6: nodes [4]") {
				t.Errorf("after %v, finalizing returned %v, and the older node's membership is %t", delay, err, isMember)
			}
			if !isMember {
				c.expectRefusal(olderNode, olderBinaryRefusal)
			}
		})
	}
}

// A node that has not saved the required version could return to a binary that cannot read the new formats.
func TestVersionIsInactiveUntilEveryNodeHasSavedIt(t *testing.T) {
	runUpgradeTest(t, func(t *testing.T, c *upgradeCluster) {
		c.installRelease(newRelease, 1, 2, 3)
		connection, result := c.Connect(1), make(chan error)
		go func() {
			_, err := connection.Exec(t.Context(), finalizeQuery)
			result <- err
		}()
		time.Sleep(20 * time.Millisecond) // Node 3 has reported its binary, and the first commit is in progress.
		c.Kill(3)
		testutil.ExpectError(t, <-result, "cluster version 6 is required but not active: nodes [3] have not confirmed it")
		c.expectVersions("5 6")
		c.releases[3] = oldRelease
		c.Restart(3)
		c.expectRefusal(3, olderBinaryRefusal)
		c.installRelease(newRelease, 3)
		testutil.RequireNoError(t, c.finalizeUpgrade())
		c.expectVersions("6 6")
	})
}

func TestSlotContinuesThroughTheActivationOfOperationRecords(t *testing.T) {
	runUpgradeTest(t, func(t *testing.T, c *upgradeCluster) {
		const insertAndDelete = "INSERT INTO t VALUES (9); DELETE FROM t WHERE id = 9"
		servertest.Execute(t, c.Connect(1), "CREATE UNLOGGED TABLE t (id int PRIMARY KEY); CREATE PUBLICATION p FOR TABLE t")
		servertest.Execute(t, c.Connect(1), "SELECT pg_create_logical_replication_slot('s', 'test_decoding')")
		c.installRelease(newRelease, 1, 2, 3)
		open := c.Connect(2)
		servertest.Execute(t, open, "INSERT INTO t VALUES (1); "+insertAndDelete)
		servertest.Execute(t, open, "BEGIN; INSERT INTO t VALUES (2)")
		testutil.RequireNoError(t, c.finalizeUpgrade())
		time.Sleep(time.Second)
		servertest.Execute(t, open, "UPDATE t SET id = 3 WHERE id = 2; COMMIT")
		servertest.Execute(t, open, insertAndDelete)
		const expected = "INSERT: 1,INSERT: 2,UPDATE: old-key: 2 new-tuple: 3,INSERT: 9,DELETE: 9"
		if actual := servertest.QueryValue[string](t, open, `SELECT string_agg(replace(substr(data, 17), 'id[integer]:', ''), ',')
			FROM pg_logical_slot_get_changes('s', NULL, NULL) WHERE data LIKE 'table%'`); actual != expected {
			t.Errorf("the slot has %s, expected %s", actual, expected)
		}
	})
}
