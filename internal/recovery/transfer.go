package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/host"
	"regionsql/internal/kv/move"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/topology"
)

const (
	// maxTransfersPerNode bounds the temporary copies of groups on the disk of one node.
	maxTransfersPerNode = 8
	// transferBatchBytes is the size from which pages are sent. Each batch takes a round trip between regions.
	transferBatchBytes = 768 << 10
)

// transfer copies the rows of Move.Span from a fenced replica to Move.Target.
type transfer struct {
	Move topology.Move
	// OmittedPrefixes holds the prefixes of the indexes that come from a newer source.
	OmittedPrefixes map[string]bool
	// Resume is the argument of move.ReadPage.
	Resume []byte
}

// fillReplacements gives the target of each of moves its rows, and then makes it their owner.
func (s *Service) fillReplacements(
	ctx context.Context, plan *RegionPlan, moves map[clusterid.GroupID]topology.Move, hooks RegionHooks,
) error {
	if err := s.finishSurvivingAttempts(ctx, plan); err != nil {
		return err
	}
	importer := &Importer{s, plan, moves, map[string]hlc.Timestamp{}}
	if err := hooks.LoadRows(ctx, importer); err != nil {
		return err
	}
	slots := map[clusterid.NodeID]*semaphore.Weighted{}
	for _, source := range plan.Sources {
		slots[source.Node] = semaphore.NewWeighted(maxTransfersPerNode)
	}
	tasks, ctx := errgroup.WithContext(ctx)
	for group, source := range plan.Sources {
		tasks.Go(func() error {
			fillWithSlots := func(slotCount int64) error {
				if err := slots[source.Node].Acquire(ctx, slotCount); err != nil {
					return err
				}
				defer slots[source.Node].Release(slotCount)
				return s.fillReplacement(ctx, plan, moves[group], importer.findReplacedIndexes(source))
			}
			if err := fillWithSlots(1); !errors.Is(err, host.ErrNoSpaceForReplay) {
				return err
			}
			return fillWithSlots(maxTransfersPerNode) // The copy may fit alone.
		})
	}
	return tasks.Wait()
}

func (s *Service) fillReplacement(
	ctx context.Context, plan *RegionPlan, planned topology.Move, omittedPrefixes map[string]bool,
) error {
	err := s.useSource(ctx, plan, planned.Source, false, func(callSource sourceCaller) error {
		if _, err := callSource(request{Step: stepDecideAttempts, Commits: plan.commits}); err != nil {
			return err
		}
		return plan.visitParts(planned, func(_ Part, planned topology.Move) error {
			return transferSpan(callSource, transfer{Move: planned, OmittedPrefixes: omittedPrefixes})
		})
	})
	if err != nil {
		return err
	}
	return plan.visitParts(planned, func(_ Part, planned topology.Move) error { return s.acquireSpan(ctx, planned) })
}

// acquireSpan makes planned.Target the owner of planned.Span.
func (s *Service) acquireSpan(ctx context.Context, planned topology.Move) error {
	if err := s.advanceMovePosition(ctx, planned); err != nil {
		return err
	}
	// The target has no history, so a transaction that read the fenced group fails its validation.
	return s.sendMoveStep(ctx, planned, protocol.MoveRequest{Step: protocol.MoveAcquire, ChangesSince: hlc.MaxTimestamp})
}

func transferSpan(callSource sourceCaller, next transfer) error {
	for {
		result, err := callSource(request{Step: stepTransferRows, Transfer: next})
		if err != nil || result.Resume == nil {
			return err
		}
		next.Resume = result.Resume
	}
}

// transferPages runs on the source. It returns the next Resume, or nil once the span is complete.
func (s *Service) transferPages(ctx context.Context, fenced *host.FencedReplica, current transfer) ([]byte, error) {
	if err := s.advanceMovePosition(ctx, current.Move); err != nil {
		return nil, err
	}
	resume := current.Resume
	isOmitted := func(pair kv.Pair) bool { return current.OmittedPrefixes[string(pair.Key[:kvkey.IndexPrefixLength])] }
	for deadline := time.Now().Add(stepDuration); time.Now().Before(deadline); {
		batch, err := readBatch(fenced, current.Move.Span, resume)
		if err == nil {
			err = s.importRows(ctx, current.Move, slices.DeleteFunc(batch.Pairs, isOmitted))
		}
		if err != nil || batch.Boundary == nil {
			return nil, err
		}
		resume = batch.Boundary
	}
	return resume, nil
}

// readBatch joins results of move.ReadPage.
func readBatch(reader move.Reader, span kvkey.Span, resume []byte) (protocol.Page, error) {
	batch := protocol.Page{Boundary: resume}
	for byteCount := 0; byteCount < transferBatchBytes; {
		page, err := move.ReadPage(reader, span, batch.Boundary)
		batch.Pairs, batch.Boundary = append(batch.Pairs, page.Pairs...), page.Boundary
		if err != nil || page.Boundary == nil {
			return batch, err
		}
		for _, pair := range page.Pairs {
			byteCount += len(pair.Key) + len(pair.Row)
		}
	}
	return batch, nil
}

// importRows writes those of pairs that lie in planned.Span to planned.Target. Of pairs with one key, such as the
// entries of duplicates in a unique index, it writes the last.
func (s *Service) importRows(ctx context.Context, planned topology.Move, pairs []kv.Pair) error {
	var writes []protocol.Write
	var routingKey []byte
	lastIndexes := make(map[string]int, len(pairs))
	for i, pair := range pairs {
		lastIndexes[string(pair.Key)] = i
	}
	for i, pair := range pairs {
		routingKey = kvkey.AppendRoutingKey(routingKey[:0], pair.Key)
		if planned.Span.Contains(routingKey) && lastIndexes[string(pair.Key)] == i {
			writes = append(writes, protocol.Write{Key: pair.Key, Changed: kvrow.AllColumns, Value: pair.Row})
		}
	}
	for _, chunk := range move.SplitImport(writes) {
		if err := s.sendMoveStep(ctx, planned,
			protocol.MoveRequest{Step: protocol.MoveImport, Writes: chunk}); err != nil {
			return err
		}
	}
	return nil
}

// advanceMovePosition must precede a step to planned.Target whose predecessor may have come from another node. Two clocks
// can return the same timestamp, and the target acknowledges a step at its last position as a duplicate, without applying
// it. Once this empty step is acknowledged, every later timestamp of this node exceeds that position.
func (s *Service) advanceMovePosition(ctx context.Context, planned topology.Move) error {
	return s.sendMoveStep(ctx, planned, protocol.MoveRequest{Step: protocol.MoveImport})
}

// sendMoveStep repeats a step that the target ignored because the previous one came from a node with a faster clock.
// That response has advanced this clock.
func (s *Service) sendMoveStep(ctx context.Context, planned topology.Move, outgoing protocol.MoveRequest) error {
	ctx, cancel := context.WithTimeout(ctx, stepTimeout)
	defer cancel()
	outgoing.Group, outgoing.Span = planned.Target, planned.Span
	for {
		attempt := outgoing
		attempt.Position = protocol.MovePosition{Move: planned.ID, Time: s.Host.Clock.Now()}
		response, err := s.Host.Router.CallLeader(ctx, &attempt)
		if err != nil {
			return fmt.Errorf("the new group %d has no leader, or its witnesses lag: %w", planned.Target, err)
		}
		if response.Status == protocol.OK {
			return nil
		}
	}
}
