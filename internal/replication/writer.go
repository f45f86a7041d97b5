package replication

import (
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/eventloop"
	"regionsql/internal/storage/wal"
)

// logWriter commits the records of all groups together: those that arrive during one sync share the
// next frame. Its fields are guarded by Manager.mu.
type logWriter struct {
	log  *wal.Log
	wake *eventloop.Signal
	// pending holds the records of frame pendingSequence.
	pending         []byte
	pendingSequence uint64
	durableSequence uint64
	isWriting       bool
	// postponedSize is the part of pending that no commit waits for. It starts no write before the next tick.
	postponedSize     int
	lastWriteDuration time.Duration
	stallsAt          time.Duration // zero unless a frame is being written
	deferred          []deferredMessage
	// hasOnlyCopy is set if pending has entries of an only voter, whose loss no peer would detect (S12).
	hasOnlyCopy bool
	// waiters are closed once the pending frame is durable.
	waiters []chan struct{}
	scratch entriesRecord
}

// deferredMessage is a Raft message that may be delivered once frame sequence is durable.
type deferredMessage struct {
	sequence uint64
	sender   *member
	message  raftpb.Message
}

// addRecord returns the sequence of the frame that will hold r.
func (w *logWriter) addRecord(r record) uint64 {
	w.pending = codec.Append(append(w.pending, r.getKind()), r)
	return w.pendingSequence
}

func (w *logWriter) isBacklogged() bool { return len(w.pending) > maxUnsyncedSize }

func (w *logWriter) hasWork() bool { return len(w.pending) > w.postponedSize || len(w.waiters) > 0 }

func (w *logWriter) startWrite() {
	if !w.isWriting && w.hasWork() {
		w.isWriting = true
		w.wake.Notify()
	}
}

func (m *Manager) writeEntries(log *raftLog, entries []raftpb.Entry) {
	r := &m.writer.scratch
	*r = entriesRecord{group: log.group, hardState: log.hardState, entries: entries}
	if len(entries) > 0 {
		r.previousIndex = entries[0].Index - 1
	}
	log.requiredSequence, log.savedCommitIndex = m.writer.addRecord(r), log.hardState.Commit
	r.entries = nil
	m.writer.hasOnlyCopy = m.writer.hasOnlyCopy || log.isOnlyVoter()
}

// postponeEntries is writeEntries for entries that commit without this node's disk.
func (m *Manager) postponeEntries(log *raftLog, entries []raftpb.Entry) {
	w := &m.writer
	previousSize := len(w.pending)
	if m.writeEntries(log, entries); len(w.pending) <= maxPostponedSize {
		w.postponedSize += len(w.pending) - previousSize
	}
}

// resetLog replaces a group's persistent state by a log without entries.
func (m *Manager) resetLog(state *baseRecord) *raftLog {
	state.dropsEntries = true
	log := newRaftLog(state)
	log.requiredSequence = m.writer.addRecord(state)
	log.updateMarks(log.requiredSequence)
	return log
}

// syncAndUnlock ends an event and waits until every record added so far is durable.
func (m *Manager) syncAndUnlock() error {
	done := make(chan struct{})
	m.writer.waiters = append(m.writer.waiters, done)
	m.dispatchAndUnlock(applyInBackground)
	select {
	case <-done:
		return nil
	case <-m.ctx.Done():
		return ErrStopped
	}
}

func (m *Manager) runWriter() {
	w := &m.writer
	var frame []byte
	for {
		w.wake.Wait(eventloop.NoTimeout)
		eventloop.YieldOutsideLoop()
		if !m.lockIfRunning() {
			return
		}
		m.addProgressRecords()
		m.maybeRaiseCeiling()
		waiters, startedAt, ceiling := w.waiters, m.now, m.ceilings.pending
		hasOnlyCopy := w.hasOnlyCopy
		frame, w.pending, w.waiters, w.hasOnlyCopy = w.pending, frame[:0], nil, false
		w.pendingSequence++
		w.postponedSize = 0
		w.stallsAt = m.now + diskStallTimeout
		m.mu.Unlock()

		err := w.log.Append(frame)
		if err == nil && hasOnlyCopy {
			err = w.log.RecordEnd()
		}
		if err != nil {
			m.fail(fmt.Errorf("append to the write-ahead log: %w", err))
		}
		if cap(frame) > maxEnvelopeSize {
			frame = nil
		}
		if !m.lockIfRunning() {
			return
		}
		m.updateMarker()
		m.ceilings.durable = ceiling
		for _, waiter := range waiters {
			close(waiter)
		}
		w.finishWrite(m.now - startedAt)
		if w.hasWork() {
			m.dispatchAndUnlock(applyInBackground) // the next sync must not wait for a state machine
		} else {
			m.dispatchAndUnlock(applyInline)
		}
	}
}

func (w *logWriter) finishWrite(duration time.Duration) {
	w.durableSequence, w.lastWriteDuration, w.isWriting = w.log.GetLastSequence(), duration, false
	w.stallsAt = 0
	remaining := w.deferred[:0]
	for i := range w.deferred {
		if deferred := &w.deferred[i]; deferred.sequence > w.durableSequence {
			remaining = append(remaining, *deferred)
		} else if g := deferred.sender.group; g.member == deferred.sender && !g.isStopped {
			deferred.sender.deliver(&deferred.message)
		}
	}
	w.deferred = remaining
}
