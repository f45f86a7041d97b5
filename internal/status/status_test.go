package status_test

import (
	"encoding/json"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"regionsql/internal/clusterid"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/status"
	"regionsql/internal/testutil"
)

// fetchSnapshot takes an authority of the form user:password@host.
func fetchSnapshot(t *testing.T, cluster *servertest.Cluster, authority string) (snapshot status.Snapshot) {
	t.Helper()
	client := http.Client{Transport: &http.Transport{DialContext: cluster.Dial, DisableKeepAlives: true}}
	response, err := client.Get("http://" + authority + "/status.json")
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if err := json.NewDecoder(response.Body).Decode(&snapshot); err != nil {
		t.Fatalf("status %s: %v", response.Status, err)
	}
	return snapshot
}

func expectNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if math.Abs(actual-expected) > tolerance {
		t.Errorf("%s is %v, expected %v within %v", name, actual, expected, tolerance)
	}
}

func TestSnapshotMeasuresTheClusterAndSurvivesIsolation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1, Configure: func(id clusterid.NodeID, config *server.Config) {
			config.Clock.SetSkew(time.Duration(id) * 10 * time.Millisecond)
		}})
		servertest.Execute(t, cluster.Connect(1), "CREATE TABLE items (id int PRIMARY KEY)")
		servertest.Execute(t, cluster.Connect(2), "CREATE TABLE orders (id int PRIMARY KEY) WITH (read_replicas = 0)")
		time.Sleep(10 * time.Second)
		snapshot := fetchSnapshot(t, cluster, "root:secret@node3")
		expectNear(t, "the round trip", snapshot.Regions[0].RoundTripsMS["us-west"], 80, 5)
		expectNear(t, "the lag of a read replica", snapshot.Regions[1].ClosedLagsMS["us-east"], 150, 110)
		expectNear(t, "the export lag", *snapshot.Regions[0].Export.LagMS, 300, 150)
		if east := snapshot.Regions[0]; east.Export.EnforcedLosses != 1 || !slices.Equal(east.ExcludedTables, []string{"defaultdb.public.orders"}) {
			t.Errorf("us-east is %+v, expected one enforced loss and the excluded table orders", east)
		}
		expectNear(t, "the clock offset of node 1", *snapshot.Nodes[0].Activity.ClockOffsetMS, -20, 3)
		if totals := snapshot.Nodes[0].Activity.SQL; totals.ConnectionCount != 1 || totals.CommitCount != 1 || totals.StatementCount != 1 {
			t.Errorf("node 1 has the totals %+v, expected one connection, commit and statement", totals)
		}

		cluster.Isolate(3)
		time.Sleep(20 * time.Second)
		snapshot = fetchSnapshot(t, cluster, "root:secret@node3")
		expectNear(t, "the lag during isolation", snapshot.Regions[2].ClosedLagsMS["global"], 20_000, 3000)
		if east := snapshot.Regions[0]; east.Export.LagMS != nil || east.ExcludedTables != nil {
			t.Errorf("us-east is %+v, expected an unknown export lag and unknown tables", east)
		}
		if snapshot.Nodes[0].Activity != nil || snapshot.Nodes[2].Activity == nil {
			t.Errorf("the nodes are %+v, expected only node 3 to answer", snapshot.Nodes)
		}
	})
}

func TestHotRowsNeedTheSelectPrivilegeAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE items (id int, colour text, PRIMARY KEY (id, colour)); CREATE USER monitor PASSWORD 'watch'")
		for range 6000 {
			servertest.Execute(t, connection, "SELECT FROM items WHERE id = 7 AND colour = 'red'")
			time.Sleep(5 * time.Millisecond)
		}
		rows := fetchSnapshot(t, cluster, "root:secret@node2").HotRows
		if len(rows) != 1 || rows[0].Table != "defaultdb.public.items" || rows[0].Home != "us-east" || rows[0].Key != "7, red" {
			t.Fatalf("the hot rows are %+v, expected only (7, red) of items", rows)
		}
		// The tolerance is over eight standard deviations of the sample.
		expectNear(t, "the request rate", rows[0].RequestsPerSecond, 200, 120)
		if rows := fetchSnapshot(t, cluster, "monitor:watch@node2").HotRows; len(rows) > 0 {
			t.Errorf("a role without SELECT sees %+v", rows)
		}
		time.Sleep(31 * time.Second)
		if rows := fetchSnapshot(t, cluster, "root:secret@node2").HotRows; len(rows) > 0 {
			t.Errorf("an idle cluster has the hot rows %+v", rows)
		}
	})
}

func TestJobsAreShownToTheirOwnersAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 1})
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE items AS VALUES (1), (1); CREATE USER monitor PASSWORD 'watch'")
		if _, err := connection.Exec(t.Context(), "CREATE UNIQUE INDEX ON items (column1)"); err == nil {
			t.Fatal("the index has duplicates")
		}
		time.Sleep(time.Second)
		jobs := fetchSnapshot(t, cluster, "root:secret@node1").Jobs
		if len(jobs) != 2 || jobs[1].State != "scheduled" || jobs[0].State != "failed" || jobs[0].LastError == "" {
			t.Errorf("the jobs are %+v, expected a failed index build and a scheduled garbage collection", jobs)
		}
		if jobs := fetchSnapshot(t, cluster, "monitor:watch@node1").Jobs; len(jobs) != 0 {
			t.Errorf("another role sees %+v", jobs)
		}
		time.Sleep(12 * time.Minute)
		if jobs := fetchSnapshot(t, cluster, "root:secret@node1").Jobs; len(jobs) != 0 {
			t.Errorf("the page still shows %+v", jobs)
		}
	})
}

func TestExpiryJobsDisplaceNoFailedJob(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{Regions: []string{"us-east"}, NodesPerRegion: 1})
		connection := cluster.Connect(1)
		for i := range 21 {
			servertest.Execute(t, connection, fmt.Sprintf("CREATE TABLE carts%d (used timestamptz) WITH (ttl = '1 day', ttl_column = 'used')", i))
		}
		servertest.WaitUntilTrue(t, connection, time.Minute, "SELECT count(*) = 21 FROM regionsql.jobs WHERE kind = 'row expiry'")
		servertest.Execute(t, connection, "CREATE TABLE items AS VALUES (1), (1)")
		if _, err := connection.Exec(t.Context(), "CREATE UNIQUE INDEX ON items (column1)"); err == nil {
			t.Fatal("the index has duplicates")
		}
		time.Sleep(time.Second)
		if snapshot := fetchSnapshot(t, cluster, "root:secret@node1"); snapshot.Jobs[0].State != "failed" || snapshot.OmittedJobCount != 3 {
			t.Errorf("the first job is %+v and %d are omitted, expected the index build and 3", snapshot.Jobs[0], snapshot.OmittedJobCount)
		}
	})
}

func TestTablesOfInaccessibleDatabasesAreOnlyCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1})
		servertest.Execute(t, cluster.Connect(1), `CREATE TABLE orders (id int) WITH (read_replicas = 0);
			CREATE USER monitor PASSWORD 'watch'; REVOKE CONNECT ON DATABASE defaultdb FROM PUBLIC`)
		tables := fetchSnapshot(t, cluster, "monitor:watch@node1").Regions[0].ExcludedTables
		if !slices.Equal(tables, []string{"1 in other databases"}) {
			t.Errorf("the role sees the tables %q", tables)
		}
	})
}

func TestFirstSnapshotOfAStandbyIsNoOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var snapshotCount atomic.Int32
		delaySnapshot := func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "/import/") {
				snapshotCount.Add(1)
				time.Sleep(8 * time.Second)
			}
			return nil
		}
		cluster := servertest.Start(t, servertest.Options{NodesPerRegion: 1, Configure: func(_ clusterid.NodeID, config *server.Config) {
			config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(delaySnapshot))
		}})
		connection := cluster.Connect(1)
		servertest.Execute(t, connection, "CREATE TABLE orders (id int PRIMARY KEY) WITH (read_replicas = 0)")
		servertest.Execute(t, connection, "INSERT INTO orders VALUES (1)")
		time.Sleep(10 * time.Second)
		testutil.RequireNoError(t, cluster.GetServer(1).Placement().Host.Engine.Flush())
		cluster.Restart(1) // The leader no longer caches the first entries.
		cluster.WaitUntilReady(1)
		time.Sleep(10 * time.Second)
		connection = cluster.Connect(1)
		servertest.Execute(t, connection, "SELECT regionsql.set_region('us-east', 'all', NULL)")
		for range 30 {
			outages := servertest.QueryValue[[]string](t, connection, "SELECT array_agg(message) FROM regionsql.problems WHERE kind = 'group_unavailable'")
			if len(outages) > 0 {
				t.Fatalf("the cluster reports %q", outages)
			}
			time.Sleep(500 * time.Millisecond)
		}
		if snapshotCount.Load() == 0 {
			t.Error("the standby has needed no snapshot")
		}
	})
}
