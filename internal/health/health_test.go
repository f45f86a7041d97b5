package health_test

import (
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

// detectionTime is how long a fault may take to show.
const detectionTime = 6 * time.Second

// testCluster has three regions of three nodes, and the table orders in eu-west: nodes 7 to 9.
type testCluster struct {
	*servertest.Cluster
	t *testing.T
	// connection is to node 4.
	connection *pgx.Conn
}

func runWithCluster(t *testing.T, configure func(clusterid.NodeID, *server.Config), test func(testCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Configure: configure})
		c := testCluster{cluster, t, cluster.Connect(4)}
		servertest.Execute(t, c.connection,
			"CREATE TABLE orders (id int PRIMARY KEY) WITH (locality = 'regional', home_region = 'eu-west')")
		servertest.Execute(t, c.connection, "INSERT INTO orders VALUES (1)")
		c.expectHealthy()
		test(c)
	})
}

func fetchText(t *testing.T, transport *http.Transport, url string) (statusCode int, text string) {
	t.Helper()
	transport.DisableKeepAlives = true
	response, err := (&http.Client{Transport: transport}).Get(url)
	testutil.RequireNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	testutil.RequireNoError(t, err)
	return response.StatusCode, string(body)
}

func (c testCluster) expectResponse(node clusterid.NodeID, path string, expectedCode int, expectedText string) {
	c.t.Helper()
	code, text := fetchText(c.t, &http.Transport{DialContext: c.Dial}, "http://"+servertest.GetHost(node)+path)
	if code != expectedCode || !strings.Contains(text, expectedText) {
		c.t.Errorf("%s of node %d returned %d %.300q, expected %d %q", path, node, code, text, expectedCode, expectedText)
	}
}

func (c testCluster) expectReady(nodes ...clusterid.NodeID) {
	c.t.Helper()
	for _, node := range nodes {
		c.expectResponse(node, "/health/ready", http.StatusOK, "ready")
	}
}

func (c testCluster) expectNotReady(node clusterid.NodeID, reason string) {
	c.t.Helper()
	c.expectResponse(node, "/health/ready", http.StatusServiceUnavailable, reason)
	c.expectMetric(node, "regionsql_ready 0")
	c.expectProblem(reason)
}

func (c testCluster) expectMetric(node clusterid.NodeID, sample string) {
	c.t.Helper()
	c.expectResponse(node, "/metrics", http.StatusOK, sample)
}

func (c testCluster) listProblems() string {
	c.t.Helper()
	const query = "SELECT coalesce(string_agg(message, '; '), '') FROM regionsql.problems"
	return servertest.QueryValue[string](c.t, c.connection, query)
}

func (c testCluster) expectProblem(expected string) {
	c.t.Helper()
	if problems := c.listProblems(); !strings.Contains(problems, expected) {
		c.t.Errorf("the problems are %q, expected %q", problems, expected)
	}
}

func (c testCluster) expectHealthy() {
	c.t.Helper()
	c.expectReady(c.ListNodes()...)
	if problems := c.listProblems(); problems != "" {
		c.t.Errorf("the problems are %q, expected none", problems)
	}
}

func TestNodeWithAnUntrustedClockIsNotReady(t *testing.T) {
	runWithCluster(t, nil, func(c testCluster) {
		clock := c.GetServer(7).Placement().Host.Clock
		clock.SetSkew(200 * time.Millisecond)
		time.Sleep(detectionTime)
		c.expectNotReady(7, "node 7 (eu-west) refuses SQL: the clock")
		c.expectReady(8, 9)
		clock.SetSkew(0)
		time.Sleep(detectionTime)
		c.expectHealthy()
	})
}

func TestRelayedLinkIsReportedAndLeavesEveryNodeReady(t *testing.T) {
	runWithCluster(t, nil, func(c testCluster) {
		for _, from := range c.ListNodes("us-east") {
			for _, to := range c.ListNodes("eu-west") {
				c.Network.SetBlocked(servertest.GetHost(from), servertest.GetHost(to), true)
				c.Network.SetBlocked(servertest.GetHost(to), servertest.GetHost(from), true)
			}
		}
		for range 2 * detectionTime / time.Second {
			time.Sleep(time.Second / 2)
			c.expectReady(c.ListNodes()...)
		}
		c.expectProblem("(eu-west) is down")
		c.expectMetric(7, `regionsql_problem_info{group="",kind="link_down",node="1",region="us-east"} 1`)
		c.Network.Heal()
		time.Sleep(2 * detectionTime)
		c.expectHealthy()
	})
}

func TestFailoverLeavesTheOtherNodesReady(t *testing.T) {
	runWithCluster(t, nil, func(c testCluster) {
		const query = "SELECT leader_node_id FROM regionsql.ranges WHERE table_name = 'orders'"
		leader := clusterid.NodeID(servertest.QueryValue[int](c.t, c.connection, query))
		c.Kill(leader)
		for range 10 * detectionTime / time.Second {
			time.Sleep(time.Second / 10)
			for _, node := range c.ListNodes("eu-west") {
				if node != leader {
					c.expectReady(node)
				}
			}
		}
		c.expectProblem("no answer from node")
		c.expectProblem("(eu-west) lacks the vote of node")
	})
}

func TestNodeThatWithholdsItsVoteIsNotReady(t *testing.T) {
	rebootAtEachStart := func(_ clusterid.NodeID, config *server.Config) { config.LogMarker = nil }
	runWithCluster(t, rebootAtEachStart, func(c testCluster) {
		c.Kill(9)
		c.Restart(8)
		time.Sleep(detectionTime)
		c.expectNotReady(8, "(eu-west) until its disk is confirmed by node 9 (eu-west)")
		c.expectNotReady(7, "(eu-west) has no reachable leader among nodes 7, 8, 9")
		c.expectReady(1, 4)
		c.Restart(9)
		time.Sleep(2 * detectionTime)
		c.expectHealthy()
	})
}

func TestRegionWithoutItsDataIsNotReady(t *testing.T) {
	runWithCluster(t, nil, func(c testCluster) {
		nodes := c.ListNodes("eu-west")
		for _, node := range nodes {
			c.Wipe(node)
		}
		c.Restart(nodes...)
		time.Sleep(detectionTime)
		for range 20 {
			time.Sleep(700 * time.Millisecond)
			for _, node := range nodes {
				c.expectNotReady(node, "(eu-west) has no reachable leader")
			}
		}
		c.expectMetric(7, `regionsql_problems{kind="group_unavailable"} 1`)
		c.expectReady(1, 4)
	})
}

func TestNodeThatCannotReachItsLeadersIsNotReady(t *testing.T) {
	runWithCluster(t, nil, func(c testCluster) {
		withoutReplica := c.AddNode("eu-west")
		for _, from := range []clusterid.NodeID{9, withoutReplica} {
			for _, to := range []clusterid.NodeID{7, 8} {
				c.Network.SetBlocked(servertest.GetHost(from), servertest.GetHost(to), true)
				c.Network.SetBlocked(servertest.GetHost(to), servertest.GetHost(from), true)
			}
		}
		time.Sleep(2 * detectionTime)
		c.expectNotReady(9, "(eu-west) has no reachable leader")
		c.expectNotReady(withoutReplica, "(eu-west) has no reachable leader")
		c.expectReady(7, 8)
	})
}

func TestNodeWithAStalledDiskIsNotReady(t *testing.T) {
	var isStalled atomic.Bool
	stallSyncs := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		for isStalled.Load() && (operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData) {
			time.Sleep(100 * time.Millisecond)
		}
		return nil
	})
	runWithCluster(t, func(id clusterid.NodeID, config *server.Config) {
		if id == 7 {
			config.FS = errorfs.Wrap(config.FS, stallSyncs)
		}
	}, func(c testCluster) {
		isStalled.Store(true)
		defer isStalled.Store(false)
		time.Sleep(detectionTime)
		c.expectNotReady(7, "node 7 (eu-west) has a stalled disk")
		c.expectReady(8, 9)
	})
}

func TestDrainThatWouldLoseAQuorumNeedsForce(t *testing.T) {
	runWithCluster(t, nil, func(c testCluster) {
		expectRefusal := func(expected string) {
			c.t.Helper()
			_, err := c.connection.Exec(c.t.Context(), "SELECT regionsql.drain_node(8)")
			isRefused := servertest.GetSQLState(err) == pgerrcode.ObjectNotInPrerequisiteState
			if !isRefused || !strings.Contains(err.Error(), expected) {
				c.t.Errorf("the drain returned %v, expected 55000 with %q", err, expected)
			}
		}
		servertest.Execute(c.t, c.connection, "SELECT regionsql.drain_node(7)")
		expectRefusal("nodes 7, 8 (eu-west)")
		time.Sleep(detectionTime)
		c.Restart(7)
		time.Sleep(detectionTime)
		c.Kill(9)
		expectRefusal("nodes 8, 9 (eu-west)")
		servertest.Execute(c.t, c.connection, "SELECT regionsql.drain_node(8, true)")
		time.Sleep(detectionTime)
		c.expectNotReady(8, "node 8 (eu-west) is draining")
	})
}

func TestOutageOfTheGlobalGroupEnds(t *testing.T) {
	runWithCluster(t, nil, func(c testCluster) {
		c.Isolate(c.ListNodes("eu-west")...)
		time.Sleep(2 * detectionTime)
		c.expectResponse(7, "/health/ready", http.StatusServiceUnavailable, "cannot read the current schema")
		c.expectMetric(7, `regionsql_problem_info{group="1",kind="group_unavailable"`)
		c.expectProblem("no answer from nodes 7, 8, 9 (eu-west)")
		c.Network.Heal()
		time.Sleep(2 * detectionTime)
		c.expectHealthy()
	})
}

func TestBriefOutageOfAGroupLeavesItsRegionReady(t *testing.T) {
	runWithCluster(t, nil, func(c testCluster) {
		for _, isBlocked := range []bool{true, false} {
			c.Network.SetBlocked(servertest.GetHost(9), servertest.GetHost(7), isBlocked)
			c.Network.SetBlocked(servertest.GetHost(9), servertest.GetHost(8), isBlocked)
			for range 10 {
				time.Sleep(100 * time.Millisecond)
				c.expectReady(7, 8, 9)
			}
		}
	})
}
