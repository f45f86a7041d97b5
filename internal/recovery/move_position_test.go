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
