package recovery

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/host"
	"regionsql/internal/replication"
	"regionsql/internal/replication/witness"
	"regionsql/internal/topology"
)

const (
	describeTimeout = 5 * time.Second
	surveyInterval  = 200 * time.Millisecond
	// electionTimeout is the time without a leader after which a group counts as having lost its quorum. It covers
	// the check of the disks after a restart.
	electionTimeout = 8 * time.Second
	// electionPollInterval also precedes the first survey, so that a leader has noticed an earlier loss of its quorum.
	electionPollInterval = 2 * time.Second
)

// nodeState is a node's description of itself.
type nodeState struct {
	ID       clusterid.NodeID
	Process  uint64
	Global   globalRecords
	Replicas map[clusterid.GroupID]replicaState
	// Logs describes the regional logs that the node has as a witness.
	Logs map[clusterid.GroupID]witness.LogState
	// SuspectThrough bounds the closed timestamps that the node may have reported, and that Logs lacks.
	SuspectThrough hlc.Timestamp
}

type replicaState struct {
	replication.LogState
	host.RowState
	// Checkpoint is zero for the global group.
	Checkpoint host.Checkpoint
}

// hasRows is false for the replica of a node that has started with an empty disk.
func (r replicaState) hasRows() bool { return r.LoggedThrough > 0 }

func (r replicaState) isVoter() bool { return r.LastTerm != 0 }

func (s *Service) describeNode() nodeState {
	// In this order, the rows of a log that IsApplied have all of its entries.
	logs, view := s.Replication.DescribeLogs()
	rows := s.Host.DescribeRows()
	state := nodeState{ID: s.Host.Node, Process: s.process, Replicas: map[clusterid.GroupID]replicaState{}}
	state.Global = globalRecords{view.GetGlobalFence(), *view.Groups[clusterid.GlobalGroup]}
	state.Logs, state.SuspectThrough = s.Replication.DescribeWitnessedLogs(), s.Replication.GetWitnessSuspectThrough()
	for group, log := range logs {
		checkpoint, _ := s.Host.DescribeCheckpoint(group) // An unreadable one is no source.
		state.Replicas[group] = replicaState{log, rows[group], checkpoint}
	}
	return state
}

// nodeStates holds the states of the nodes that take part in a recovery, ordered by identifier.
type nodeStates []*nodeState

// collectNodeStates returns the states of those of nodes that answer.
func (s *Service) collectNodeStates(ctx context.Context, nodes []*topology.Node) nodeStates {
	ctx, cancel := context.WithTimeout(ctx, describeTimeout)
	defer cancel()
	states := make(nodeStates, len(nodes))
	var calls sync.WaitGroup
	for i, node := range nodes {
		calls.Go(func() {
			result, err := s.callNode(ctx, &nodeState{ID: node.ID}, request{Step: stepDescribe})
			if err == nil {
				states[i] = &result.Node
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(states, func(state *nodeState) bool { return state == nil })
}

// collectStatesUntilLed repeats collectNodeStates until each of groups has a leader, or electionTimeout has passed. It returns
// the last survey, and the groups that had a leader in none. It fails if there are such groups and a node has
// stopped answering meanwhile: that node has survived, and may have their best copies.
func (s *Service) collectStatesUntilLed(ctx context.Context, groups []clusterid.GroupID) (nodeStates, []clusterid.GroupID, error) {
	// No leader of before this call can have closed this timestamp.
	future := s.Host.Clock.Latest().Add(electionTimeout / 2)
	var answeredNodes []clusterid.NodeID
	for deadline := time.Now().Add(electionTimeout); ; {
		if err := ctxtime.Sleep(ctx, electionPollInterval); err != nil {
			return nil, nil, err
		}
		isLast := !time.Now().Before(deadline)
		nodes := s.selectMembers(s.collectNodeStates(ctx, s.Registry.Get().ListNodes()))
		groups = slices.DeleteFunc(groups, func(group clusterid.GroupID) bool { return nodes.hasLeader(group, future) })
		answeredNodes = append(answeredNodes, nodes.listIDs()...)
		for _, node := range s.listAbsent(nodes) {
			if len(groups) > 0 && isLast && ctx.Err() == nil && slices.Contains(answeredNodes, node) {
				return nil, nil, fmt.Errorf("node %d has stopped answering; run the command again once it is back", node)
			}
		}
		if len(groups) == 0 || isLast {
			return nodes, groups, context.Cause(ctx)
		}
	}
}

// callNodes performs the step of outgoing on all of nodes.
func (s *Service) callNodes(ctx context.Context, nodes nodeStates, outgoing request) error {
	calls, ctx := errgroup.WithContext(ctx)
	for _, node := range nodes {
		calls.Go(func() error {
			_, err := s.callNode(ctx, node, outgoing)
			return err
		})
	}
	return calls.Wait()
}

// refreshUntil updates the state of each of nodes until isReady accepts it.
func (s *Service) refreshUntil(ctx context.Context, nodes nodeStates, isReady func(*nodeState) bool) error {
	deadline := time.Now().Add(stepTimeout)
	refreshNode := func(node *nodeState) error {
		for time.Now().Before(deadline) {
			result, err := s.callNode(ctx, node, request{Step: stepDescribe})
			switch {
			case err != nil:
				return err
			case result.Node.Process != node.Process:
				return fmt.Errorf("node %d: %w", node.ID, errRestarted)
			case isReady(&result.Node):
				*node = result.Node
				return nil
			}
			if err := ctxtime.Sleep(ctx, surveyInterval); err != nil {
				return err
			}
		}
		return fmt.Errorf("node %d has not applied a step within %v", node.ID, stepTimeout)
	}
	var calls errgroup.Group
	for _, node := range nodes {
		calls.Go(func() error { return refreshNode(node) })
	}
	return calls.Wait()
}

// completeLogs waits until the replicas and witnesses of groups have stopped, and have applied all that they can.
func (s *Service) completeLogs(ctx context.Context, nodes nodeStates, groups []clusterid.GroupID) error {
	hasStopped := func(node *nodeState) bool {
		return !slices.ContainsFunc(groups, func(group clusterid.GroupID) bool {
			replica, exists := node.Replicas[group]
			log, isWitness := node.Logs[group]
			return exists && !(replica.IsFenced && replica.IsApplied) || isWitness && group != clusterid.GlobalGroup && !log.IsFenced
		})
	}
	if err := s.refreshUntil(ctx, nodes, hasStopped); err != nil {
		return err
	}
	for _, group := range groups {
		voters := nodes.selectWholeLogVoters(s.Registry.Get().Groups[group])
		if err := s.callNodes(ctx, voters, request{Step: stepApplyWholeLog, Group: group}); err != nil {
			return err
		}
	}
	return s.refreshUntil(ctx, nodes, hasStopped)
}

func (nodes nodeStates) selectNodes(isSelected func(*nodeState) bool) nodeStates {
	return slices.DeleteFunc(slices.Clone(nodes), func(node *nodeState) bool { return !isSelected(node) })
}

// findNode returns nil if id is not among nodes.
func (nodes nodeStates) findNode(id clusterid.NodeID) *nodeState {
	if index := slices.Index(nodes.listIDs(), id); index >= 0 {
		return nodes[index]
	}
	return nil
}

// selectLatestVoters returns the nodes whose Raft log is a prefix of the log of the last known leader of group.
func (nodes nodeStates) selectLatestVoters(group clusterid.GroupID) nodeStates {
	lastTerm := uint64(1)
	for _, node := range nodes {
		lastTerm = max(lastTerm, node.Replicas[group].LeaderTerm, node.Replicas[group].LastTerm, node.Logs[group].LeaderTerm)
	}
	return nodes.selectNodes(func(node *nodeState) bool { return node.Replicas[group].LastTerm == lastTerm })
}

// selectWholeLogVoters returns the nodes that must apply the entries of group which they do not know to be committed, since
// the last known leader may have acknowledged them. If that leader has survived, its commit index says which it has, and
// a successor that the lost voters have elected may have reported the rest as aborted.
func (nodes nodeStates) selectWholeLogVoters(group *topology.Group) nodeStates {
	voters := nodes.selectLatestVoters(group.ID)
	isLeader := func(node *nodeState) bool { return node.Replicas[group.ID].LedTerm == node.Replicas[group.ID].LastTerm }
	if slices.ContainsFunc(voters, isLeader) && nodes.lacksLogsOfQuorum(group) {
		return nil
	}
	return voters
}

// lacksLogsOfQuorum reports whether the voters of group whose Raft logs are not among nodes form a quorum.
func (nodes nodeStates) lacksLogsOfQuorum(group *topology.Group) bool {
	return group.HasQuorum(func(id clusterid.NodeID) bool {
		node := nodes.findNode(id)
		return node == nil || !node.Replicas[group.ID].isVoter()
	})
}

func (nodes nodeStates) selectCopies(group clusterid.GroupID) nodeStates {
	return nodes.selectNodes(func(node *nodeState) bool { return node.Replicas[group].hasRows() })
}

// hasLeader also notices a leader that only other nodes reach, once it has closed the timestamp future.
func (nodes nodeStates) hasLeader(group clusterid.GroupID, future hlc.Timestamp) bool {
	return slices.ContainsFunc(nodes, func(node *nodeState) bool {
		return node.Replicas[group].IsLeader || node.Replicas[group].Closed >= future
	})
}

func (nodes nodeStates) listIDs() (ids []clusterid.NodeID) {
	for _, node := range nodes {
		ids = append(ids, node.ID)
	}
	return ids
}

// listAbsent returns the members of the cluster that are not among nodes.
func (s *Service) listAbsent(nodes nodeStates) (absent []clusterid.NodeID) {
	present := nodes.listIDs()
	for _, node := range s.Registry.Get().ListNodes() {
		if !slices.Contains(present, node.ID) {
			absent = append(absent, node.ID)
		}
	}
	return absent
}

// ListLedRegions returns the regions whose groups all have leaders.
func (s *Service) ListLedRegions(ctx context.Context) ([]clusterid.RegionID, error) {
	view := s.Registry.Get()
	var groups []clusterid.GroupID
	for _, group := range view.ListGroups() {
		groups = append(groups, group.ID)
	}
	_, lost, err := s.collectStatesUntilLed(ctx, groups)
	return slices.DeleteFunc(view.ListRegions(), func(region clusterid.RegionID) bool {
		return slices.ContainsFunc(lost, func(group clusterid.GroupID) bool {
			return view.Groups[group].Partition.Home == region
		})
	}), err
}
