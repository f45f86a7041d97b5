package recovery_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/recovery"
	"regionsql/internal/server/servertest"
	"regionsql/internal/testutil"
	"regionsql/internal/topology"
)

// The imports and the acquisitions of a recovery come from different nodes, whose clocks can return equal timestamps.
func TestS20StepAtTheTimestampOfAnotherNodesStepIsApplied(t *testing.T) {
	for _, collidingStep := range []string{"import", "acquisition"} {
		t.Run(collidingStep, func(t *testing.T) {
			options := servertest.Options{MaxClockOffset: 500 * time.Millisecond}
			runInVirtualTime(t, options, func(t *testing.T, cluster *servertest.Cluster) {
				connection := cluster.Connect(1)
				servertest.Execute(t, connection, createOrders)
				time.Sleep(2 * time.Second)
				service := &recovery.Service{Controller: cluster.GetServer(7).Placement()}
				moves := createLocalReplacements(t, service, cluster.ListNodes("eu-west"))
				var entries []topology.DirectoryEntry
				for _, planned := range moves {
					runStep := func(name string, step func(context.Context, topology.Move) error) {
						if name == collidingStep {
							applyStepAtNextTimestamp(t, service, planned)
						}
						testutil.RequireNoError(t, step(t.Context(), planned))
					}
					runStep("import", service.TransferLocalRows)
					runStep("acquisition", service.AcquireSpan)
					entries = append(entries, topology.DirectoryEntry{Span: planned.Span, Group: planned.Source})
				}
				testutil.RequireNoError(t, service.CommitReplacements(t.Context(), moves, entries))
				time.Sleep(2 * time.Second)
				expectTrue(t, connection, hasAllOrders)
			})
		})
	}
}

// createLocalReplacements fences the groups of the region of service, and creates their replacements on nodes.
func createLocalReplacements(t *testing.T, service *recovery.Service, nodes []clusterid.NodeID) map[clusterid.GroupID]topology.Move {
	var groups []clusterid.GroupID
	for _, group := range service.Registry.Get().ListGroups() {
		if group.Partition.Home == service.Host.Region {
			groups = append(groups, group.ID)
		}
	}
	testutil.RequireNoError(t, service.FenceGroups(t.Context(), groups))
	time.Sleep(2 * time.Second)
	now := service.Host.Clock.Now()
	point := topology.RecoveryPoint{Timestamp: now, DiscardedThrough: now}
	testutil.RequireNoError(t, service.StoreRecoveryPoints(t.Context(), groups, service.Registry.Get(), point))
	moves, err := service.CreateReplacements(t.Context(), groups, nodes)
	testutil.RequireNoError(t, err)
	time.Sleep(5 * time.Second)
	return moves
}

// applyStepAtNextTimestamp returns once the last position of planned.Target is the next timestamp of service's clock.
func applyStepAtNextTimestamp(t *testing.T, service *recovery.Service, planned topology.Move) {
	clock := service.Host.Clock
	position := protocol.MovePosition{Move: planned.ID, Time: clock.Now().Add(200 * time.Millisecond)}
	_, err := service.Host.Router.CallLeader(t.Context(),
		&protocol.MoveRequest{Group: planned.Target, Step: protocol.MoveImport, Position: position, Span: planned.Span})
	testutil.RequireNoError(t, err)
	synctest.Wait()
	testutil.RequireNoError(t, clock.Update(position.Time-1))
}

// The acquisition is the last entry of the new group, and the restarted voter may not know that it is committed.
func TestS20OlderBackupDoesNotReplaceTheMovedRowsOfARestartedVoter(t *testing.T) {
	runInVirtualTime(t, servertest.Options{}, func(t *testing.T, cluster *servertest.Cluster) {
		connection, options := cluster.Connect(1), acceptPartial("eu-west")
		servertest.Execute(t, connection, "CREATE TABLE orders (id int PRIMARY KEY) WITH (home_region = 'eu-west', read_replicas = 0)")
		servertest.Execute(t, connection, "INSERT INTO orders SELECT generate_series(1, 1000)")
		options.Backup = takeBackup(t, connection, "")
		servertest.Execute(t, connection, "DELETE FROM orders WHERE id > 600")
		group := servertest.QueryValue[clusterid.GroupID](t, connection, "SELECT regionsql.move_range('orders', 1)")
		servertest.WaitUntilTrue(t, connection, time.Minute, "SELECT group_id = $1 AND moving_to_group_id IS NULL FROM regionsql.ranges", group)
		time.Sleep(10 * time.Second)
		cluster.Kill(7, 8, 9)
		wipeAndRestart(t, cluster, 7, 8)
		cluster.Restart(9)
		waitUntilJoined(t, cluster, 9)
		requireOutput(t, cluster, 1, servertest.RecoverOptions{Name: "eu-west", Backup: options.Backup},
			`orders +the (unapplied log|voter) on node 9`, "orders is not exported")
		requireOutput(t, cluster, 1, options, `orders +the voter on node 9 +\d{4}-`, "Recovered")
		expectTrue(t, connection, "SELECT count(*) = 600 FROM orders")
	})
}
