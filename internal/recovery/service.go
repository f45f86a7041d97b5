// Package recovery rebuilds groups that have lost their quorum. It acts only on an operator's command.
// docs/recovery-design.md has the design.
//
// The node that receives the command collects the states of all nodes (node_states.go) and drives the steps, which the other nodes
// perform (service.go). It keeps no state of its own, so the command can be repeated on any node.
//
// For a region, PlanRegion chooses one timestamp (timestamp.go) and a checkpoint and log for each group (source.go).
// RecoverRegion replays those (replay.go), decides their pending attempts (outcomes.go) and moves (spans.go), and
// copies the rows into new groups (transfer.go). The global group gets a new log instead (global.go).
package recovery

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv/frontier"
	"regionsql/internal/kv/host"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/regional"
	"regionsql/internal/kv/replica"
	"regionsql/internal/placement"
	"regionsql/internal/transport"
)

const (
	// stepTimeout bounds one step on a node.
	stepTimeout = 30 * time.Second
	// stepDuration is the time after which a step of a replay or a transfer starts no further batch.
	stepDuration = 5 * time.Second
	// logBatchBytes is the size from which stepReadLog adds no entry.
	logBatchBytes = 4 << 20
)

// Service is one node's part of recovery. It is safe for concurrent use.
type Service struct {
	*placement.Controller
	cluster string
	// process distinguishes this run of the node. A restart takes a replica back to what its disk has.
	process   uint64
	startTask func(func(context.Context))
	// replayTasks maps a replayRequest.ID to its *replayTask.
	replayTasks sync.Map
}

// NewService returns a service that answers the nodes of cluster. startTask runs a function in the background.
func NewService(controller *placement.Controller, cluster string, startTask func(func(context.Context))) *Service {
	s := &Service{Controller: controller, cluster: cluster, process: rand.Uint64(), startTask: startTask}
	// The calls are anonymous, because nodes with different fences of the global group accept no others.
	s.Host.Transport.HandleAnonymous(protocol.MethodRecover, func(call transport.Request) {
		startTask(func(ctx context.Context) { s.serveCall(ctx, call) })
	})
	return s
}

type step uint8

const (
	stepDescribe step = iota
	stepDescribeFence
	stepApplyWholeLog
	// The steps for a regional group.
	stepSummarizeAttempts
	stepDecideAttempts
	stepFinishAttempts
	stepReadLog
	stepAdvanceReplay
	stepEndReplay
	stepTransferRows
	// The steps for the global group.
	stepFenceGlobal
	stepGetTopology
	stepStartGlobalLog
	stepEmptyGlobalReplica
	stepLiftGlobalFence
)

type request struct {
	// Cluster, Node and Process identify the receiver. stepDescribe and stepDescribeFence need no Process.
	Cluster string
	Node    clusterid.NodeID
	Process uint64

	Step  step
	Group clusterid.GroupID
	// LostGroups limits the summaries of a surviving Group to the attempts that involve one of these. For
	// stepStartGlobalLog it has the groups of the destroyed regions.
	LostGroups []clusterid.GroupID
	Commits    regional.Outcomes
	Transfer   transfer
	// Replay, unless nil, stands in for the node's replica of Group.
	Replay *replayRequest
	// FirstIndex is the argument of stepReadLog.
	FirstIndex uint64
	Global     globalRecords
	// Topology is an encoded topology.Topology, as in reply.
	Topology []byte
	// FinalReports is an argument of stepStartGlobalLog.
	FinalReports []frontier.Report
}

type reply struct {
	Failure         string
	Node            nodeState
	Summaries       attemptSummaries
	Owned, Released replica.Ownership
	Topology        []byte
	// Resume is the transfer.Resume of the next step, or nil after the last.
	Resume       []byte
	Entries      [][]byte
	IsReplayDone bool
}

// callNode performs the step of outgoing on node.
func (s *Service) callNode(ctx context.Context, node *nodeState, outgoing request) (*reply, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout+describeTimeout)
	defer cancel()
	outgoing.Cluster, outgoing.Node, outgoing.Process = s.cluster, node.ID, node.Process
	address := s.Registry.Get().Nodes[node.ID].Address
	payload, err := encodeRequest(&outgoing)
	if err == nil {
		payload, err = s.Host.Transport.CallAddress(ctx, address, protocol.MethodRecover, payload)
	}
	var result *reply
	if err == nil {
		result, err = decodeReply(payload)
	}
	if err == nil && result.Failure == host.ErrNoSpaceForReplay.Error() {
		err = host.ErrNoSpaceForReplay
	} else if err == nil && result.Failure != "" {
		err = errors.New(result.Failure)
	}
	if err != nil && ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if err != nil {
		return nil, fmt.Errorf("node %d: %w", node.ID, err)
	}
	return result, nil
}

func (s *Service) serveCall(ctx context.Context, call transport.Request) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	var result reply
	incoming, err := decodeRequest(call.Payload)
	if err == nil {
		err = s.performStep(ctx, incoming, &result)
	}
	if err != nil {
		result.Failure = err.Error()
	}
	call.Reply(encodeReply(&result))
}

func (s *Service) performStep(ctx context.Context, incoming *request, result *reply) error {
	switch {
	case incoming.Cluster != s.cluster || incoming.Node != s.Host.Node:
		return errors.New("another node has its address")
	case incoming.Step == stepDescribe:
		result.Node = s.describeNode()
		return nil
	case incoming.Step == stepDescribeFence:
		result.Node.Global.Fence = s.Registry.Get().GetGlobalFence()
		return nil
	case incoming.Process != s.process:
		return errRestarted
	case incoming.Step == stepGetTopology:
		result.Topology = codec.Append(nil, s.Registry.Get())
		return nil
	case incoming.Step == stepApplyWholeLog:
		return s.Replication.ApplyWholeLog(incoming.Group)
	case incoming.Group == clusterid.GlobalGroup:
		return s.performGlobalStep(incoming)
	case incoming.Replay != nil:
		return s.performReplayStep(ctx, incoming, result)
	}
	return s.performRegionalStep(ctx, incoming, result)
}

func (s *Service) performRegionalStep(ctx context.Context, incoming *request, result *reply) (err error) {
	isLost := func(group clusterid.GroupID) bool { return slices.Contains(incoming.LostGroups, group) }
	switch {
	case incoming.Step == stepReadLog:
		result.Entries, err = s.Replication.ReadWitnessedLog(incoming.Group, incoming.FirstIndex, logBatchBytes)
		return err
	case incoming.Step == stepFinishAttempts:
		return s.Host.FinishAttempts(ctx, incoming.Group, incoming.Commits)
	case incoming.Step == stepSummarizeAttempts && !isLost(incoming.Group):
		result.Summaries = s.Host.SummarizeAttempts(incoming.Group)
		maps.DeleteFunc(result.Summaries, func(_ regional.AttemptID, summary regional.AttemptSummary) bool {
			return !slices.ContainsFunc(summary.Participants, isLost)
		})
		return nil
	}
	fenced, err := s.Host.GetFencedReplica(incoming.Group)
	if err != nil {
		return err
	}
	return s.performSourceStep(ctx, fenced, incoming, result)
}

func (s *Service) performSourceStep(ctx context.Context, source *host.FencedReplica, incoming *request, result *reply) (err error) {
	switch incoming.Step {
	case stepSummarizeAttempts:
		result.Summaries, result.Owned = source.DescribeState()
		result.Released = source.GetReleasedSpans()
	case stepDecideAttempts:
		err = source.DecideAttempts(ctx, incoming.Commits)
	case stepTransferRows:
		result.Resume, err = s.transferPages(ctx, source, incoming.Transfer)
	default:
		err = fmt.Errorf("step %d does not apply to group %d", incoming.Step, incoming.Group)
	}
	return err
}

var errRestarted = errors.New("it has restarted during the recovery")
