package recovery

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/global"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/placement"
	"regionsql/internal/replication"
	"regionsql/internal/topology"
)

// globalRecords are the records that the recovery of the global group changes without a commit.
type globalRecords struct {
	Fence topology.GroupFence
	Group topology.Group
}

// GlobalPlan is what the recovery of the global group keeps.
type GlobalPlan struct {
	// Source has no Node if the group has a leader.
	Source
	// ExcludedNodes can rejoin only with an empty disk.
	ExcludedNodes []kv.NodeID
	// PartialCount is the number of commits that a regional group has applied, and that cannot be completed.
	PartialCount int

	nodes survey
	// rebuiltRecords are in regional logs but not in the source. Their timestamps increase.
	rebuiltRecords []protocol.CommitRecord
}

// selectNewestLineage omits the nodes that a completed recovery of the global group has excluded.
func (nodes survey) selectNewestLineage() survey {
	var newest hlc.Timestamp
	for _, node := range nodes {
		newest = max(newest, node.Global.Fence.Lineage)
	}
	// A node with the fence of the completed attempt has missed only its last step. So has one with the fence of a
	// later attempt, which did not know of the completion.
	return nodes.selectNodes(func(node *nodeState) bool { return node.Global.Fence.Time >= newest })
}

func (nodes survey) findNewestRecords() globalRecords {
	return slices.MaxFunc(nodes, func(a, b *nodeState) int {
		return cmp.Compare(a.Global.Fence.Version, b.Global.Fence.Version)
	}).Global
}

// PlanGlobal changes nothing.
func (s *Service) PlanGlobal(ctx context.Context) (*GlobalPlan, error) {
	nodes, lost, err := s.surveyUntilLed(ctx, []kv.GroupID{kv.GlobalGroup})
	if err != nil {
		return nil, err
	}
	if !slices.Contains(nodes.listIDs(), s.Host.Node) {
		return nil, errors.New("an earlier recovery has excluded the node of this connection; connect to another")
	}
	plan := &GlobalPlan{ExcludedNodes: s.listAbsent(nodes), nodes: nodes}
	if len(lost) > 0 || !nodes.findNewestRecords().Fence.IsLifted() {
		plan.chooseSource()
		if plan.Node == 0 {
			return nil, errors.New("no reachable node has a copy of the global group; restore a backup")
		}
	}
	return plan, nil
}

func (p *GlobalPlan) chooseSource() {
	p.Source = p.nodes.describeSource(kv.GlobalGroup)
	partial := map[protocol.TxnID]bool{}
	for _, node := range p.nodes {
		for _, replica := range node.Replicas {
			for txn, committedAt := range replica.UnrecordedCommits {
				if committedAt > p.CompleteThrough {
					partial[txn] = true
				}
			}
		}
	}
	p.rebuiltRecords = p.nodes.listRecordCopies(p.CompleteThrough)
	global.OmitUnrepeatableWrites(p.rebuiltRecords, p.CompleteThrough)
	for _, record := range p.rebuiltRecords {
		delete(partial, record.Txn)
		if writes := record.GlobalWrites; writes != nil && len(writes.Encoded) == 0 {
			partial[record.Txn] = true
		}
	}
	p.PartialCount = len(partial)
}

// listRecordCopies returns the distinct records above after, in timestamp order.
func (nodes survey) listRecordCopies(after hlc.Timestamp) (records []protocol.CommitRecord) {
	for _, node := range nodes {
		for _, replica := range node.Replicas {
			records = append(records, replica.RecordCopies...)
		}
	}
	records = slices.DeleteFunc(records, func(record protocol.CommitRecord) bool { return record.Timestamp <= after })
	slices.SortFunc(records, func(a, b protocol.CommitRecord) int { return cmp.Compare(a.Timestamp, b.Timestamp) })
	return slices.CompactFunc(records, func(a, b protocol.CommitRecord) bool { return a.Timestamp == b.Timestamp })
}

// RecoverGlobal carries out plan (S21). It calls onFinalPlan once it has updated plan for the fenced replicas.
//
//  1. Every reachable node saves a new fence, and from then on talks only to the nodes that have it too.
//  2. The most advanced replica writes a Raft log in which it is the only voter.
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
	if err := s.completeLogs(ctx, nodes, []kv.GroupID{kv.GlobalGroup}); err != nil {
		return err
	}
	plan.chooseSource()
	onFinalPlan()
	if err := s.startGlobalLog(ctx, plan, records); err != nil {
		return err
	}
	records.Fence.Lineage = records.Fence.Time
	records.Fence.Version++
	records.Group.Version = records.Fence.Version
	records.Group.Voters = placement.ChooseGlobalVoters(s.Registry.Get(), plan.Node, nodes.listIDs())
	return s.liftGlobalFence(ctx, nodes, records)
}

func (s *Service) callGlobalStep(ctx context.Context, nodes survey, performed step, records globalRecords) error {
	return s.callNodes(ctx, nodes, request{Step: performed, Group: kv.GlobalGroup, Global: records})
}

// waitForFence returns once each of nodes has fence on its disk.
func (s *Service) waitForFence(ctx context.Context, nodes survey, fence topology.GroupFence) error {
	return s.refreshUntil(ctx, nodes, func(node *nodeState) bool { return node.Global.Fence == fence })
}

func (s *Service) startGlobalLog(ctx context.Context, plan *GlobalPlan, records globalRecords) error {
	nodes := plan.nodes
	source := nodes.findSource(kv.GlobalGroup)
	start := request{Step: stepStartGlobalLog, Group: kv.GlobalGroup, Global: records}
	start.RebuiltRecords = plan.rebuiltRecords
	if err := s.callNodes(ctx, survey{source}, start); err != nil {
		return err
	}
	if replica := source.Replicas[kv.GlobalGroup]; replica.Flushed <= replica.Closed {
		return nil
	}
	// The source has restarted, and has rows of entries that no log has any more. Only a snapshot passes those on.
	others := nodes.selectNodes(func(node *nodeState) bool { return node != source })
	return s.callGlobalStep(ctx, others, stepEmptyGlobalReplica, records)
}

// liftGlobalFence returns once the voters have joined, so that the group survives the loss of its source.
func (s *Service) liftGlobalFence(ctx context.Context, nodes survey, records globalRecords) error {
	fenced := nodes.selectNodes(func(node *nodeState) bool { return !node.Global.Fence.IsLifted() })
	if len(fenced) == 0 {
		return nil
	}
	view, err := s.mergeTopologies(ctx, nodes)
	if err != nil {
		return err
	}
	lift := request{Step: stepLiftGlobalFence, Group: kv.GlobalGroup, Global: records}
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
func (s *Service) mergeTopologies(ctx context.Context, nodes survey) (*topology.Topology, error) {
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
	leader := reports.FindLeader(kv.GlobalGroup)
	listed := slices.Sorted(slices.Values(s.Registry.Get().Groups[kv.GlobalGroup].Voters))
	return leader != 0 && slices.Equal(reports[leader].FindReplica(kv.GlobalGroup).Voters, listed)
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
	switch incoming.Step {
	case stepStartGlobalLog:
		entries, err := s.Host.EncodeGlobalRecords(incoming.RebuiltRecords)
		if err != nil {
			return err
		}
		return s.Replication.StartGlobalLog(fence.Time, entries...)
	case stepEmptyGlobalReplica:
		return s.Replication.EmptyGlobalReplica(fence.Time)
	case stepLiftGlobalFence:
		var view topology.Topology
		if err := codec.Decode(incoming.Topology, &view); err != nil {
			return err
		}
		s.Registry.Merge(append(view.ListRecords(), fence, &incoming.Global.Group)...)
	}
	return nil
}
