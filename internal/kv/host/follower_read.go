package host

import (
	"iter"
	"sync/atomic"

	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/replica"
)

// unappliedWrites caches the writes of a follower's unapplied entries, by index modulo its length.
type unappliedWrites [32]atomic.Pointer[cachedEntryWrites]

type cachedEntryWrites struct {
	replica.EntryWrites
	// firstByte identifies the entry, since another leader may replace the one at an index.
	firstByte *byte
}

// readAtFollowerLocked serves read under this replica's follower lease (S26), or refuses it.
func (r *Replica) readAtFollowerLocked(read *replica.Read, now replica.Instant) replica.ReadResult {
	var lease *protocol.FollowerLease
	if log := r.log.Load(); log != nil && r.host.Clock.Check() == nil {
		lease = (*log).GetFollowerLease()
	}
	if lease == nil || r.hasUnappliedWriteLocked(lease, read.Request) {
		return replica.ReadResult{Response: &protocol.Response{Status: protocol.NotLeader}}
	}
	result := read.ReadAtFollower(lease.Through, now.Timestamp)
	if deviations := result.Response.Deviations; len(deviations) > 0 {
		for entry := range r.listUnappliedEntriesLocked(lease) {
			entry.WidenDeviations(read.Request, deviations)
		}
	}
	return result
}

// hasUnappliedWriteLocked reports whether an entry that the machine has not applied may change the result of request.
func (r *Replica) hasUnappliedWriteLocked(lease *protocol.FollowerLease, request *protocol.ReadRequest) bool {
	for entry := range r.listUnappliedEntriesLocked(lease) {
		if entry.MayChange(request) {
			return true
		}
	}
	return lease.FirstIndex > r.state.AppliedIndex+1
}

func (r *Replica) listUnappliedEntriesLocked(lease *protocol.FollowerLease) iter.Seq[*replica.EntryWrites] {
	return func(yield func(*replica.EntryWrites) bool) {
		for i, data := range lease.Entries {
			index := lease.FirstIndex + uint64(i)
			if index > r.state.AppliedIndex && len(data) > 0 && !yield(r.getEntryWrites(index, data)) {
				return
			}
		}
	}
}

func (r *Replica) getEntryWrites(index uint64, data []byte) *replica.EntryWrites {
	slot := &r.unappliedWrites[index%uint64(len(r.unappliedWrites))]
	cached := slot.Load()
	if cached == nil || cached.firstByte != &data[0] {
		cached = &cachedEntryWrites{r.regional.ListEntryWrites(data), &data[0]}
		slot.Store(cached)
	}
	return &cached.EntryWrites
}
