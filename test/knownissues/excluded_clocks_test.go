//go:build knownissues

package knownissues

import (
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
)

func TestExcludedClocksStillKeepACorrectNodeFromStarting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clocks := map[clusterid.NodeID]*hlc.Clock{}
		cluster := servertest.Start(t, servertest.Options{
			Configure: func(node clusterid.NodeID, config *server.Config) { clocks[node] = config.Clock },
		})
		time.Sleep(30 * time.Second)
		connection := cluster.Connect(4)
		voter := servertest.QueryValue[clusterid.NodeID](t, connection,
			"SELECT max(node_id) FROM regionsql.replicas WHERE group_id = 1 AND role IN ('leader', 'voter', 'follower') AND region = 'eu-west'")
		for _, node := range cluster.ListNodes("us-east") {
			clocks[node].SetSkew(-400 * time.Millisecond)
		}
		cluster.Kill(voter)
		time.Sleep(30 * time.Second)
		servertest.Execute(t, connection, "CREATE TABLE prices () WITH (locality = 'global')")
		cluster.Restart(5)
		time.Sleep(time.Minute)
		if clocks[5].IsTrusted() {
			t.Errorf("the restarted node has confirmed its clock; %s", removalHint)
		}
	})
}
