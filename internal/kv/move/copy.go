package move

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// A copy sends its rows as inline runs, which the target's replicas later ingest as files. They pass through its log,
// so they are exported like any write (X1). The runs of a batch share one position, and travel concurrently.
const (
	runBytes        = 120 << 10
	maxRunsInFlight = 32
	runsPerBatch    = 128
	// minRunRows keeps a few rows from becoming a run, which counts as a change of all keys between them.
	minRunRows = 256
	// On a node that serves clients, a page takes these times from the CPU bucket. They include the target's rewrite and compactions.
	copyCostPerRow  = 3 * time.Microsecond
	copyCostPerByte = 4 * time.Nanosecond
)

// copySpans copies the rows of spans, each of which lies in one index and has no rows in the target.
func (m *Mover) copySpans(ctx context.Context, spans []kvkey.Span) (err error) {
	for _, rest := range spans {
		for !rest.IsEmpty() && err == nil {
			if rest, err = m.copyBatch(ctx, rest); err == nil {
				err = m.copyChangedRows(ctx, maxMovePageRows)
			}
		}
	}
	return err
}

// copyBatch copies the first rows of span, and returns once the target has applied them all.
func (m *Mover) copyBatch(ctx context.Context, span kvkey.Span) (rest kvkey.Span, err error) {
	position, err := m.Leader.GetPosition()
	if err != nil {
		return span, err
	}
	steps, ctx := errgroup.WithContext(ctx)
	steps.SetLimit(maxRunsInFlight + 1)
	steps.Go(func() (err error) {
		for count := 0; count < runsPerBatch && !span.IsEmpty() && err == nil; count++ {
			request := protocol.MoveRequest{Group: m.Target, Step: protocol.MoveIngest, Position: position}
			if request.Writes, span, err = m.readRun(ctx, span); err == nil && len(request.Writes) > 0 {
				steps.Go(func() error { return m.sendPositionedStep(ctx, request) })
			}
		}
		return err
	})
	err = steps.Wait()
	return span, err
}

// readRun returns the first rows of span.
func (m *Mover) readRun(ctx context.Context, span kvkey.Span) (writes []protocol.Write, rest kvkey.Span, err error) {
	var builder protocol.RunBuilder
	for !span.IsEmpty() && builder.ByteCount < runBytes {
		page, _, err := m.Leader.ReadNewest(nil, protocol.Cursor{Span: span, Limit: maxMovePageRows})
		if err != nil {
			return nil, span, err
		}
		isSmall := page.Boundary == nil && builder.ByteCount == 0 && len(page.Pairs) < minRunRows
		var cost time.Duration
		for _, pair := range page.Pairs {
			if write := (protocol.Write{Key: pair.Key, Changed: kvrow.AllColumns, Value: pair.Row}); isSmall {
				writes = append(writes, write)
			} else {
				builder.Add(&write)
			}
			cost += copyCostPerRow + time.Duration(len(pair.Key)+len(pair.Row))*copyCostPerByte
		}
		if span.Start = page.Boundary; page.Boundary == nil {
			span.Start = span.End
		}
		m.copiedRowCount += len(page.Pairs)
		if err := m.pauseBetweenPages(ctx, cost); err != nil {
			return nil, span, err
		}
	}
	if builder.ByteCount > 0 {
		writes, m.lastRunTime = append(writes, builder.FinishInline(protocol.Run{Group: m.Target, Txn: m.NewTxnID()})), time.Now()
	}
	return writes, span, nil
}

// copyChangedSpans replaces the target's rows in the spans of the runs that the source has committed.
func (m *Mover) copyChangedSpans(ctx context.Context) error {
	spans := m.Leader.TakeChangedSpans()
	if len(spans) == 0 {
		return nil
	}
	request := protocol.MoveRequest{Group: m.Target, Step: protocol.MoveImport}
	for _, span := range spans {
		request.Writes = append(request.Writes, protocol.NewClear(span))
	}
	if err := m.sendStep(ctx, request); err != nil {
		return err
	}
	return m.copySpans(ctx, spans)
}
