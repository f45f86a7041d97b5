// Package move drives the move of a span from one regional group to another. The steps that it sends are
// applied by package regional.
package move

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/regional"
	"regionsql/internal/kv/router"
	"regionsql/internal/kvkey"
	"regionsql/internal/topology"
)

const (
	// moveStepTimeout bounds one step, and maxFreezeDuration all steps during a freeze.
	moveStepTimeout   = 30 * time.Second
	maxFreezeDuration = 500 * time.Millisecond
	// maxGlobalFreezeDuration, plus twice the clock bound, is how long global prepares are refused.
	maxGlobalFreezeDuration = 2 * time.Second
	// maxTransactionWait bounds the wait for the bulk transactions and reservations that a hand-over would fail.
	maxTransactionWait = 5 * time.Minute
	// maxBulkDelay is how long new bulk transactions wait for the earlier ones.
	maxBulkDelay = 10 * time.Second
	// minRunAge lets those transactions end that read the span of a run before it was copied. They would conflict with it.
	minRunAge = 500 * time.Millisecond

	catchUpInterval       = 10 * time.Millisecond
	frozenCatchUpInterval = time.Millisecond
)

// SourceLeader is this node's replica of the source. regional.OutgoingMove documents its steps.
type SourceLeader interface {
	Reader
	Begin() (changesSince hlc.Timestamp, isReleased bool, err error)
	Abandon()
	GetPosition() (protocol.MovePosition, error)
	TakeChanges(minCount int) []protocol.Write
	TakeChangedSpans() []kvkey.Span
	DrainBulk(maxWait time.Duration) (isDrained bool)
	Freeze(level regional.FreezeLevel) (hasPending bool)
	HasGlobalPrepareOlderThan(age time.Duration) bool
	ProposeRelease(responder protocol.Responder)
}

// Mover makes one try of a move.
type Mover struct {
	topology.Move
	Leader SourceLeader
	Router *router.Router
	Logger *slog.Logger
	// Pace waits for the CPU time of a page.
	Pace func(ctx context.Context, cost time.Duration) error
	// NewTxnID names the chunks of a run.
	NewTxnID func() protocol.TxnID
	// MaxOffset bounds the difference between any two clocks.
	MaxOffset time.Duration
	// MustPause reports whether a copy must wait before its next step in a group.
	MustPause func(clusterid.GroupID) bool

	copiedRowCount  int
	lastRunTime     time.Time
	levelStartTimes [regional.FreezeAllPrepares + 1]time.Time
}

// HandOver makes m.Target the owner of m.Span. It runs on the leader of m.Source, and
// after any failure the current leader calls it again.
//
//  1. Purge what an earlier try left in the target.
//  2. Copy the rows through the target's log, and again those that change meanwhile.
//  3. Refuse new bulk transactions until the open ones have ended; then new global prepares until the pending
//     ones are resolved, which takes a trip across regions; then all prepares. Reads continue throughout.
//  4. Copy the last changes and log the release in the source.
//  5. Log the acquisition in the target.
//
// Until the release is logged only the leader's memory knows of the move, so a failure starts over.
// Afterwards the target has every row and only step 5 remains. The groups never own the span at once.
func (m *Mover) HandOver(ctx context.Context) error {
	m.levelStartTimes[regional.FreezeNothing] = time.Now()
	changesSince, wasReleased, err := m.Leader.Begin()
	if err == nil && !wasReleased {
		err = m.copyAndRelease(ctx)
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, moveStepTimeout)
	defer cancel()
	_, err = m.Router.CallLeader(ctx, &protocol.MoveRequest{
		Group: m.Target, Step: protocol.MoveAcquire, Span: m.Span, ChangesSince: changesSince,
		Position: protocol.MovePosition{Move: m.ID, Time: hlc.MaxTimestamp},
	})
	if err == nil && !wasReleased {
		m.Logger.Info("handed over a span", "source", m.Source, "target", m.Target, "copied_rows", m.copiedRowCount,
			"duration", time.Since(m.levelStartTimes[regional.FreezeNothing]),
			"global_freeze", time.Since(m.levelStartTimes[regional.FreezeGlobalPrepares]),
			"freeze", time.Since(m.levelStartTimes[regional.FreezeAllPrepares]))
	}
	return err
}

func (m *Mover) copyAndRelease(ctx context.Context) error {
	for _, phase := range []func(context.Context) error{m.copyRows, m.waitForGlobalPrepares, m.waitForAllPrepares} {
		if err := phase(ctx); err != nil {
			m.Leader.Abandon()
			return err
		}
	}
	responses := make(protocol.ResponseChannel, 1)
	m.Leader.ProposeRelease(responses)
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case response := <-responses:
		if response.Status != protocol.OK {
			return regional.ErrLostLease
		}
		return nil
	}
}

// sendStep completes request and waits until its group has applied it.
func (m *Mover) sendStep(ctx context.Context, request protocol.MoveRequest) (err error) {
	if request.Position, err = m.Leader.GetPosition(); err != nil {
		return err
	}
	return m.sendPositionedStep(ctx, request)
}

func (m *Mover) sendPositionedStep(ctx context.Context, request protocol.MoveRequest) error {
	request.Span = m.Span
	ctx, cancel := context.WithTimeout(ctx, moveStepTimeout)
	defer cancel()
	response, err := m.Router.CallLeader(ctx, &request)
	if err == nil && response.Status != protocol.OK {
		err = fmt.Errorf("group %d has applied a later step of a move", request.Group)
	}
	return err
}

// PurgeGroup deletes the rows of m.Span in group, which does not own them.
func (m *Mover) PurgeGroup(ctx context.Context, group clusterid.GroupID) error {
	// Once this empty step is applied, no import of an earlier try can land behind the purge.
	if err := m.sendStep(ctx, protocol.MoveRequest{Group: group, Step: protocol.MoveImport}); err != nil {
		return err
	}
	return m.sendStep(ctx, protocol.MoveRequest{Group: group, Step: protocol.MovePurge})
}

var errExportLags = errors.New("the logs of the region reach other regions too slowly")

// pauseBetweenPages follows the read of a page that has cost that much CPU time.
func (m *Mover) pauseBetweenPages(ctx context.Context, cost time.Duration) error {
	err := m.Pace(ctx, cost)
	// The timeout bounds the changes that the source remembers meanwhile.
	ctx, cancel := context.WithTimeoutCause(ctx, moveStepTimeout, errExportLags)
	defer cancel()
	for err == nil && m.MustPause(m.Target) {
		err = ctxtime.Sleep(ctx, catchUpInterval)
	}
	return err
}

func (m *Mover) copyRows(ctx context.Context) error {
	if err := m.PurgeGroup(ctx, m.Target); err != nil {
		return err
	}
	spans, err := ListIndexSpans(m.Leader, m.Span)
	if err != nil {
		return err
	}
	return m.copySpans(ctx, spans)
}

// copyChangedRows does nothing unless there are at least minCount.
func (m *Mover) copyChangedRows(ctx context.Context, minCount int) error {
	for writes := range slices.Chunk(m.Leader.TakeChanges(minCount), maxMovePageRows) {
		keys := make([][]byte, len(writes))
		for i := range writes {
			keys[i] = writes[i].Key
		}
		_, rows, err := m.Leader.ReadNewest(keys)
		if err != nil {
			return err
		}
		for i := range writes {
			writes[i].Value = rows[i]
		}
		if err := m.importWrites(ctx, writes); err != nil {
			return err
		}
	}
	return nil
}

// maxImportBytes bounds a log command, which may exceed it by one row.
const maxImportBytes = 1 << 20

// SplitImport divides writes among steps of protocol.MoveImport.
func SplitImport(writes []protocol.Write) (chunks [][]protocol.Write) {
	for len(writes) > 0 {
		count := 0
		for byteCount := 0; count < len(writes) && byteCount < maxImportBytes; count++ {
			byteCount += len(writes[count].Key) + len(writes[count].Value)
		}
		chunks, writes = append(chunks, writes[:count]), writes[count:]
	}
	return chunks
}

func (m *Mover) importWrites(ctx context.Context, writes []protocol.Write) error {
	for _, chunk := range SplitImport(writes) {
		err := m.sendStep(ctx, protocol.MoveRequest{Group: m.Target, Step: protocol.MoveImport, Writes: chunk})
		if err != nil {
			return err
		}
		m.copiedRowCount += len(chunk)
	}
	return nil
}

// catchUpUntil copies changes until isDone, and once more after that.
func (m *Mover) catchUpUntil(ctx context.Context, interval time.Duration, isDone func() bool) error {
	for {
		wasDone := isDone()
		if err := m.copyChangedSpans(ctx); err != nil {
			return err
		}
		if err := m.copyChangedRows(ctx, 1); err != nil || wasDone {
			return err
		}
		if err := ctxtime.Sleep(ctx, interval); err != nil {
			return err
		}
	}
}

func (m *Mover) waitForGlobalPrepares(ctx context.Context) error {
	startedAt := time.Now()
	err := m.catchUpUntil(ctx, catchUpInterval, func() bool {
		_, err := m.Leader.GetPosition()
		elapsed := time.Since(startedAt)
		// A reservation stays prepared while its transaction is open. A freeze would refuse other writers meanwhile,
		// so it starts only once the earlier prepares have ended, and none has lasted as long as a freeze may.
		return err != nil || elapsed > maxTransactionWait || m.Leader.DrainBulk(maxBulkDelay) &&
			time.Since(m.lastRunTime) > minRunAge && !m.Leader.HasGlobalPrepareOlderThan(min(elapsed, maxGlobalFreezeDuration))
	})
	if err != nil {
		return err
	}
	timeout := maxGlobalFreezeDuration + 2*m.MaxOffset
	return m.freezeAndWait(ctx, regional.FreezeGlobalPrepares, timeout, catchUpInterval)
}

func (m *Mover) waitForAllPrepares(ctx context.Context) error {
	return m.freezeAndWait(ctx, regional.FreezeAllPrepares, maxFreezeDuration, frozenCatchUpInterval)
}

func (m *Mover) freezeAndWait(ctx context.Context, level regional.FreezeLevel, timeout, interval time.Duration) error {
	m.levelStartTimes[level] = time.Now()
	cause := fmt.Errorf("the span still had pending writes after %v", timeout)
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, cause)
	defer cancel()
	return m.catchUpUntil(ctx, interval, func() bool { return !m.Leader.Freeze(level) })
}
