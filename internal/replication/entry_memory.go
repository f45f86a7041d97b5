package replication

import (
	"bytes"
	"time"

	"regionsql/internal/replication/shipping"
)

// This file bounds the memory of the entries that a node receives. An entry stays in memory until the store has
// flushed it, and only a leader's state machine throttles its writers.

const (
	// maxStoreBacklogSize is the size of all unflushed entries above which a node with a slow store refuses more.
	maxStoreBacklogSize = 4 * maxUnflushedSize
	// A store counts as slow for slowStoreHoldDown after a write has been blocked for slowStoreDelay.
	slowStoreDelay    = 2 * tickInterval
	slowStoreHoldDown = time.Second
)

// storeBacklog applies back pressure only while the store is slow. A backlog with another cause, such as an undecided
// transaction, may need further entries before it can be flushed.
type storeBacklog struct {
	maxSize    int
	slowUntil  time.Duration
	isExceeded bool
}

// updateStoreBacklog takes the result of storage.Engine.MeasureStall.
func (m *Manager) updateStoreBacklog(stall time.Duration) {
	backlog, size := &m.storeBacklog, 0
	if stall >= slowStoreDelay {
		backlog.slowUntil = m.now + slowStoreHoldDown
	}
	if m.now < backlog.slowUntil {
		for _, g := range m.groups {
			size += g.getUnflushedSize()
		}
	}
	backlog.isExceeded = size > backlog.maxSize
}

func (g *Group) getUnflushedSize() int { return g.entryCache.GetSizeAfter(g.durableIndex) }

// hasMemoryForEntries reports whether the replica may accept an append or an entry batch. Each group may use its share of
// storeBacklog.maxSize in any case, so that a bulk load does not stop the global log. The total is at most twice that size.
func (g *Group) hasMemoryForEntries() bool {
	backlog := &g.manager.storeBacklog
	return g.getUnappliedSize() <= maxUnappliedSize &&
		(!backlog.isExceeded || g.getUnflushedSize() <= backlog.maxSize/len(g.manager.groups))
}

// detachEntries copies the entries of each message that is less than half of a payload of payloadSize bytes. Decoded
// entries alias the payload, so those of a group that writes little would keep those of all others allocated.
func (e *envelope) detachEntries(payloadSize int) {
	for _, message := range e.messages {
		switch body := message.body.(type) {
		case *raftMessage:
			detachData(len(body.Entries), func(i int) *[]byte { return &body.Entries[i].Data }, payloadSize)
		case *entryBatch:
			detachData(len(body.Entries), func(i int) *[]byte { return &body.Entries[i] }, payloadSize)
		}
	}
}

func detachData(entryCount int, getData func(index int) *[]byte, payloadSize int) {
	size := 0
	for i := range entryCount {
		size += len(*getData(i)) + shipping.EntryOverhead
	}
	for i := 0; i < entryCount && 2*size < payloadSize; i++ {
		*getData(i) = bytes.Clone(*getData(i))
	}
}
