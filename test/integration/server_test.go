package integration

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
)

func TestSingleNodeNeedsNoInit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.StartUninitialized(t, servertest.Options{
			Regions: oneRegion, NodesPerRegion: 1,
			Configure: func(_ clusterid.NodeID, config *server.Config) {
				config.SingleNode, config.JoinAddresses, config.RootPassword = true, nil, servertest.RootPassword
			},
		})
		servertest.Execute(t, cluster.Connect(1), "CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (7)")
		cluster.Restart(1)
		servertest.WaitUntilTrue(t, cluster.Connect(1), 0, "SELECT id = 7 FROM items")
	})
}

func TestInitializeChecksItsInput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.StartUninitialized(t, servertest.Options{NodesPerRegion: 1})
		if _, err := cluster.TryConnect(t.Context(), 1); err == nil || !strings.Contains(err.Error(), "57P03") {
			t.Errorf("connecting before the initialization returned %v, expected SQLSTATE 57P03", err)
		}
		config := cluster.GetInitConfig()
		for _, config.Regions = range [][]string{{"mars"}, {"us-east", "us-east"}} {
			if _, err := server.Initialize(t.Context(), config); err == nil {
				t.Fatalf("the regions %v were accepted", config.Regions)
			}
		}
		// The last node's join addresses lead to the others.
		config.Regions, config.Addresses = []string{"us-west"}, config.Addresses[2:]
		view, err := server.Initialize(t.Context(), config)
		testutil.RequireNoError(t, err)
		if regions := strings.Join(view.Regions, " "); regions != "us-west eu-west us-east" {
			t.Errorf("the regions are %s", regions)
		}
		if _, err := server.Initialize(t.Context(), config); !errors.Is(err, server.ErrAlreadyInitialized) {
			t.Errorf("the second initialization returned %v", err)
		}
	})
}

func TestMismatchedNodeIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: oneRegion})
		for _, isWiped := range []bool{false, true} {
			for expected, configure := range map[string]func(clusterid.NodeID, *server.Config){
				`region "mars"`:      func(_ clusterid.NodeID, config *server.Config) { config.Region = "mars" },
				"--max-clock-offset": func(_ clusterid.NodeID, config *server.Config) { config.Clock = hlc.NewClock(time.Second) },
			} {
				if cluster.Configure = configure; isWiped {
					cluster.Wipe(3)
				}
				cluster.Restart(3)
				time.Sleep(3 * time.Second)
				if err := cluster.KillAndGetError(3); err == nil || !strings.Contains(err.Error(), expected) {
					t.Errorf("with isWiped=%t the node stopped with %v, expected %q", isWiped, err, expected)
				}
			}
		}
	})
}

func TestNodeChangesItsAddress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: oneRegion})
		ledger := cluster.StartLedger()
		cluster.Configure = func(_ clusterid.NodeID, config *server.Config) { config.ListenAddress = "node2:9" }
		cluster.Restart(2)
		waitUntilVoterAgain(t, cluster, 2)
		servertest.WaitUntilTrue(t, cluster.Connect(1), 0, "SELECT address = 'node2:9' FROM regionsql.nodes WHERE node_id = 2")
		ledger.StopAndCheck(2)
	})
}

func TestHTTPEndpoints(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.StartUninitialized(t, servertest.Options{Regions: oneRegion})
		client := http.Client{Transport: &http.Transport{DialContext: cluster.Dial, DisableKeepAlives: true}}
		checkResponse := func(url string, expectedStatus int, expectedText string) {
			t.Helper()
			response, err := client.Get(url)
			testutil.RequireNoError(t, err)
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			if err != nil || response.StatusCode != expectedStatus || !strings.Contains(string(body), expectedText) {
				t.Errorf("GET %s returned %d, %.200q and %v; expected %d and %q", url, response.StatusCode, body, err, expectedStatus, expectedText)
			}
		}
		checkResponse("http://node1/health/live", http.StatusOK, "live")
		checkResponse("http://node1/health/ready", http.StatusServiceUnavailable, "regionsql init")
		_, err := server.Initialize(t.Context(), cluster.GetInitConfig())
		testutil.RequireNoError(t, err)
		servertest.Execute(t, cluster.Connect(1), "CREATE ROLE monitor LOGIN PASSWORD 'watch'")
		checkResponse("http://node1/health/ready", http.StatusOK, "ready")
		checkResponse("http://node1/metrics", http.StatusOK, `regionsql_replica_applied_index{group="1"}`)
		checkResponse("http://node1/", http.StatusUnauthorized, "password")
		checkResponse("http://root:@node1/status.json", http.StatusUnauthorized, "password")
		checkResponse("http://monitor:watch@node1/", http.StatusOK, "<title>regionsql status")
		checkResponse("http://monitor:watch@node1/assets/missing.js", http.StatusNotFound, "not found")
		checkResponse("http://node1/debug/pprof/", http.StatusUnauthorized, "password")
		checkResponse("http://root:wrong@node1/debug/pprof/", http.StatusUnauthorized, "password")
		checkResponse("http://monitor:watch@node1/debug/pprof/", http.StatusForbidden, "superuser")
		checkResponse("http://root:secret@node1/debug/pprof/", http.StatusOK, "goroutine")
		cluster.GetServer(1).Drain(t.Context())
		checkResponse("http://node1/health/ready", http.StatusServiceUnavailable, "draining")
	})
}

func TestInitializeContactsNodesConcurrently(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount, roundTrip = 15, 400 * time.Millisecond
		cluster := servertest.StartUninitialized(t, servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: nodeCount})
		for _, id := range cluster.ListNodes() {
			cluster.Network.SetRoundTrip(servertest.ClientHost, servertest.GetHost(id), roundTrip)
		}
		// Time is virtual. Asking the nodes in turn would take at least two round trips each.
		ctx, cancel := context.WithTimeout(t.Context(), 2*nodeCount*roundTrip)
		defer cancel()
		if _, err := server.Initialize(ctx, cluster.GetInitConfig()); err != nil {
			t.Fatal(err)
		}
	})
}
