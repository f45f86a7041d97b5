package host

import (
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
	return read.ReadAtFollower(lease.Through, now.Timestamp)
}

// hasUnappliedWriteLocked reports whether an entry that the machine has not applied may change the result of request.
func (r *Replica) hasUnappliedWriteLocked(lease *protocol.FollowerLease, request *protocol.ReadRequest) bool {
	for i, data := range lease.Entries {
		index := lease.FirstIndex + uint64(i)
		if index > r.state.AppliedIndex && len(data) > 0 && r.getEntryWrites(index, data).MayChange(request) {
			return true
		}
	}
	return lease.FirstIndex > r.state.AppliedIndex+1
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
