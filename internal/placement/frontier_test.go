package placement_test

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/jackc/pgx/v5"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/placement"
	"regionsql/internal/server"
	"regionsql/internal/server/servertest"
	"regionsql/internal/storage"
	"regionsql/internal/testutil"
	"regionsql/internal/topology"
)

const standbyMemoryBytes = 64 << 10

// stallableCluster has westSchema, and a further group of us-west whose voters hold nothing else of that region.
type stallableCluster struct {
	*servertest.Cluster
	t *testing.T
	// connection is to node 2, in us-west.
	connection *pgx.Conn
	// stalledVoters are a majority of that further group.
	stalledVoters []clusterid.NodeID
}

func runStallableCluster(t *testing.T, export string, test func(*testing.T, stallableCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		options := servertest.Options{NodesPerRegion: 1, Export: export, Configure: func(_ clusterid.NodeID, config *server.Config) {
			config.StandbyMemoryBytes = standbyMemoryBytes
			config.TransactionMemoryBytes = 64 << 10 // 2,000 rows make a bulk transaction.
		}}
		c := stallableCluster{Cluster: startCluster(t, options, placement.Policy{DisableBalancing: true}), t: t}
		c.connection = c.Connect(2)
		c.WaitUntilReady(c.AddNode("us-west"), c.AddNode("us-west"))
		servertest.Execute(t, c.connection, westSchema+`CREATE TABLE east (id int PRIMARY KEY);
			CREATE TABLE stalled (id int PRIMARY KEY) WITH (home_region = 'us-west')`)
		c.stalledVoters = []clusterid.NodeID{c.AddNode("us-west"), c.AddNode("us-west"), c.AddNode("us-west")}[1:]
		servertest.Execute(t, c.connection, "SELECT regionsql.move_range('stalled', 1)")
		waitForMoves(t, c.connection)
		test(t, c)
	})
}

func (c stallableCluster) stallFrontier() {
	c.Kill(c.stalledVoters...)
	servertest.WaitUntilTrue(c.t, c.connection, 5*time.Second,
		"SELECT count(*) = 1 FROM regionsql.problems WHERE kind = 'export_stalled' AND message LIKE '%us-west%'")
}

// moveOrdersDuringAStall stalls the frontier before the move's first step. After a longer stall, the hand-over would
// wait for the pins of the stalled replicas.
func (c stallableCluster) moveOrdersDuringAStall() (target clusterid.GroupID) {
	for _, id := range c.stalledVoters {
		servertest.Execute(c.t, c.connection, "SELECT regionsql.drain_node($1, true)", id) // The target gets other voters.
	}
	defer c.Kill(c.stalledVoters...)
	return clusterid.GroupID(servertest.QueryValue[int](c.t, c.connection, "SELECT regionsql.move_range('orders', 1)"))
}

// hasStoredText reports whether a row in node's store of group contains text.
func hasStoredText(t *testing.T, cluster *servertest.Cluster, node clusterid.NodeID, group clusterid.GroupID, text string) (isFound bool) {
	store := cluster.GetServer(node).Placement().Host.Engine.Group(group)
	testutil.RequireNoError(t, store.Scan(storage.AllKeys, false, func(_ []byte, row kvrow.Row, _ hlc.Timestamp) bool {
		isFound = bytes.Contains(row, []byte(text))
		return !isFound
	}))
	return isFound
}

func waitForStoredText(t *testing.T, cluster *servertest.Cluster, node clusterid.NodeID, group clusterid.GroupID, text string) {
	t.Helper()
	servertest.WaitUntil(t, 20*time.Second, func() error {
		if !hasStoredText(t, cluster, node, group, text) {
			return fmt.Errorf("node %d has not stored %q in group %d", node, text, group)
		}
		return nil
	})
}

func loadStoredState(t *testing.T, cluster *servertest.Cluster, node clusterid.NodeID, group clusterid.GroupID) storage.State {
	state, err := cluster.GetServer(node).Placement().Host.Engine.Group(group).LoadState()
	testutil.RequireNoError(t, err)
	return state
}

func TestX3StandbyStoresNothingWhileAnotherGroupStalls(t *testing.T) {
	runStallableCluster(t, "replicated", func(t *testing.T, c stallableCluster) {
		group := findGroup(t, c.Cluster, c.connection, "stock")
		standby := group.Standbys[0]
		servertest.Execute(t, c.connection, "INSERT INTO stock VALUES (1, 'below the frontier')")
		time.Sleep(time.Second)
		c.stallFrontier()
		lastIndex := c.GetServer(2).Placement().BuildReport().FindReplica(group.ID).AppliedIndex
		servertest.Execute(t, c.connection, "INSERT INTO stock VALUES (2, 'above the frontier')")
		waitForStoredText(t, c.Cluster, 2, group.ID, "above the frontier")
		servertest.Execute(t, c.connection, "SELECT regionsql.set_region('us-west', NULL, 0)")
		servertest.Execute(t, c.connection, "INSERT INTO stock SELECT generate_series(1001, 3000), 'above, in bulk'")
		waitForStoredText(t, c.Cluster, 2, group.ID, "above, in bulk")
		for range 2 {
			time.Sleep(2 * time.Second)
			if !hasStoredText(t, c.Cluster, standby, group.ID, "below") || hasStoredText(t, c.Cluster, standby, group.ID, "above") {
				t.Fatal("the standby has not stored exactly the row below the frontier")
			}
			if index := loadStoredState(t, c.Cluster, standby, group.ID).Index; index > lastIndex {
				t.Fatalf("the standby's checkpoint is at index %d, expected at most %d", index, lastIndex)
			}
			testutil.RequireNoError(t, c.GetServer(standby).Placement().Host.Engine.Flush())
			c.Restart(standby)
			c.WaitUntilReady(standby)
		}
		c.Restart(c.stalledVoters...)
		waitForStoredText(t, c.Cluster, standby, group.ID, "above the frontier")
	})
}

func TestX3StandbyPausesAtItsMemoryBoundAndResumes(t *testing.T) {
	runStallableCluster(t, "replicated", func(t *testing.T, c stallableCluster) {
		group := findGroup(t, c.Cluster, c.connection, "stock")
		standby := group.Standbys[0]
		c.stallFrontier()
		time.Sleep(2 * time.Second)
		for id := range 30 {
			servertest.Execute(t, c.connection, "INSERT INTO stock VALUES ($1, repeat('x', 20000) || $2)", id, fmt.Sprint("row ", id))
			time.Sleep(100 * time.Millisecond)
		}
		if size := c.GetServer(standby).Placement().BuildReport().FindReplica(group.ID).UnflushedBytes; size > 2*standbyMemoryBytes {
			t.Errorf("the standby keeps %d bytes of versions, with a bound of %d", size, standbyMemoryBytes)
		}
		servertest.WaitUntilTrue(t, c.Connect(standby), 0, "SELECT count(*) = 30 FROM stock")
		c.Restart(c.stalledVoters...)
		waitForStoredText(t, c.Cluster, standby, group.ID, "row 29")
	})
}

func TestCheckpointsDoNotGrowWhileTheFrontierIsStalled(t *testing.T) {
	runStallableCluster(t, "replicated", func(t *testing.T, c stallableCluster) {
		const commitCount = 200 // The outcome of each takes about 32 bytes.
		group := findGroup(t, c.Cluster, c.connection, "stock")
		c.stallFrontier()
		for id := range commitCount {
			servertest.Execute(t, c.connection, fmt.Sprintf("INSERT INTO stock VALUES (%d); INSERT INTO orders VALUES (%[1]d)", id))
		}
		time.Sleep(6 * time.Second)
		servertest.Execute(t, c.connection, "INSERT INTO stock VALUES (-1, 'last')")
		waitForStoredText(t, c.Cluster, 2, group.ID, "last")
		time.Sleep(time.Second)
		if size := len(loadStoredState(t, c.Cluster, 2, group.ID).Checkpoint); size > commitCount {
			t.Errorf("the checkpoint has %d bytes, expected no outcome of the %d commits", size, commitCount)
		}
	})
}

func TestX3FencedStandbyStoresNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, servertest.Options{NodesPerRegion: 1}, placement.Policy{})
		connection := cluster.Connect(2)
		servertest.Execute(t, connection, westSchema)
		group := findGroup(t, cluster, connection, "stock")
		standby := group.Standbys[0]
		servertest.Execute(t, connection, "INSERT INTO stock VALUES (1, 'unflushed')")
		time.Sleep(time.Second)
		cluster.GetServer(standby).Placement().Registry.Merge(&topology.GroupFence{Group: group.ID, Version: 1})
		waitForStoredText(t, cluster, 2, group.ID, "unflushed")
		time.Sleep(time.Second)
		if hasStoredText(t, cluster, standby, group.ID, "unflushed") {
			t.Error("the fenced standby has flushed")
		}
	})
}

// The primary of two regions commits, and trims its log, while all its witnesses are down. The old standby must keep its
// checkpoint for a recovery at the stalled frontier, unless no other node can take its place.
func TestX3GapInAllWitnessesSeedsANewStandby(t *testing.T) {
	for _, nodesPerRegion := range []int{1, 2} {
		t.Run(fmt.Sprint("nodesPerRegion=", nodesPerRegion), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { checkGapInAllWitnesses(t, nodesPerRegion) })
		})
	}
}

func checkGapInAllWitnesses(t *testing.T, nodesPerRegion int) {
	cluster := startWithPrimaryMajority(t, twoRegions, nodesPerRegion)
	east, west, connection := cluster.ListNodes("us-east"), cluster.ListNodes("us-west"), cluster.Connect(1)
	servertest.Execute(t, connection, "CREATE TABLE east (note text PRIMARY KEY, copy text); INSERT INTO east VALUES ('a', 'early')")
	flushStores(t, cluster)
	group := findGroup(t, cluster, connection, "east")
	standby := group.Standbys[0]
	cluster.Kill(west...)
	servertest.Execute(t, connection, "INSERT INTO east VALUES ('b', 'late')")
	// A compaction becomes durable only with the removal of log files, so this fills many of them.
	for id := range 50 {
		servertest.Execute(t, connection, "INSERT INTO east VALUES ($1, repeat('x', 65536))", fmt.Sprint(id))
	}
	trimLogs(t, cluster, east)
	cluster.Restart(west...)
	cluster.WaitUntilReady(west...)
	host := cluster.GetServer(1).Placement().Host
	stalledFrontier := host.GetLoggedFrontier(clusterid.PrimaryRegion)
	time.Sleep(2 * time.Second)
	if host.GetLoggedFrontier(clusterid.PrimaryRegion) != stalledFrontier {
		t.Fatal("the frontier has passed the gap without a new standby")
	}
	servertest.WaitUntil(t, 30*time.Second, func() error {
		state := loadStoredState(t, cluster, standby, group.ID)
		isListed := slices.Contains(host.GetTopology().Groups[group.ID].Standbys, standby)
		if host.GetLoggedFrontier(clusterid.PrimaryRegion) > stalledFrontier {
			return nil
		}
		if nodesPerRegion > 1 && (!isListed || state.FlushedThrough > stalledFrontier) {
			t.Fatalf("the old standby has isListed=%t and rows through %v above the frontier", isListed, state.FlushedThrough.Sub(stalledFrontier))
		}
		return fmt.Errorf("the frontier is stalled, with the group %+v", host.GetTopology().Groups[group.ID])
	})
	connection = cluster.Connect(1)
	waitForRanges(t, connection, 30*time.Second, "east", "standbys = read_replicas")
	servertest.WaitUntilTrue(t, connection, 5*time.Second, "SELECT count(*) = 0 FROM regionsql.problems")
	waitForStoredText(t, cluster, standby, group.ID, "late")
}

// startWithPrimaryMajority returns a cluster of one or two regions whose first region has a majority of the global voters.
func startWithPrimaryMajority(t *testing.T, regions []string, nodesPerRegion int) *servertest.Cluster {
	cluster := startCluster(t, servertest.Options{Regions: regions, NodesPerRegion: nodesPerRegion}, placement.Policy{})
	if len(cluster.ListNodes()) == 2 {
		servertest.WaitUntilTrue(t, cluster.Connect(cluster.AddNode(regions[0])), time.Minute,
			"SELECT bool_and(cardinality(voters) = 3) FROM regionsql.replicas")
	}
	return cluster
}

// trimLogs makes nodes drop the entries that they have applied.
func trimLogs(t *testing.T, cluster *servertest.Cluster, nodes []clusterid.NodeID) {
	time.Sleep(5 * time.Second)
	for _, id := range nodes {
		testutil.RequireNoError(t, cluster.GetServer(id).Placement().Host.Engine.Flush())
	}
	time.Sleep(22 * time.Second) // A Raft log keeps flushed entries for up to 20 s.
	cluster.Restart(nodes...)
	cluster.WaitUntilReady(nodes...)
}

// A long round trip puts the timestamp of a global commit far beyond the time at which the nodes apply it.
func TestX1NewGroupGetsNoWriteOrMoveStepUntilItsAssignmentIsSettled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options := servertest.Options{NodesPerRegion: 1, GetRoundTrip: func(first, second string) time.Duration {
			if first == "eu-west" || second == "eu-west" {
				return time.Second
			}
			return 10 * time.Millisecond
		}}
		cluster := startCluster(t, options, placement.Policy{})
		connection, controller := cluster.Connect(1), cluster.GetServer(1).Placement()
		requireSettled := func(group clusterid.GroupID) {
			t.Helper()
			assignedAt := controller.Host.GetExports().EmptyThrough[group]
			for _, id := range cluster.ListNodes() {
				if now := cluster.GetServer(id).Placement().Host.Clock.Physical(); assignedAt == 0 || now <= assignedAt {
					t.Fatalf("group %d is in use at %d on the clock of node %d, but is assigned at %d", group, now, id, assignedAt)
				}
			}
		}
		partition := kvkey.Partition{Home: clusterid.PrimaryRegion, Class: 1}
		testutil.RequireNoError(t, controller.EnsurePartitions(t.Context(), []kvkey.Partition{partition}))
		requireSettled(controller.Registry.Get().Partitions[partition].Entries[0].Group)

		servertest.Execute(t, connection, "CREATE TABLE east (id int PRIMARY KEY); INSERT INTO east VALUES (1)")
		target := clusterid.GroupID(servertest.QueryValue[int](t, connection, "SELECT regionsql.move_range('east', 1)"))
		servertest.WaitUntil(t, 20*time.Second, func() error {
			if controller.BuildReport().FindReplica(target).UnflushedBytes == 0 {
				return fmt.Errorf("group %d has imported no row", target)
			}
			return nil
		})
		requireSettled(target)
	})
}

func TestX2DirectoryNamesTheTargetOnlyOnceTheFrontierHasPassedTheMove(t *testing.T) {
	runStallableCluster(t, "all", func(t *testing.T, c stallableCluster) {
		servertest.Execute(t, c.connection, "INSERT INTO orders VALUES (1, 'moved row')")
		source := findGroup(t, c.Cluster, c.connection, "orders")
		waitForStoredText(t, c.Cluster, source.Standbys[0], source.ID, "moved row")
		target := c.moveOrdersDuringAStall()
		registry := c.GetServer(2).Placement().Registry
		waitForStoredText(t, c.Cluster, registry.Get().Groups[target].Voters[0], target, "moved row")
		time.Sleep(time.Second)
		if directory := registry.Get().Directory; !slices.ContainsFunc(directory, func(entry topology.DirectoryEntry) bool { return entry.Group == target }) {
			t.Fatalf("the range has not been handed over: %v", directory)
		}
		if entries := registry.Get().Partitions[source.Partition].Entries; len(entries) != 1 {
			t.Errorf("the directory has %v before the frontier has passed the move", entries)
		}
		if hasStoredText(t, c.Cluster, registry.Get().Groups[target].Standbys[0], target, "moved row") {
			t.Error("the target's standby has stored an import above the frontier")
		}
		servertest.Execute(t, c.connection, "INSERT INTO orders VALUES (2)")
		c.Restart(c.stalledVoters...)
		waitForMoves(t, c.connection)
		waitForRanges(t, c.connection, 0, "orders", fmt.Sprint("group_id = ", target))
	})
}

func TestX6NothingWaitsForAnExcludedGroupOrAfterToleratedLossesAreSetToZero(t *testing.T) {
	runStallableCluster(t, "replicated", func(t *testing.T, c stallableCluster) {
		partition := findGroup(t, c.Cluster, c.connection, "orders").Partition
		c.moveOrdersDuringAStall()
		servertest.WaitUntil(t, 5*time.Second, func() error {
			if moves := c.GetServer(2).Placement().Registry.Get().Partitions[partition].Moves; len(moves) > 0 {
				return fmt.Errorf("the moves %v have not finished", moves)
			}
			return nil
		})

		servertest.Execute(t, c.connection, "INSERT INTO orders SELECT generate_series(1, 2000); INSERT INTO east VALUES (1)")

		const crossRegionWrite = "INSERT INTO stock VALUES (2); INSERT INTO east VALUES (2)"
		if _, err := c.connection.Exec(t.Context(), crossRegionWrite); servertest.GetSQLState(err) != pgerror.RegionUnavailable {
			t.Fatalf("a cross-region write returned %v while the frontier is stalled", err)
		}
		servertest.Execute(t, c.connection, "SELECT regionsql.set_region('us-west', NULL, 0)")
		servertest.Execute(t, c.connection, crossRegionWrite)

		servertest.Execute(t, c.connection, "SELECT regionsql.set_region('us-west', NULL, 1)")
		time.Sleep(3 * time.Second)
		waitForWest(t, c.connection, 0, "enforced_losses = 0 AND export_lag_ms > 5000")
		c.Restart(c.stalledVoters...)
		waitForWest(t, c.connection, 10*time.Second, "enforced_losses = 1 AND export_lag_ms < 500")
	})
}

func TestX6PrimaryOfTwoRegionsCreatesATableAndMovesARangeDuringACut(t *testing.T) {
	for _, regions := range [][]string{oneRegion, twoRegions} {
		synctest.Test(t, func(t *testing.T) {
			cluster := startWithPrimaryMajority(t, regions, 1)
			connection := cluster.Connect(1)
			cluster.Isolate(cluster.ListNodes("us-east")...)
			servertest.Execute(t, connection, "CREATE TABLE east (id int PRIMARY KEY); INSERT INTO east VALUES (1)")
			target := servertest.QueryValue[int](t, connection, "SELECT regionsql.move_range('east', 1)")
			waitForRanges(t, connection, 5*time.Second, "east", fmt.Sprint("moving_to_group_id IS NULL AND group_id = ", target))
			cluster.Network.Heal()
			servertest.WaitUntilTrue(t, connection, 10*time.Second, `SELECT enforced_losses = 0 AND
				coalesce(export_lag_ms < 500 AND unexported_group_count = 0, false) = $1 FROM regionsql.regions WHERE is_primary`, len(regions) > 1)
		})
	}
}
