package logical

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/invariant"
	"regionsql/internal/base/pgerror"
)

const (
	// keepaliveInterval paces the messages that report progress without changes.
	keepaliveInterval = 200 * time.Millisecond
	// confirmInterval paces the commits of the client's position, each of which also verifies the hold.
	confirmInterval = time.Second
	flushBytes      = 64 << 10
	// statusUpdateBytes is the length of a standby status update.
	statusUpdateBytes = 34
)

// Connection is the client of START_REPLICATION.
type Connection interface {
	// StartCopyBoth returns the function that reads the client's next message, or io.EOF after the last. Another
	// goroutine may call that, and Terminate interrupts it.
	StartCopyBoth() (readMessage func() ([]byte, error), err error)
	WriteCopyData(data []byte)
	Flush() error
	// Terminate ends the connection with cause, and cancels the context of Send. Any goroutine may call it.
	Terminate(cause error)
	// GetPendingTermination returns the reason for which the node wants the connection to end, or nil.
	GetPendingTermination() error
}

// sender is one START_REPLICATION.
type sender struct {
	hold       *Hold
	connection Connection
	timeout    time.Duration
	decoder    *Decoder

	message        []byte
	unflushedBytes int
	// sendTime is the time of the last flush.
	sendTime time.Time
	// sent bounds the positions that the client can have reached.
	sent atomic.Uint64
	// isKeepaliveDue and isReplyDue are set by the other goroutines.
	isKeepaliveDue, isReplyDue atomic.Bool
	keepaliveTime              time.Time
	keepalivePosition          LSN
}

var errClientDone = errors.New("logical: the client has ended the stream")

// Send streams the slot until the client ends that. A failure after the start terminates the connection. So does a
// client that sends nothing for timeout, unless that is zero.
func (h *Hold) Send(ctx context.Context, connection Connection, config DecoderConfig, timeout time.Duration) (err error) {
	s := &sender{hold: h, connection: connection, timeout: timeout, sendTime: time.Now()}
	config.Output, config.KeepAlive = s.writeData, s.flushMessages
	if s.decoder, err = h.NewDecoder(ctx, config); err != nil {
		return err
	}
	defer s.decoder.Close()
	s.sent.Store(uint64(GetEndLSN(s.decoder.GetPosition())))
	readMessage, err := connection.StartCopyBoth()
	if err != nil {
		return err
	}
	h.updateStatus(func(status *HoldStatus) { status.IsStreaming, status.ReplyTime = true, time.Now() })
	defer h.updateStatus(func(status *HoldStatus) { status.IsStreaming = false })
	ctx, cancel := context.WithCancelCause(ctx)
	var goroutines sync.WaitGroup
	run := func(work func() error) {
		err := invariant.RunRecovering(h.node.Feeds.Logger, "the sender of a slot", work)
		if cancel(err); context.Cause(ctx) != errClientDone {
			connection.Terminate(context.Cause(ctx))
		}
	}
	goroutines.Go(func() { run(func() error { return s.receiveMessages(readMessage) }) })
	goroutines.Go(func() { run(func() error { return s.confirmPeriodically(ctx) }) })
	run(func() error { return s.sendChanges(ctx) })
	goroutines.Wait()
	finalCtx, cancelFinal := context.WithTimeout(context.WithoutCancel(ctx), releaseTimeout)
	defer cancelFinal()
	_ = s.confirmFlushed(finalCtx) // Otherwise the next consumer gets the last second again.
	if err := context.Cause(ctx); err != errClientDone {
		return err
	}
	return nil
}

func (s *sender) sendChanges(ctx context.Context) error {
	for s.isKeepaliveDue.Store(true); ctx.Err() == nil; {
		var err error
		if !s.decoder.NeedsBatch() {
			err = s.decoder.DecodeNext(ctx)
		} else if err = s.finishBatch(); err == nil {
			waitCtx, cancel := context.WithTimeout(ctx, keepaliveInterval)
			if err = s.decoder.DecodeNext(waitCtx); errors.Is(err, context.DeadlineExceeded) {
				err = nil
			}
			cancel()
		}
		if err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

func (s *sender) finishBatch() error {
	position := GetEndLSN(s.decoder.GetPosition())
	s.sent.Store(max(s.sent.Load(), uint64(position)))
	s.hold.updateStatus(func(status *HoldStatus) { status.Sent = position })
	if position > s.keepalivePosition && time.Since(s.keepaliveTime) >= keepaliveInterval {
		s.isKeepaliveDue.Store(true)
	}
	return s.flushMessages()
}

func (s *sender) writeData(position LSN, _ uint32, data []byte) error {
	if uint64(position) > s.sent.Load() {
		s.sent.Store(uint64(position))
	}
	s.message = binary.BigEndian.AppendUint64(append(s.message[:0], 'w'), uint64(position))
	s.message = binary.BigEndian.AppendUint64(s.message, uint64(position))
	s.message = append(binary.BigEndian.AppendUint64(s.message, encodeTime(s.sendTime)), data...)
	s.connection.WriteCopyData(s.message)
	if s.unflushedBytes += len(s.message); s.unflushedBytes < flushBytes {
		return nil
	}
	return s.flushMessages()
}

func (s *sender) flushMessages() error {
	s.sendTime, s.unflushedBytes = time.Now(), 0
	if needsReply := s.isReplyDue.Swap(false); s.isKeepaliveDue.Swap(false) || needsReply {
		s.keepalivePosition, s.keepaliveTime = GetEndLSN(s.decoder.GetPosition()), s.sendTime
		s.sent.Store(max(s.sent.Load(), uint64(s.keepalivePosition)))
		message := binary.BigEndian.AppendUint64([]byte{'k'}, uint64(s.keepalivePosition))
		if message = append(binary.BigEndian.AppendUint64(message, encodeTime(s.sendTime)), 0); needsReply {
			message[len(message)-1] = 1
		}
		s.connection.WriteCopyData(message)
	}
	return s.connection.Flush()
}

func (s *sender) receiveMessages(readMessage func() ([]byte, error)) error {
	for {
		message, err := readMessage()
		switch {
		case err == io.EOF:
			return errClientDone
		case err != nil:
			return err
		case len(message) > 0 && message[0] == 'h': // Hot standby feedback concerns physical replication.
			continue
		case len(message) < statusUpdateBytes || message[0] != 'r':
			return pgerror.New(pgerrcode.ProtocolViolation, "invalid standby message of %d bytes", len(message))
		}
		getPosition := func(index int) LSN { return LSN(min(binary.BigEndian.Uint64(message[1+8*index:]), s.sent.Load())) }
		s.hold.updateStatus(func(status *HoldStatus) {
			status.Written, status.Flushed, status.Applied = getPosition(0), max(status.Flushed, getPosition(1)), getPosition(2)
			status.ReplyTime = time.Now()
		})
		if message[statusUpdateBytes-1] != 0 {
			s.isKeepaliveDue.Store(true)
		}
	}
}

func (s *sender) getStatus() HoldStatus { return s.hold.updateStatus(func(*HoldStatus) {}) }

func (s *sender) confirmFlushed(ctx context.Context) error {
	return s.hold.Confirm(ctx, s.getStatus().Flushed.GetResolved())
}

func (s *sender) confirmPeriodically(ctx context.Context) error {
	for ctxtime.Sleep(ctx, confirmInterval) == nil {
		if err := s.connection.GetPendingTermination(); err != nil {
			return err
		}
		if silence := time.Since(s.getStatus().ReplyTime); s.timeout > 0 && silence > s.timeout {
			return pgerror.New(pgerrcode.ConnectionFailure, "terminating the replication connection: no reply within wal_sender_timeout")
		} else if s.timeout > 0 && silence > s.timeout/2 {
			s.isReplyDue.Store(true)
		}
		// The stream outlasts an unavailable global group.
		err := s.confirmFlushed(ctx)
		if code := pgerror.GetCode(err); code == pgerrcode.UndefinedObject || pgerrcode.IsObjectNotInPrerequisiteState(code) {
			return err
		}
	}
	return context.Cause(ctx)
}
