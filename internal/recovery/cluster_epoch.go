package recovery

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
)

const clusterEpochCheckInterval = time.Second

// WatchClusterEpoch returns an error once this node reaches one whose completed recovery of the global group has excluded
// it (S21), and nil when ctx ends. Such nodes refuse its connections, so it asks the unreachable ones. At its start it
// also asks the global voters, before the old ones among them can elect a leader.
func (s *Service) WatchClusterEpoch(ctx context.Context) error {
	checks, ctx := errgroup.WithContext(ctx)
	var runningChecks sync.Map
	startCheck := func(node clusterid.NodeID) {
		if _, isRunning := runningChecks.LoadOrStore(node, true); !isRunning && node != s.Host.Node {
			checks.Go(func() error {
				defer runningChecks.Delete(node)
				return s.checkClusterEpoch(ctx, node)
			})
		}
	}
	for _, voter := range s.Registry.Get().Groups[clusterid.GlobalGroup].Voters {
		startCheck(voter)
	}
	for {
		for _, peer := range s.Host.Transport.GetStats() {
			if node := s.Registry.Get().Nodes[peer.Node]; !peer.Reachable && node != nil && !node.IsLeaving() {
				startCheck(peer.Node)
			}
		}
		if ctxtime.Sleep(ctx, clusterEpochCheckInterval) != nil {
			return checks.Wait()
		}
	}
}

func (s *Service) checkClusterEpoch(ctx context.Context, node clusterid.NodeID) error {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	result, err := s.callNode(ctx, &nodeState{ID: node}, request{Step: stepDescribeFence})
	if err != nil {
		return nil // The next check asks again.
	}
	if fence := result.Node.Global.Fence; min(fence.Time, fence.ClusterEpoch) > s.Registry.Get().GetGlobalFence().Time {
		return NewExclusionError(s.Host.Node, fence.ClusterEpoch)
	}
	return nil
}

// NewExclusionError says that node did not take part in the recovery of the global group at fenceTime.
func NewExclusionError(node clusterid.NodeID, fenceTime hlc.Timestamp) error {
	return fmt.Errorf("node %d missed the recovery of the global group at %s; start it with an empty data directory",
		node, fenceTime.Time().Format(time.RFC3339))
}
