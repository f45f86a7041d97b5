package recovery

import (
	"context"
	"errors"
	"slices"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/host"
	"regionsql/internal/kv/move"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/topology"
)

const (
	// transferDuration is the time after which a step of a transfer starts no further batch.
	transferDuration = 5 * time.Second
	// transferBatchBytes is the size from which pages are sent. Each batch takes a round trip between regions.
	transferBatchBytes = 768 << 10
)

// transfer copies the rows of Move.Span from a fenced replica to Move.Target.
type transfer struct {
	Move  topology.Move
	Point recoveryPoint
	// OmittedPrefixes holds the prefixes of the indexes that come from a newer source.
	OmittedPrefixes map[string]bool
	// Resume is the argument of move.ReadPage.
	Resume []byte
}

// fillReplacements gives the target of each of moves its rows, and then makes it their owner.
func (s *Service) fillReplacements(
	ctx context.Context, plan *RegionPlan, moves map[kv.GroupID]topology.Move, point recoveryPoint,
	loadRows RowLoader,
) error {
	importer := &Importer{s, plan, moves, point, map[string]hlc.Timestamp{}}
	if err := loadRows(ctx, importer); err != nil {
		return err
	}
	return importer.runForEachPart(ctx, func(ctx context.Context, part Part, planned topology.Move) error {
		first := transfer{Move: planned, Point: point, OmittedPrefixes: importer.findReplacedIndexes(part)}
		if err := s.transferSpan(ctx, plan.nodes.findNode(part.Node), first); err != nil {
			return err
		}
		return s.acquireSpan(ctx, planned)
	})
}

// acquireSpan makes planned.Target the owner of planned.Span.
func (s *Service) acquireSpan(ctx context.Context, planned topology.Move) error {
	if err := s.advanceMovePosition(ctx, planned); err != nil {
		return err
	}
	// The target has no history, so a transaction that read the fenced group fails its validation.
	return s.sendMoveStep(ctx, planned, protocol.MoveRequest{Step: protocol.MoveAcquire, ChangesSince: hlc.MaxTimestamp})
}

// waitForReadReplicas lets the targets of moves survive a second loss of the region before the old copies are deleted.
// The voters have the rows, so a read replica that fails or takes much longer than fillDuration blocks no recovery.
func (s *Service) waitForReadReplicas(
	ctx context.Context, nodes survey, moves map[kv.GroupID]topology.Move, fillDuration time.Duration,
) error {
	view, filledAt := s.Registry.Get(), s.Host.Clock.Now()
	hasRows := func(node *nodeState) bool {
		for _, planned := range moves {
			isListed := slices.Contains(view.Groups[planned.Target].ReadReplicas, node.ID)
			if isListed && !node.DropsReadReplicas && node.Replicas[planned.Target].Closed < filledAt {
				return false
			}
		}
		return true
	}
	for deadline := time.Now().Add(stepTimeout + 2*fillDuration); ; {
		err := s.refreshUntil(ctx, slices.DeleteFunc(slices.Clone(nodes), hasRows), hasRows)
		isFinal := err == nil || errors.Is(err, errRestarted) || !time.Now().Before(deadline)
		if isFinal || ctxtime.Sleep(ctx, surveyInterval) != nil {
			return err
		}
	}
}

// transferSpan does nothing if source is nil.
func (s *Service) transferSpan(ctx context.Context, source *nodeState, next transfer) error {
	for source != nil {
		result, err := s.callNode(ctx, source, request{Step: stepTransferRows, Group: next.Move.Source, Transfer: next})
		if err != nil || result.Resume == nil {
			return err
		}
		next.Resume = result.Resume
	}
	return nil
}

// transferPages runs on the source. It returns the next Resume, or nil once the span is complete.
func (s *Service) transferPages(ctx context.Context, fenced *host.FencedReplica, current transfer) ([]byte, error) {
	if err := s.advanceMovePosition(ctx, current.Move); err != nil {
		return nil, err
	}
	fenced.Timestamp = current.Point.Timestamp
	resume := current.Resume
	isOmitted := func(pair kv.Pair) bool { return current.OmittedPrefixes[string(pair.Key[:kv.IndexPrefixLength])] }
	for deadline := time.Now().Add(transferDuration); time.Now().Before(deadline); {
		batch, err := readBatch(fenced, current.Move.Span, resume)
		if err == nil {
			err = s.importRows(ctx, current.Move, slices.DeleteFunc(batch.Pairs, isOmitted))
		}
		if err != nil {
			return nil, err
		}
		resume = batch.Boundary
		if resume == nil {
			replayed, err := fenced.ReplayAttempts(current.Point.Replayed)
			if err != nil {
				return nil, err
			}
			return nil, s.importRows(ctx, current.Move, slices.DeleteFunc(replayed, isOmitted))
		}
	}
	return resume, nil
}

// readBatch joins results of move.ReadPage.
func readBatch(reader move.Reader, span kv.Span, resume []byte) (protocol.Page, error) {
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
		routingKey = kv.AppendRoutingKey(routingKey[:0], pair.Key)
		if planned.Span.Contains(routingKey) && lastIndexes[string(pair.Key)] == i {
			writes = append(writes, protocol.Write{Key: pair.Key, Changed: kv.AllColumns, Value: pair.Row})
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
		if err != nil || response.Status == protocol.OK {
			return err
		}
	}
}
