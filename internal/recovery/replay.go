package recovery

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv/host"
	"regionsql/internal/topology"
)

// A replay outlasts one step, so its node keeps it until the driving node ends it or falls silent.

const replayIdleTimeout = stepTimeout

var errReplayEnded = errors.New("the replay of a log has ended")

// replayRequest identifies a replay, and has what is needed to start it.
type replayRequest struct {
	ID       uint64
	Options  host.ReplayOptions
	Segments []logSegment
}

// sourceCaller performs a step on the source of a group.
type sourceCaller func(request) (*reply, error)

// useSource calls use once the source of group is ready, unless there is none.
func (s *Service) useSource(
	ctx context.Context, plan *RegionPlan, group clusterid.GroupID, omitsRows bool, use func(sourceCaller) error,
) error {
	source := plan.Sources[group]
	var replay *replayRequest
	callSource := func(outgoing request) (*reply, error) {
		outgoing.Group, outgoing.Replay = group, replay
		return s.callNode(ctx, plan.nodes.findNode(source.Node), outgoing)
	}
	switch source.Kind {
	case NoSource, EmptyGroup:
		return nil
	case ReplayedLog:
		replay = &replayRequest{rand.Uint64(), source.replay, source.segments}
		replay.Options.OmitsRows = omitsRows
		defer callSource(request{Step: stepEndReplay}) // After a failure, replayIdleTimeout ends it.
		for isDone := false; !isDone; {
			result, err := callSource(request{Step: stepAdvanceReplay})
			if err != nil {
				return err
			}
			isDone = result.IsReplayDone
		}
	}
	return use(callSource)
}

// replayTask owns a host.Replay, and runs the steps on it in turn.
type replayTask struct {
	// steps ends the task when it receives nil.
	steps chan func(*host.Replay)
	ended chan struct{}
}

func (s *Service) startReplayTask(incoming *replayRequest) (*replayTask, error) {
	replay, err := s.Host.StartReplay(incoming.Options)
	if err != nil {
		return nil, err
	}
	task := &replayTask{make(chan func(*host.Replay)), make(chan struct{})}
	s.replayTasks.Store(incoming.ID, task)
	s.startTask(func(ctx context.Context) {
		task.runSteps(ctx, replay)
		s.replayTasks.CompareAndDelete(incoming.ID, task)
		if err := replay.Close(); err != nil {
			s.Host.Logger.Warn("the files of a replay remain until a restart", "error", err)
		}
		close(task.ended)
	})
	return task, nil
}

func (t *replayTask) runSteps(ctx context.Context, replay *host.Replay) {
	for {
		var runStep func(*host.Replay)
		select {
		case runStep = <-t.steps:
		case <-time.After(replayIdleTimeout):
		case <-ctx.Done():
		}
		if runStep == nil {
			return
		}
		runStep(replay)
	}
}

func (s *Service) findOrStartReplayTask(incoming *request) (*replayTask, error) {
	if task, exists := s.replayTasks.Load(incoming.Replay.ID); exists {
		return task.(*replayTask), nil
	}
	if incoming.Step != stepAdvanceReplay {
		return nil, errReplayEnded
	}
	return s.startReplayTask(incoming.Replay)
}

func (s *Service) performReplayStep(ctx context.Context, incoming *request, result *reply) error {
	task, err := s.findOrStartReplayTask(incoming)
	if err != nil {
		return err
	}
	finished := make(chan struct{})
	runStep := func(replay *host.Replay) {
		defer close(finished)
		if incoming.Step == stepAdvanceReplay {
			result.IsReplayDone, err = s.advanceReplay(ctx, replay, incoming.Replay)
		} else {
			err = s.performSourceStep(ctx, &replay.FencedReplica, incoming, result)
		}
	}
	if incoming.Step == stepEndReplay {
		runStep, finished = nil, task.ended
	}
	select {
	case task.steps <- runStep:
		<-finished
		return err
	case <-task.ended:
		return errReplayEnded
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// advanceReplay works for about stepDuration.
func (s *Service) advanceReplay(ctx context.Context, replay *host.Replay, incoming *replayRequest) (isDone bool, err error) {
	deadline := time.Now().Add(stepDuration)
	for isLoaded := false; !isLoaded; {
		if isLoaded, err = replay.CopyNextChunk(); err != nil || time.Now().After(deadline) {
			return false, err
		}
	}
	for _, segment := range incoming.Segments {
		for replay.GetNextIndex() <= segment.LastIndex && !replay.IsComplete() {
			if err := s.replayNextBatch(ctx, replay, incoming.Options.Group, segment); err != nil || time.Now().After(deadline) {
				return false, err
			}
		}
	}
	return true, nil
}

func (s *Service) replayNextBatch(ctx context.Context, replay *host.Replay, group clusterid.GroupID, segment logSegment) error {
	entries, err := s.readSegment(ctx, group, segment, replay.GetNextIndex())
	for i := 0; i < len(entries) && !replay.IsComplete() && err == nil; i++ {
		err = replay.ApplyEntry(entries[i])
	}
	return err
}

// readSegment returns entries of segment from firstIndex on. They are committed, so if the files of the segment's
// witness are damaged, any other witness that has them serves as well.
func (s *Service) readSegment(ctx context.Context, group clusterid.GroupID, segment logSegment, firstIndex uint64) ([][]byte, error) {
	readFrom := func(witness *nodeState) ([][]byte, error) {
		result, err := s.callNode(ctx, witness, request{Step: stepReadLog, Group: group, FirstIndex: firstIndex})
		if err != nil {
			return nil, err
		} else if len(result.Entries) == 0 {
			return nil, fmt.Errorf("node %d no longer has entry %d of group %d", witness.ID, firstIndex, group)
		}
		return result.Entries[:min(uint64(len(result.Entries)), segment.LastIndex+1-firstIndex)], nil
	}
	entries, err := readFrom(&nodeState{ID: segment.Node, Process: segment.Process})
	if err == nil {
		return entries, nil
	}
	view := s.Registry.Get()
	others := slices.DeleteFunc(view.ListNodes(), func(node *topology.Node) bool {
		return node.ID == segment.Node || !slices.Contains(view.Groups[group].Witnesses, node.ID)
	})
	for _, witness := range s.collectNodeStates(ctx, others) {
		if entries, otherErr := readFrom(witness); otherErr == nil {
			s.Host.Logger.Warn("the recovery reads entries from another witness", "witness", witness.ID, "error", err)
			return entries, nil
		}
	}
	return nil, err
}
