package health_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/jackc/pgerrcode"
	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
)

func TestDrainCountsOutgoingVoters(t *testing.T) {
	runWithCluster(t, nil, func(c testCluster) {
		c.startStalledMove(7)
		c.Kill(8)
		_, err := c.connection.Exec(c.t.Context(), "SELECT regionsql.drain_node(7)")
		if servertest.GetSQLState(err) != pgerrcode.ObjectNotInPrerequisiteState {
			c.t.Errorf("the drain returned %v, expected 55000", err)
		}
	})
}

func TestOnlyOneOfTwoConcurrentDrainsPasses(t *testing.T) {
	runWithCluster(t, nil, func(c testCluster) {
		var drains sync.WaitGroup
		codes := make([]string, 2)
		for i, connection := range []*pgx.Conn{c.Connect(1), c.Connect(2)} {
			drains.Go(func() {
				_, err := connection.Exec(c.t.Context(), "SELECT regionsql.drain_node($1)", 7+i)
				codes[i] = servertest.GetSQLState(err)
			})
		}
		drains.Wait()
		if slices.Sort(codes); !slices.Equal(codes, []string{"", pgerrcode.ObjectNotInPrerequisiteState}) {
			c.t.Errorf("the drains returned the SQLSTATEs %q, expected one success and one 55000", codes)
		}
	})
}

func (c testCluster) expectDrainResult(node clusterid.NodeID, expectedState string) {
	c.t.Helper()
	_, err := c.connection.Exec(c.t.Context(), "SELECT regionsql.drain_node($1)", int(node))
	if servertest.GetSQLState(err) != expectedState {
		c.t.Errorf("the drain of node %d returned %v, expected the SQLSTATE %q", node, err, expectedState)
	}
}

func (c testCluster) blockLink(first, second clusterid.NodeID) {
	c.Network.SetBlocked(servertest.GetHost(first), servertest.GetHost(second), true)
	c.Network.SetBlocked(servertest.GetHost(second), servertest.GetHost(first), true)
	time.Sleep(detectionTime)
}

func TestDrainRefusesTheOnlyRelayOfTwoVoters(t *testing.T) {
	runWithCluster(t, nil, func(c testCluster) {
		c.blockLink(8, 9)
		c.expectDrainResult(7, pgerrcode.ObjectNotInPrerequisiteState)
		c.expectDrainResult(8, "")
	})
}

func TestDrainCountsARelayThatIsNoVoter(t *testing.T) {
	runWithCluster(t, nil, func(c testCluster) {
		relay := c.AddNode("eu-west")
		c.blockLink(8, 9)
		c.expectDrainResult(7, "")
		c.expectDrainResult(relay, pgerrcode.ObjectNotInPrerequisiteState)
	})
}
