package txn

import (
	"slices"
	"sync"
	"sync/atomic"

	"regionsql/internal/base/invariant"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
)

// The timestamps that a transaction may need to read at.
const (
	snapshotPin = iota
	uncertaintyLimitPin
	// targetPin is where the snapshot is moving to.
	targetPin
	refreshTargetPin
	validityEndPin
	pinCount
)

// registration is the part of a running transaction that other goroutines read.
type registration struct {
	// id is constant while the transaction is registered, and zero otherwise.
	id        protocol.TxnID
	processID int32
	pins      [pinCount]atomic.Int64
	// index is the position in registry.running, guarded by its mutex.
	index int
}

// releasePins is called when the transaction will not read at its present timestamps again.
func (r *registration) releasePins() {
	for i := range r.pins {
		r.pins[i].Store(0)
	}
}

// registry lists the running transactions. It implements host.Registry.
type registry struct {
	mutex   sync.Mutex
	running []*registration
}

func (r *registry) add(added *registration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	added.index, r.running = len(r.running), append(r.running, added)
}

func (r *registry) remove(removed *registration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	invariant.Assert(r.running[removed.index] == removed, "a removed transaction is registered")
	lastIndex := len(r.running) - 1
	r.running[lastIndex].index = removed.index
	r.running[removed.index] = r.running[lastIndex]
	r.running = slices.Delete(r.running, lastIndex, lastIndex+1)
}

func (r *registry) ListSnapshots(olderThan hlc.Timestamp) (timestamps []hlc.Timestamp) {
	r.mutex.Lock()
	for _, running := range r.running {
		for i := range running.pins {
			if timestamp := hlc.Timestamp(running.pins[i].Load()); timestamp != 0 && timestamp < olderThan {
				timestamps = append(timestamps, timestamp)
			}
		}
	}
	r.mutex.Unlock()
	slices.Sort(timestamps)
	return slices.Compact(timestamps)
}

func (r *registry) FilterEnded(transactions []protocol.TxnID) []protocol.TxnID {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	hasEnded := make(map[protocol.TxnID]bool, len(transactions))
	for _, id := range transactions {
		hasEnded[id] = true
	}
	for _, running := range r.running {
		delete(hasEnded, running.id)
	}
	return slices.DeleteFunc(transactions, func(id protocol.TxnID) bool { return !hasEnded[id] })
}

func (r *registry) listProcessIDs() map[protocol.TxnID]int32 {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	processIDs := make(map[protocol.TxnID]int32, len(r.running))
	for _, running := range r.running {
		processIDs[running.id] = running.processID
	}
	return processIDs
}
