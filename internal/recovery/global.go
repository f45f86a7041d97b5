package recovery

import (
	"cmp"
	"context"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/frontier"
	"regionsql/internal/kv/global"
	"regionsql/internal/placement"
	"regionsql/internal/replication"
	"regionsql/internal/topology"
)

// globalRecords are the records that the recovery of the global group changes without a commit.
type globalRecords struct {
	Fence topology.GroupFence
	Group topology.Group
}

// selectMembers omits the nodes that a completed recovery of the global group has excluded.
func (s *Service) selectMembers(nodes nodeStates) nodeStates {
	var newest hlc.Timestamp
	for _, node := range nodes {
		newest = max(newest, node.Global.Fence.ClusterEpoch)
	}
	periods := s.Host.GetExports().LostPeriods
	lacksNewLog := s.Registry.Get().GetGlobalFence().ClusterEpoch < newest && slices.ContainsFunc(nodes, func(node *nodeState) bool {
		return node.Global.Fence.ClusterEpoch == newest && node.Replicas[clusterid.GlobalGroup].LoggedThrough >= newest
	})
	return nodes.selectNodes(func(node *nodeState) bool {
		fence := node.Global.Fence
		if fence.ClusterEpoch == newest || fence.Time <= newest {
			return fence.Time >= newest // A node with the fence of the completed attempt has missed only its last step.
		}
		// A later attempt did not know of the completion. It has fenced either such a node, or an excluded one, whose
		// replica may have lost entries. Only the new log tells which entries those are.
		hasLostEntries := slices.ContainsFunc(periods, func(period frontier.LostPeriod) bool {
			return period.Through > fence.ClusterEpoch && node.Replicas[clusterid.GlobalGroup].LoggedThrough > period.After
		})
		return !lacksNewLog && !hasLostEntries
	})
}

func (nodes nodeStates) findNewestRecords() globalRecords {
	return slices.MaxFunc(nodes, func(a, b *nodeState) int {
		return cmp.Compare(a.Global.Fence.Version, b.Global.Fence.Version)
	}).Global
}

// RecoverGlobal carries out plan (S21). It calls onFinalPlan once it has updated plan for the fenced replicas.
//
//  1. Every reachable node saves a new fence, and from then on talks only to the nodes that have it too.
//  2. The most advanced replica writes a Raft log in which it is the only voter. Its first new entry freezes the
//     frontiers of the destroyed regions (X5).
//  3. The fence is lifted. The other voters discard their Raft state and join as after the loss of a disk.
//
// A repetition starts over with a new fence, unless step 3 had begun.
func (s *Service) RecoverGlobal(ctx context.Context, plan *GlobalPlan, onFinalPlan func()) error {
	nodes := plan.nodes
	records := nodes.findNewestRecords()
	if plan.Node == 0 {
		return s.liftGlobalFence(ctx, nodes, records)
	}
	// As a version, the time supersedes every record of the old log and of earlier attempts.
	records.Fence.Time = max(s.Host.Clock.Physical(), hlc.Timestamp(records.Fence.Version+1))
	records.Fence.Version = uint64(records.Fence.Time)
	if err := s.callGlobalStep(ctx, nodes, stepFenceGlobal, records); err != nil {
		return err
	}
	if err := s.waitForFence(ctx, nodes, records.Fence); err != nil {
		return err
	}
	if err := s.completeLogs(ctx, nodes, []clusterid.GroupID{clusterid.GlobalGroup}); err != nil {
		return err
	}
	plan.Source = nodes.describeBestReplica(clusterid.GlobalGroup)
	onFinalPlan()
	if err := s.startGlobalLog(ctx, plan, records); err != nil {
		return err
	}
	records.Fence.ClusterEpoch = records.Fence.Time
	records.Fence.Version++
	records.Group.Version = records.Fence.Version
	records.Group.Voters = placement.ChooseGlobalVoters(s.Registry.Get(), plan.Node, nodes.listIDs())
	return s.liftGlobalFence(ctx, nodes, records)
}

func (s *Service) callGlobalStep(ctx context.Context, nodes nodeStates, performed step, records globalRecords) error {
	return s.callNodes(ctx, nodes, request{Step: performed, Group: clusterid.GlobalGroup, Global: records})
}

// waitForFence returns once each of nodes has fence on its disk.
func (s *Service) waitForFence(ctx context.Context, nodes nodeStates, fence topology.GroupFence) error {
	return s.refreshUntil(ctx, nodes, func(node *nodeState) bool { return node.Global.Fence == fence })
}

func (s *Service) startGlobalLog(ctx context.Context, plan *GlobalPlan, records globalRecords) error {
	nodes := plan.nodes
	source := nodes.findBestReplica(clusterid.GlobalGroup)
	start := request{Step: stepStartGlobalLog, Group: clusterid.GlobalGroup, Global: records}
	view, err := s.mergeTopologies(ctx, nodes)
	if err != nil {
		return err
	}
	destroyed, running := plan.listDestroyedGroups(view, s.Host.GetExports().LostGroups)
	start.FinalReports = plan.listFinalReports(view)
	start.LostGroups, start.Topology = destroyed, codec.Append(nil, view.Merge(s.PlanFences(view, running)...))
	if err := s.callNodes(ctx, nodeStates{source}, start); err != nil {
		return err
	}
	if replica := source.Replicas[clusterid.GlobalGroup]; replica.Flushed <= replica.Closed {
		return nil
	}
	// The source has restarted, and has rows of entries that no log has any more. Only a snapshot passes those on.
	others := nodes.selectNodes(func(node *nodeState) bool { return node != source })
	return s.callGlobalStep(ctx, others, stepEmptyGlobalReplica, records)
}

// liftGlobalFence returns once the voters have joined, so that the group survives the loss of its source.
func (s *Service) liftGlobalFence(ctx context.Context, nodes nodeStates, records globalRecords) error {
	fenced := nodes.selectNodes(func(node *nodeState) bool { return !node.Global.Fence.IsLifted() })
	if len(fenced) == 0 {
		return nil
	}
	view, err := s.mergeTopologies(ctx, nodes)
	if err != nil {
		return err
	}
	lift := request{Step: stepLiftGlobalFence, Group: clusterid.GlobalGroup, Global: records}
	lift.Topology = codec.Append(nil, view)
	if err := s.callNodes(ctx, fenced, lift); err != nil {
		return err
	}
	if err := s.waitForFence(ctx, fenced, records.Fence); err != nil {
		return err
	}
	for !s.haveVotersJoined(ctx) {
		// This also ends the wait if a node fails.
		if err := s.waitForFence(ctx, nodes, records.Fence); err != nil {
			return err
		}
		if err := ctxtime.Sleep(ctx, surveyInterval); err != nil {
			return err
		}
	}
	return nil
}

// mergeTopologies returns the newest records of nodes. A node saves each record at once, so it can have some whose log
// entries are lost, and run their groups.
func (s *Service) mergeTopologies(ctx context.Context, nodes nodeStates) (*topology.Topology, error) {
	merged := s.Registry.Get()
	for _, node := range nodes {
		var view topology.Topology
		result, err := s.callNode(ctx, node, request{Step: stepGetTopology})
		if err == nil {
			err = codec.Decode(result.Topology, &view)
		}
		if err != nil {
			return nil, err
		}
		merged = merged.Merge(view.ListRecords()...)
	}
	return merged, nil
}

func (s *Service) haveVotersJoined(ctx context.Context) bool {
	reports := s.CollectReports(ctx)
	leader := reports.FindLeader(clusterid.GlobalGroup)
	listed := slices.Sorted(slices.Values(s.Registry.Get().Groups[clusterid.GlobalGroup].Voters))
	return leader != 0 && slices.Equal(reports[leader].FindReplica(clusterid.GlobalGroup).Voters, listed)
}

func (s *Service) performGlobalStep(incoming *request) error {
	fence := &incoming.Global.Fence
	if incoming.Step == stepFenceGlobal {
		s.Host.Logger.Warn("an operator is recovering the global group")
		s.Registry.Merge(fence)
	}
	if s.Registry.Get().GetGlobalFence().Time != fence.Time {
		return replication.ErrOtherGlobalFence
	}
	var view topology.Topology
	if incoming.Topology != nil {
		if err := codec.Decode(incoming.Topology, &view); err != nil {
			return err
		}
	}
	switch incoming.Step {
	case stepStartGlobalLog:
		finalFrontiers := s.computeFinalFrontiers(incoming.FinalReports) // The fences in view would freeze them.
		s.Registry.Merge(view.ListRecords()...)                          // liftGlobalFence passes them on.
		return s.Replication.StartGlobalLog(fence.Time, global.EncodeRecoveryEntry(incoming.LostGroups, fence.Time, finalFrontiers))
	case stepEmptyGlobalReplica:
		return s.Replication.EmptyGlobalReplica(fence.Time)
	case stepLiftGlobalFence:
		s.Registry.Merge(append(view.ListRecords(), fence, &incoming.Global.Group)...)
	}
	return nil
}
