package replica

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/topology"
)

const (
	// moveStepTimeout bounds one step, and maxFreezeDuration all steps during a freeze.
	moveStepTimeout   = 30 * time.Second
	maxFreezeDuration = 500 * time.Millisecond
	// maxGlobalFreezeDuration, plus twice the clock bound, is how long global rounds are refused.
	maxGlobalFreezeDuration = 2 * time.Second
	// A hand-over fails the snapshots that are older than the versions in memory, so it waits up to
	// maxLongReaderDelay for those to end.
	maxLongReaderDelay = 5 * time.Minute

	catchUpInterval = 10 * time.Millisecond
	drainInterval   = time.Millisecond
	// A page of a copy or a purge takes at least these times.
	moveDelayPerRow  = 10 * time.Microsecond
	moveDelayPerByte = 30 * time.Nanosecond
	// maxMoveBatchPages bounds the pages that a copy imports at once.
	maxMoveBatchPages = 8
)

var errMoveLostLease = errors.New("this node no longer leads the source group")

// HandOverSpan makes move.Target the owner of move.Span. It runs on the leader of move.Source, and
// after any failure the current leader calls it again.
//
//  1. Purge what an earlier attempt left in the target.
//  2. Copy the rows through the target's log, and again those that change meanwhile.
//  3. Refuse new global rounds until the pending ones are resolved, which takes a trip across
//     regions; then refuse all rounds until the local ones are. Reads continue throughout.
//  4. Copy the last changes and log the release in the source.
//  5. Log the acquisition in the target.
//
// Until the release is logged only the leader's memory knows of the move, so a failure starts over.
// Afterwards the target has every row and only step 5 remains. The groups never own the span at once.
func (h *Host) HandOverSpan(ctx context.Context, move topology.Move) error {
	source := h.findReplica(move.Source)
	if source == nil {
		return errMoveLostLease
	}
	m := &outgoingMove{Move: move, source: source, changesSince: hlc.MaxTimestamp}
	m.levelStartTimes[freezeNothing] = time.Now()
	isReleased, err := m.begin()
	if err == nil && !isReleased {
		err = m.copyAndRelease(ctx)
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, moveStepTimeout)
	defer cancel()
	_, err = h.Router.CallLeader(ctx, &protocol.MoveRequest{
		Group: move.Target, Step: protocol.MoveAcquire, Span: move.Span, ChangesSince: m.changesSince,
		Position: protocol.MovePosition{Move: move.ID, Time: hlc.MaxTimestamp},
	})
	if err == nil && !isReleased {
		h.Logger.Info("handed over a span", "source", move.Source, "target", move.Target, "copied_rows", m.copiedRowCount,
			"duration", time.Since(m.levelStartTimes[freezeNothing]),
			"global_freeze", time.Since(m.levelStartTimes[freezeGlobalRounds]), "freeze", time.Since(m.levelStartTimes[freezeAllRounds]))
	}
	return err
}

// PurgeSource deletes the rows that HandOverSpan left in move.Source.
func (h *Host) PurgeSource(ctx context.Context, move topology.Move) error {
	source := h.findReplica(move.Source)
	if source == nil {
		return errMoveLostLease
	}
	return (&outgoingMove{Move: move, source: source}).purgeGroup(ctx, move.Source)
}

func (m *outgoingMove) copyAndRelease(ctx context.Context) error {
	for _, phase := range []func(context.Context) error{m.copyRows, m.drainGlobalRounds, m.drainAllRounds} {
		if err := phase(ctx); err != nil {
			m.abandon()
			return err
		}
	}
	responses := make(protocol.ResponseChannel, 1)
	m.proposeRelease(responses)
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case response := <-responses:
		if response.Status != protocol.OK {
			return errMoveLostLease
		}
		return nil
	}
}

// sendStep completes request and waits until its group has applied it.
func (m *outgoingMove) sendStep(ctx context.Context, request protocol.MoveRequest) (response *protocol.Response, err error) {
	request.Span = m.Span
	if request.Position, err = m.takePosition(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, moveStepTimeout)
	defer cancel()
	if response, err = m.source.host.Router.CallLeader(ctx, &request); err == nil && response.Status != protocol.OK {
		err = fmt.Errorf("group %d has applied a later step of a move", request.Group)
	}
	return response, err
}

func (m *outgoingMove) purgeGroup(ctx context.Context, group kv.GroupID) error {
	// Once this empty step is applied, no import of an earlier attempt can land behind the purge.
	_, err := m.sendStep(ctx, protocol.MoveRequest{Group: group, Step: protocol.MoveImport})
	for resume := []byte(nil); err == nil; {
		start := time.Now()
		var response *protocol.Response
		response, err = m.sendStep(ctx, protocol.MoveRequest{Group: group, Step: protocol.MovePurge, Resume: resume})
		if err != nil || response.Pages[0].Boundary == nil {
			return err
		}
		resume, err = response.Pages[0].Boundary, ctxtime.Sleep(ctx, maxMovePageRows*moveDelayPerRow-time.Since(start))
	}
	return err
}

// copyRows reads more pages at once the longer a commit takes, which keeps the rate of a copy from a
// saturated node near its paced one.
func (m *outgoingMove) copyRows(ctx context.Context) error {
	err := m.purgeGroup(ctx, m.Target)
	var resume []byte
	for lastDuration := time.Duration(0); err == nil; {
		start := time.Now()
		var delay time.Duration
		if resume, delay, err = m.copyPages(ctx, resume, lastDuration/2); resume == nil {
			break
		}
		lastDuration = time.Since(start)
		err = errors.Join(err, ctxtime.Sleep(ctx, delay-lastDuration))
	}
	return err
}

// copyPages copies pages until their pacing delay exceeds minDelay. next is nil after the last page.
func (m *outgoingMove) copyPages(ctx context.Context, resume []byte, minDelay time.Duration) (next []byte, delay time.Duration, err error) {
	var writes []protocol.Write
	for range maxMoveBatchPages {
		page, err := m.source.readMovePage(m.Span, resume)
		if err != nil {
			return nil, 0, err
		}
		for _, pair := range page.Pairs {
			writes = append(writes, protocol.Write{Key: pair.Key, Changed: kv.AllColumns, Value: pair.Row})
			delay += moveDelayPerRow + time.Duration(len(pair.Key)+len(pair.Row))*moveDelayPerByte
		}
		if resume = page.Boundary; resume == nil || delay > minDelay {
			break
		}
	}
	if err := m.importWrites(ctx, writes); err != nil {
		return nil, 0, err
	}
	return resume, delay, m.copyChanges(ctx, maxMovePageRows)
}

// copyChanges copies the changed rows, if there are at least minCount.
func (m *outgoingMove) copyChanges(ctx context.Context, minCount int) error {
	for writes := range slices.Chunk(m.takeChanges(minCount), maxMovePageRows) {
		keys := make([][]byte, len(writes))
		for i := range writes {
			keys[i] = writes[i].Key
		}
		_, rows, err := m.source.readNewest(keys)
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

func (m *outgoingMove) importWrites(ctx context.Context, writes []protocol.Write) (err error) {
	for len(writes) > 0 && err == nil {
		count := 0
		for byteCount := 0; count < len(writes) && byteCount < maxImportBytes; count++ {
			byteCount += len(writes[count].Key) + len(writes[count].Value)
		}
		_, err = m.sendStep(ctx, protocol.MoveRequest{Group: m.Target, Step: protocol.MoveImport, Writes: writes[:count]})
		writes, m.copiedRowCount = writes[count:], m.copiedRowCount+count
	}
	return err
}

// catchUpUntil copies changes until isDone, and once more after that.
func (m *outgoingMove) catchUpUntil(ctx context.Context, interval time.Duration, isDone func() bool) error {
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

func (m *outgoingMove) drainGlobalRounds(ctx context.Context) error {
	host, deadline := m.source.host, time.Now().Add(maxLongReaderDelay)
	err := m.catchUpUntil(ctx, catchUpInterval, func() bool {
		_, err := m.takePosition()
		return err != nil || !host.hasLongReader() || time.Now().After(deadline)
	})
	if err != nil {
		return err
	}
	return m.freezeAndDrain(ctx, freezeGlobalRounds, maxGlobalFreezeDuration+2*host.Clock.MaxOffset(), catchUpInterval)
}

func (m *outgoingMove) drainAllRounds(ctx context.Context) error {
	return m.freezeAndDrain(ctx, freezeAllRounds, maxFreezeDuration, drainInterval)
}

func (m *outgoingMove) freezeAndDrain(ctx context.Context, level freezeLevel, timeout, interval time.Duration) error {
	m.levelStartTimes[level] = time.Now()
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("the span still had pending writes after %v", timeout))
	defer cancel()
	return m.catchUpUntil(ctx, interval, func() bool { return m.freezeAndCheckDrained(level) })
}

func (h *Host) hasLongReader() bool {
	_, pinsByNode := h.getGlobal().getReportedState()
	for _, pins := range pinsByNode {
		if len(pins.timestamps) > 0 && h.Clock.Now().Sub(pins.timestamps[0]) > protocol.FlushDelay {
			return true
		}
	}
	return false
}
