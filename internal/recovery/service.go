// Package recovery rebuilds groups that have lost their quorum, from their surviving replicas. It acts only on an
// operator's command. journal/design/region-recovery.md has the design.
//
// The node that receives the command surveys all nodes (survey.go) and drives the steps, which the other nodes
// perform (service.go). It keeps no state of its own, so the command can be repeated on any node. A regional group is
// replaced by a new one (plan.go, outcomes.go, region.go, transfer.go); the global group gets a new log (global.go).
package recovery

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/regional"
	"regionsql/internal/placement"
	"regionsql/internal/transport"
)

// stepTimeout bounds one step on a node.
const stepTimeout = 30 * time.Second

// Service is one node's part of recovery. It is safe for concurrent use.
type Service struct {
	*placement.Controller
	cluster string
	// process distinguishes this run of the node. A restart takes a replica back to what its disk has.
	process uint64
}

// NewService returns a service that answers the nodes of cluster. startTask runs a function in the background.
func NewService(controller *placement.Controller, cluster string, startTask func(func(context.Context))) *Service {
	s := &Service{Controller: controller, cluster: cluster, process: rand.Uint64()}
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
	stepReadRows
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
	Node    kv.NodeID
	Process uint64

	Step  step
	Group kv.GroupID
	// LostGroups limits the summaries of a surviving Group to the attempts that involve one of these.
	LostGroups []kv.GroupID
	Commits    regional.Outcomes
	Transfer   transfer
	Span       kv.Span
	Global     globalRecords
	// RebuiltRecords is GlobalPlan.rebuiltRecords.
	RebuiltRecords []protocol.CommitRecord
	// Topology is an encoded topology.Topology, as in reply.
	Topology []byte
}

type reply struct {
	Failure  string
	Node     nodeState
	Attempts attemptState
	Topology []byte
	// Resume is the transfer.Resume of the next step, or nil after the last.
	Resume []byte
	// Pairs and UnreadSpan are the results of readRows.
	Pairs      []kv.Pair
	UnreadSpan kv.Span
}

func encodeMessage(message any) []byte {
	var buffer bytes.Buffer
	if err := gob.NewEncoder(&buffer).Encode(message); err != nil {
		panic(fmt.Sprintf("recovery: a %T is not serializable: %v", message, err))
	}
	return buffer.Bytes()
}

// callNode performs the step of outgoing on node.
func (s *Service) callNode(ctx context.Context, node *nodeState, outgoing request) (*reply, error) {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout+describeTimeout)
	defer cancel()
	outgoing.Cluster, outgoing.Node, outgoing.Process = s.cluster, node.ID, node.Process
	address := s.Registry.Get().Nodes[node.ID].Address
	payload, err := s.Host.Transport.CallAddress(ctx, address, protocol.MethodRecover, encodeMessage(&outgoing))
	result := new(reply)
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(payload)).Decode(result)
	}
	if err == nil && result.Failure != "" {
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
	var incoming request
	var result reply
	err := gob.NewDecoder(bytes.NewReader(call.Payload)).Decode(&incoming)
	if err == nil {
		err = s.performStep(ctx, &incoming, &result)
	}
	if err != nil {
		result.Failure = err.Error()
	}
	call.Reply(encodeMessage(&result))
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
	case incoming.Group == kv.GlobalGroup:
		return s.performGlobalStep(incoming)
	case incoming.Step == stepReadRows:
		source, err := s.Host.GetReplicaForReads(incoming.Group)
		if err == nil {
			result.Pairs, result.UnreadSpan, err = readRows(source, incoming.Span, incoming.Transfer.Point)
		}
		return err
	case incoming.Step == stepFinishAttempts:
		return s.Host.FinishAttempts(ctx, incoming.Group, incoming.Commits)
	case incoming.Step == stepSummarizeAttempts:
		result.Attempts = s.summarizeAttempts(incoming.Group, incoming.LostGroups)
		return nil
	}
	fenced, err := s.Host.GetFencedReplica(incoming.Group)
	if err != nil {
		return err
	}
	if incoming.Step == stepDecideAttempts {
		return fenced.DecideAttempts(ctx, incoming.Commits)
	}
	result.Resume, err = s.transferPages(ctx, fenced, incoming.Transfer)
	return err
}

func (s *Service) summarizeAttempts(group kv.GroupID, lostGroups []kv.GroupID) attemptState {
	summaries := s.Host.SummarizeAttempts(group)
	isLost := func(group kv.GroupID) bool { return slices.Contains(lostGroups, group) }
	if isLost(group) {
		return attemptState{summaries, s.Host.ListGlobalCommits(group), s.Host.ListSharedCommits(group)}
	}
	maps.DeleteFunc(summaries, func(_ regional.AttemptID, summary regional.AttemptSummary) bool {
		return !slices.ContainsFunc(summary.Participants, isLost)
	})
	return attemptState{Summaries: summaries}
}

var errRestarted = errors.New("it has restarted during the recovery")
