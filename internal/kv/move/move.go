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

	"regionsql/internal/base/background"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/regional"
	"regionsql/internal/kv/router"
	"regionsql/internal/topology"
)

const (
	// moveStepTimeout bounds one step, and maxFreezeDuration all steps during a freeze.
	moveStepTimeout   = 30 * time.Second
	maxFreezeDuration = 500 * time.Millisecond
	// maxGlobalFreezeDuration, plus twice the clock bound, is how long global prepares are refused.
	maxGlobalFreezeDuration = 2 * time.Second
	// A hand-over fails the snapshots that are older than the versions in memory, so it waits up to
	// maxLongReaderDelay for those to end.
	maxLongReaderDelay = 5 * time.Minute

	catchUpInterval       = 10 * time.Millisecond
	frozenCatchUpInterval = time.Millisecond
	// A page of a copy or a purge takes these times from the CPU bucket.
	moveCostPerRow  = 10 * time.Microsecond
	moveCostPerByte = 30 * time.Nanosecond
	// maxMoveBatchPages bounds the pages that a copy imports at once.
	maxMoveBatchPages = 8
)

// GetHandOverDuration returns how long a hand-over can take after its wait for long readers, if no leader fails.
// It allows a second for the replication of the pins, the release and the acquisition.
func GetHandOverDuration(maxOffset time.Duration) time.Duration {
	return maxGlobalFreezeDuration + 2*maxOffset + maxFreezeDuration + time.Second
}

// SourceLeader is this node's replica of the source. regional.OutgoingMove documents its steps.
type SourceLeader interface {
	Reader
	Begin() (changesSince hlc.Timestamp, isReleased bool, err error)
	Abandon()
	GetPosition() (protocol.MovePosition, error)
	TakeChanges(minCount int) []protocol.Write
	Freeze(level regional.FreezeLevel) (hasPending bool)
	HasGlobalPrepareOlderThan(age time.Duration) bool
	ProposeRelease(responder protocol.Responder)
	// HasLongReader reports whether a snapshot in the cluster is older than the versions in memory.
	HasLongReader() bool
}

// Mover makes one try of a move.
type Mover struct {
	topology.Move
	Leader SourceLeader
	Router *router.Router
	Logger *slog.Logger
	CPU    *background.CPUBucket
	// MaxOffset bounds the difference between any two clocks.
	MaxOffset time.Duration
	// MustPause reports whether a copy or a purge must wait before its next step in a group.
	MustPause func(kv.GroupID) bool

	copiedRowCount  int
	levelStartTimes [regional.FreezeAllPrepares + 1]time.Time
}

// HandOver makes m.Target the owner of m.Span. It runs on the leader of m.Source, and
// after any failure the current leader calls it again.
//
//  1. Purge what an earlier try left in the target.
//  2. Copy the rows through the target's log, and again those that change meanwhile.
//  3. Refuse new global prepares until the pending ones are resolved, which takes a trip across
//     regions; then refuse all prepares until the local ones are. Reads continue throughout.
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
func (m *Mover) sendStep(ctx context.Context, request protocol.MoveRequest) (*protocol.Response, error) {
	position, err := m.Leader.GetPosition()
	if err != nil {
		return nil, err
	}
	request.Span = m.Span
	request.Position = position
	ctx, cancel := context.WithTimeout(ctx, moveStepTimeout)
	defer cancel()
	response, err := m.Router.CallLeader(ctx, &request)
	if err == nil && response.Status != protocol.OK {
		err = fmt.Errorf("group %d has applied a later step of a move", request.Group)
	}
	return response, err
}

// PurgeGroup deletes the rows of m.Span in group, which does not own them.
func (m *Mover) PurgeGroup(ctx context.Context, group kv.GroupID) error {
	// Once this empty step is applied, no import of an earlier try can land behind the purge.
	_, err := m.sendStep(ctx, protocol.MoveRequest{Group: group, Step: protocol.MoveImport})
	for resume := []byte(nil); err == nil; {
		var response *protocol.Response
		response, err = m.sendStep(ctx, protocol.MoveRequest{Group: group, Step: protocol.MovePurge, Resume: resume})
		if err != nil || response.Pages[0].Boundary == nil {
			return err
		}
		resume = response.Pages[0].Boundary
		err = m.pauseBetweenPages(ctx, group, maxMovePageRows*moveCostPerRow)
	}
	return err
}

var errExportLags = errors.New("the logs of the region reach other regions too slowly")

// pauseBetweenPages follows a step in group that has taken cost from the CPU bucket.
func (m *Mover) pauseBetweenPages(ctx context.Context, group kv.GroupID, cost time.Duration) error {
	err := m.CPU.Wait(ctx, cost)
	// The timeout bounds the changes that the source remembers meanwhile.
	ctx, cancel := context.WithTimeoutCause(ctx, moveStepTimeout, errExportLags)
	defer cancel()
	for err == nil && m.MustPause(group) {
		err = ctxtime.Sleep(ctx, catchUpInterval)
	}
	return err
}

// copyRows reads more pages at once the longer a commit takes, which keeps the rate of a copy from a
// saturated node near its paced one.
func (m *Mover) copyRows(ctx context.Context) error {
	err := m.PurgeGroup(ctx, m.Target)
	var resume []byte
	for lastDuration := time.Duration(0); err == nil; {
		start := time.Now()
		var cost time.Duration
		resume, cost, err = m.copyPages(ctx, resume, lastDuration/2)
		if resume == nil {
			break
		}
		lastDuration = time.Since(start)
		err = errors.Join(err, m.pauseBetweenPages(ctx, m.Target, cost-lastDuration))
	}
	return err
}

// copyPages copies pages until their cost exceeds minCost. next is nil after the last page.
func (m *Mover) copyPages(ctx context.Context, resume []byte, minCost time.Duration) (
	next []byte, cost time.Duration, err error,
) {
	var writes []protocol.Write
	for range maxMoveBatchPages {
		page, err := ReadPage(m.Leader, m.Span, resume)
		if err != nil {
			return nil, 0, err
		}
		for _, pair := range page.Pairs {
			writes = append(writes, protocol.Write{Key: pair.Key, Changed: kv.AllColumns, Value: pair.Row})
			cost += moveCostPerRow + time.Duration(len(pair.Key)+len(pair.Row))*moveCostPerByte
		}
		resume = page.Boundary
		if resume == nil || cost > minCost {
			break
		}
	}
	if err := m.importWrites(ctx, writes); err != nil {
		return nil, 0, err
	}
	return resume, cost, m.copyChanges(ctx, maxMovePageRows)
}

// copyChanges copies the changed rows, if there are at least minCount.
func (m *Mover) copyChanges(ctx context.Context, minCount int) error {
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
		_, err := m.sendStep(ctx, protocol.MoveRequest{Group: m.Target, Step: protocol.MoveImport, Writes: chunk})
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
		if err := m.copyChanges(ctx, 1); err != nil || wasDone {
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
		return err != nil || elapsed > maxLongReaderDelay ||
			!m.Leader.HasGlobalPrepareOlderThan(min(elapsed, maxGlobalFreezeDuration)) && !m.Leader.HasLongReader()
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
