package recovery_test

import (
	"testing"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
	"regionsql/internal/topology"
)

func TestS21GlobalRecoveryCompletesALoggedCommit(t *testing.T) {
	recoverLoggedCommit(t, loggedCommitTest{pattern: `\]\.\nWarning`, result: "SELECT count(*) = 0 FROM catalog"})
}

func TestS21GlobalRecoveryRepeatsTheGlobalWritesOfALoggedCommit(t *testing.T) {
	recoverLoggedCommit(t, loggedCommitTest{
		earlierCommit: "INSERT INTO catalog VALUES (1, 5); INSERT INTO notes VALUES (1)",
		globalWrite:   "UPDATE catalog SET price = 6",
		pattern:       `\]\.\nWarning`,
		result:        "SELECT count(*) = 1 AND sum(price) = 6 FROM catalog",
	})
}

func TestS21GlobalRecoveryRepeatsNoGlobalWriteAfterALostOne(t *testing.T) {
	recoverLoggedCommit(t, loggedCommitTest{
		earlierCommit: "INSERT INTO catalog VALUES (1, 5)",
		globalWrite:   "INSERT INTO catalog SELECT 2, price FROM catalog",
		pattern:       `only in part: 1\.`,
		result:        "SELECT count(*) = 0 FROM catalog",
	})
}

type loggedCommitTest struct {
	// The surviving global log lacks earlierCommit, and the commit that includes globalWrite.
	earlierCommit, globalWrite string
	// pattern matches the output of the recovery of the global group, and the query result is true at the end.
	pattern, result string
}

// Only us-west's log tells node 3 of the commit. Its copy of us-east ends after the prepare.
func recoverLoggedCommit(t *testing.T, test loggedCommitTest) {
	runInVirtualTime(t, oneNodePerRegion, func(t *testing.T, cluster *servertest.Cluster) {
		connection, writer := cluster.Connect(3), cluster.Connect(2)
		servertest.Execute(t, connection, `CREATE TABLE east (id int PRIMARY KEY) WITH (home_region = 'us-east');
			CREATE TABLE west (id int PRIMARY KEY) WITH (home_region = 'us-west');
			CREATE TABLE notes (id int PRIMARY KEY) WITH (home_region = 'us-west');
			CREATE TABLE catalog (id int PRIMARY KEY, price int) WITH (locality = 'global')`)
		time.Sleep(5 * time.Second)
		survivor := cluster.GetServer(3).Placement()
		resumeGlobalReplica := stopGlobalReplica(cluster, 3)
		servertest.Execute(t, writer, test.earlierCommit)
		committed := make(chan error, 1)
		go func() {
			_, err := writer.Exec(t.Context(), "INSERT INTO west VALUES (1); INSERT INTO east VALUES (1); "+test.globalWrite)
			committed <- err
		}()
		var eastGroup kv.GroupID
		for deadline := time.Now().Add(5 * time.Second); eastGroup == 0; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("node 3 has no prepare of us-east")
			}
			for _, group := range survivor.Registry.Get().ListGroups() {
				if group.Partition.Home == kv.PrimaryRegion && len(survivor.Host.SummarizeAttempts(group.ID)) > 0 {
					eastGroup = group.ID
				}
			}
		}
		survivor.Registry.Merge(&topology.GroupFence{Group: eastGroup})
		testutil.RequireNoError(t, <-committed)
		time.Sleep(time.Second)
		cluster.Kill(1, 2)
		resumeGlobalReplica()

		requireOutput(t, cluster, 3, acceptLoss("global"), "Recovered", test.pattern)
		wipeAndRestart(t, cluster, 1, 2)
		requireOutput(t, cluster, 3, acceptLoss("us-east"), "Recovered")
		requireOutput(t, cluster, 3, acceptLoss("us-west"), "Recovered")
		expectTrue(t, connection, "SELECT count(*) = 1 FROM west")
		expectTrue(t, connection, "SELECT count(*) = 1 FROM east", test.result)
	})
}
