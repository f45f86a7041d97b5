package integration

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/clusterid"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

const routedParameters = "target_session_attrs=primary&options=-c%20leader_routing%3Don"

// connectToAny returns a connection to the first of hosts that satisfies parameters, and that host.
func connectToAny(t *testing.T, cluster *servertest.Cluster, hosts, parameters string) (*pgx.Conn, string) {
	t.Helper()
	config, err := pgx.ParseConfig(
		"postgres://root:" + servertest.RootPassword + "@" + hosts + "/defaultdb?sslmode=disable&" + parameters)
	testutil.RequireNoError(t, err)
	config.DialFunc = cluster.Dial
	config.LookupFunc = func(_ context.Context, host string) ([]string, error) { return []string{host}, nil }
	connection, err := pgx.ConnectConfig(t.Context(), config)
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close(context.Background()) })
	node := servertest.QueryValue[int](t, connection, "SELECT pg_backend_pid() >> 18")
	return connection, servertest.GetHost(clusterid.NodeID(node))
}

// listLeaders returns those of nodes that a load balancer would use.
func listLeaders(t *testing.T, cluster *servertest.Cluster, nodes ...clusterid.NodeID) (leaders []clusterid.NodeID) {
	t.Helper()
	client := http.Client{Transport: &http.Transport{DialContext: cluster.Dial, DisableKeepAlives: true}}
	for _, node := range nodes {
		response, err := client.Get("http://" + servertest.GetHost(node) + "/health/leader")
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, response.Body.Close())
		if response.StatusCode == http.StatusOK {
			leaders = append(leaders, node)
		}
	}
	return leaders
}

func TestLeaderRoutedConnectionsFollowAFailover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}})
		if leaders := listLeaders(t, cluster, 1, 2, 3); len(leaders) != 3 {
			t.Fatalf("without a regional group, only nodes %v accept leader-routed clients", leaders)
		}
		servertest.Execute(t, cluster.Connect(1), "CREATE TABLE items (id int PRIMARY KEY)")
		servertest.Execute(t, cluster.Connect(1), "INSERT INTO items VALUES (1)")
		leaders := listLeaders(t, cluster, 1, 2, 3)
		if len(leaders) != 1 {
			t.Fatalf("nodes %v claim to lead the only regional group", leaders)
		}
		preferred := leaders[0]
		cluster.Isolate(preferred)
		time.Sleep(5 * time.Second)
		successor := listLeaders(t, cluster, preferred%3+1, (preferred+1)%3+1)[0]
		leader, follower := servertest.GetHost(successor), servertest.GetHost(1+2+3-preferred-successor)
		idle, host := connectToAny(t, cluster, follower+","+leader, routedParameters)
		if host != leader {
			t.Fatalf("the driver chose %s, expected %s", host, leader)
		}
		busy, _ := connectToAny(t, cluster, leader, routedParameters)
		servertest.Execute(t, busy, "BEGIN")
		var unaffected []*pgx.Conn
		for _, target := range [][2]string{
			{leader, "target_session_attrs=primary"}, {follower, "target_session_attrs=primary"},
			{follower, "target_session_attrs=read-write"}, {follower, "leader_routing=on"},
		} {
			connection, _ := connectToAny(t, cluster, target[0], target[1])
			unaffected = append(unaffected, connection)
		}

		// The group returns to its preferred leader.
		cluster.Network.Heal()
		time.Sleep(time.Minute)
		if _, host := connectToAny(t, cluster, leader+",node1,node2,node3", routedParameters); host == leader {
			t.Errorf("after the failover the driver still chose %s", host)
		}
		if err := idle.Ping(t.Context()); err == nil {
			t.Error("an idle connection stayed on the former leader")
		}
		servertest.Execute(t, busy, "INSERT INTO items VALUES (2)")
		servertest.Execute(t, busy, "COMMIT")
		if err := busy.Ping(t.Context()); err == nil {
			t.Error("a connection stayed on the former leader after its transaction")
		}
		for i, connection := range unaffected {
			servertest.Execute(t, connection, "INSERT INTO items VALUES ($1)", 3+i)
		}
	})
}
