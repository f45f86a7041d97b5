package replication

import (
	"encoding/binary"
	"hash/crc32"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kvrow"
	"regionsql/internal/storage"
)

// history checks the replicas of one group against each other, across restarts.
type history struct {
	t  testing.TB
	mu sync.Mutex
	// hashes holds the checksum of the entries through each index.
	hashes map[uint64]uint32
	// readTimestamp is the highest timestamp at which a leader has served a read.
	readTimestamp hlc.Timestamp
	// closedByIndex holds the highest closed timestamp that a replica got at each applied index.
	closedByIndex     map[uint64]hlc.Timestamp
	timestampByIndex  map[uint64]hlc.Timestamp
	acknowledgedIndex uint64
}

func newHistory(t testing.TB) *history {
	return &history{t: t, hashes: map[uint64]uint32{}, closedByIndex: map[uint64]hlc.Timestamp{}, timestampByIndex: map[uint64]hlc.Timestamp{}}
}

func (h *history) update(change func()) {
	h.mu.Lock()
	defer h.mu.Unlock()
	change()
}

func (h *history) checkHash(node clusterid.NodeID, index uint64, hash uint32) {
	h.update(func() {
		if expected, ok := h.hashes[index]; ok && expected != hash {
			h.t.Errorf("node %d diverges at index %d", node, index)
		}
		h.hashes[index] = hash
	})
}

// checkClosedTimestamps verifies that no write landed at or below an earlier closed timestamp.
func (h *history) checkClosedTimestamps() {
	var closed hlc.Timestamp
	for index := range uint64(len(h.hashes)) {
		if timestamp, ok := h.timestampByIndex[index]; ok && timestamp <= closed {
			h.t.Errorf("entry %d is %v below a closed timestamp", index, closed.Sub(timestamp))
		}
		closed = max(closed, h.closedByIndex[index])
	}
}

// testMachine stores each entry as a row, with a running checksum as its checkpoint. An entry is a
// timestamp followed by padding.
type testMachine struct {
	node    clusterid.NodeID
	clock   *hlc.Clock
	group   *Group
	store   *storage.GroupStore
	history *history

	isInCall   atomic.Bool
	applyDelay atomic.Int64
	// busyUntil is the time in nanoseconds until which each call waits.
	busyUntil    atomic.Int64
	installCount atomic.Int32
	// These stand for the memory bound and the export frontier of a standby.
	isPaused, isMemoryBound, refusesSnapshots atomic.Bool
	// unclosedBytes counts the data applied since the last closed timestamp, which no flush could store.
	unclosedBytes atomic.Int64

	mu               sync.Mutex
	index            uint64
	hash             uint32
	closed           hlc.Timestamp
	isLeading        bool
	queuedSize       int
	queued           []chan bool
	drainedByStamp   map[hlc.Timestamp][]chan bool
	lastDrainedStamp hlc.Timestamp
}

func (m *testMachine) enterCall() (leave func()) {
	if m.isInCall.Swap(true) {
		m.history.t.Errorf("calls to the state machine of node %d overlap", m.node)
	}
	if m.IsBusy() {
		time.Sleep(time.Until(time.Unix(0, m.busyUntil.Load())))
	}
	m.mu.Lock()
	return func() {
		m.mu.Unlock()
		m.isInCall.Store(false)
	}
}

func (m *testMachine) IsBusy() bool { return time.Now().UnixNano() < m.busyUntil.Load() }

func (m *testMachine) IsApplyPaused() bool {
	return m.isPaused.Load() || m.isMemoryBound.Load() && m.unclosedBytes.Load() > 3*maxBatchSize
}

func (m *testMachine) AcceptsSnapshot(hlc.Timestamp) bool { return !m.refusesSnapshots.Load() }

func (m *testMachine) Restore(install func() error) (uint64, error) {
	defer m.enterCall()()
	if m.isLeading {
		m.history.t.Errorf("node %d restores while leading", m.node)
	}
	if install != nil {
		m.installCount.Add(1)
		if err := install(); err != nil {
			return 0, err
		}
	}
	state, err := m.store.LoadState()
	if err != nil {
		return 0, err
	}
	m.index, m.hash = state.Index, 0
	err = m.store.Scan(storage.AllKeys, false, func(key []byte, row kvrow.Row, _ hlc.Timestamp) bool {
		m.addToHash(key, row)
		return true
	})
	m.history.checkHash(m.node, m.index, m.hash)
	return m.index, err
}

func (m *testMachine) addToHash(key, data []byte) {
	m.hash = crc32.Update(crc32.Update(m.hash, crc32.IEEETable, key), crc32.IEEETable, data)
}

func (m *testMachine) Apply(index uint64, data []byte) {
	time.Sleep(time.Duration(m.applyDelay.Swap(0)))
	defer m.enterCall()()
	h := m.history
	if m.index++; index != m.index {
		h.t.Errorf("node %d applies index %d, expected %d", m.node, index, m.index)
	}
	if data != nil {
		m.applyData(data)
	}
	h.checkHash(m.node, index, m.hash)
}

func (m *testMachine) applyData(data []byte) {
	h, timestamp := m.history, hlc.Timestamp(binary.BigEndian.Uint64(data))
	key := binary.BigEndian.AppendUint64([]byte{1}, m.index)
	m.addToHash(key, data)
	m.unclosedBytes.Add(int64(len(data)))
	batch := m.store.NewBatch()
	batch.Put(key, timestamp, data)
	batch.SetCheckpoint(m.index, nil)
	if err := batch.Commit(); err != nil {
		h.t.Error(err)
	}
	waiters, isOwnEntry := m.drainedByStamp[timestamp]
	if m.isLeading && !isOwnEntry {
		h.t.Errorf("node %d applies another leader's entry %d while leading", m.node, m.index)
	}
	delete(m.drainedByStamp, timestamp)
	h.update(func() {
		if h.timestampByIndex[m.index] = timestamp; len(waiters) > 0 {
			h.acknowledgedIndex = max(h.acknowledgedIndex, m.index)
		}
	})
	resolveWaiters(waiters, true)
	if m.group.isGlobal() {
		m.closed = max(m.closed, timestamp)
	}
}

func resolveWaiters(waiters []chan bool, isCommitted bool) {
	for _, waiter := range waiters {
		waiter <- isCommitted
	}
}

func (m *testMachine) AdvanceClosed(closed hlc.Timestamp) {
	defer m.enterCall()()
	h := m.history
	if closed < m.closed {
		h.t.Errorf("the closed timestamp of node %d regresses by %v", m.node, m.closed.Sub(closed))
	}
	m.closed = closed
	m.unclosedBytes.Store(0)
	h.update(func() { h.closedByIndex[m.index] = max(h.closedByIndex[m.index], closed) })
}

func (m *testMachine) setLeading(isLeading bool) {
	if m.isLeading == isLeading {
		m.history.t.Errorf("node %d is told twice that isLeading = %t", m.node, isLeading)
	}
	m.isLeading = isLeading
}

func (m *testMachine) StartLeading() {
	defer m.enterCall()()
	m.setLeading(true)
	m.drainedByStamp = map[hlc.Timestamp][]chan bool{}
	h := m.history
	h.update(func() {
		if now := m.clock.Now(); now <= h.readTimestamp && m.group.HasLease() {
			h.t.Errorf("node %d starts to lead %v below a served read", m.node, h.readTimestamp.Sub(now))
		}
	})
}

func (m *testMachine) StopLeading() {
	defer m.enterCall()()
	m.setLeading(false)
	for _, waiters := range m.drainedByStamp {
		resolveWaiters(waiters, false)
	}
	resolveWaiters(m.queued, false)
	m.queued, m.queuedSize, m.drainedByStamp = nil, 0, nil
}

func (m *testMachine) TakeProposals() (data []byte, closed hlc.Timestamp) {
	defer m.enterCall()()
	if !m.isLeading {
		m.history.t.Errorf("node %d is drained while not leading", m.node)
	}
	timestamp := m.clock.Now()
	if closed = timestamp; m.group.isGlobal() {
		timestamp, closed = max(timestamp.Add(m.group.LeadTime()), m.lastDrainedStamp+1), 0
	} else if len(m.queued) == 0 {
		return nil, closed
	}
	data = make([]byte, 8+m.queuedSize)
	binary.BigEndian.PutUint64(data, uint64(timestamp))
	m.drainedByStamp[timestamp], m.queued, m.queuedSize, m.lastDrainedStamp = m.queued, nil, 0, timestamp
	return data, closed
}

// write reports whether an entry with size bytes of padding was acknowledged within timeout.
func (m *testMachine) write(size int, timeout time.Duration) bool {
	result := make(chan bool, 1)
	m.mu.Lock()
	if m.isLeading {
		m.queued, m.queuedSize = append(m.queued, result), m.queuedSize+size
		m.group.Wake()
	} else {
		result <- false
	}
	m.mu.Unlock()
	select {
	case isCommitted := <-result:
		return isCommitted
	case <-time.After(timeout):
		return false
	}
}

// read serves a read under the lease, and checks that it sees every acknowledged write.
func (m *testMachine) read() (isServed bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	h := m.history
	h.update(func() {
		timestamp := m.clock.Now()
		if isServed = m.isLeading && m.group.HasLease(); !isServed || m.group.isGlobal() {
			return
		}
		h.readTimestamp = max(h.readTimestamp, timestamp)
		if m.index < h.acknowledgedIndex {
			h.t.Errorf("node %d serves a read at index %d after index %d was acknowledged", m.node, m.index, h.acknowledgedIndex)
		}
	})
	return isServed
}

func (m *testMachine) getProgress() (index uint64, closed hlc.Timestamp) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.index, m.closed
}

// getLead returns the lead of an entry that is drained after a Wake.
func (m *testMachine) getLead() time.Duration { return time.Duration(m.group.lead.Load()) }

// getClosedLag returns how far the closed timestamp is behind the node's HLC.
func (m *testMachine) getClosedLag() time.Duration {
	_, closed := m.getProgress()
	return m.clock.Now().Sub(closed)
}
