package replica

import (
	"bytes"
	"slices"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/protocol"
)

// Every node receives and applies a global write before it can rely on the entries behind it. So the
// writes of a large commit are preloaded, and such commits start at a pace that the nodes can follow
// while they serve reads.
const (
	minLargeCommitWrites = 64
	minLargeCommitBytes  = 8 << 10
	pacePerWrite         = 7 * time.Microsecond
	// maxEntryWrites is the size at which a log entry takes no further large commit that was announced.
	maxEntryWrites = 3000
)

// writeList is encoded like the writes of a commitCommand.
type writeList []protocol.Write

func (l *writeList) Code(c *codec.Codec) { codec.Messages(c, (*[]protocol.Write)(l)) }

func (l writeList) countBytes() (byteCount int) {
	for i := range l {
		byteCount += len(l[i].Key) + len(l[i].Value)
		if run := l[i].Run; run != nil {
			byteCount += len(run.ChunkStarts) * len(run.End)
		}
	}
	return byteCount
}

func (r *Replica) startCommit(o *commitOperation) {
	writes := writeList(o.request.Writes)
	needsPreload := writes.countBytes() >= minLargeCommitBytes
	if !needsPreload && len(writes) < minLargeCommitWrites {
		r.runExclusively(o)
		return
	}
	start := func() { r.runExclusively(o) }
	if needsPreload {
		start = o.preloadAndRun
	}
	r.mutex.Lock()
	defer r.unlock()
	if status := r.checkWritableLocked(nil, writes[:1]); status != protocol.OK {
		o.Cancel(status)
		return
	}
	state, now := r.leader.global, r.host.Clock.Now()
	delay := max(state.pacedThrough.Sub(now), 0)
	if delay > protocol.MaxCommitPacingDelay {
		time.AfterFunc(time.Second, func() { o.responder.Respond(r.newRefusal(protocol.Throttled)) })
		return
	}
	state.pacedThrough = now.Add(delay + time.Duration(len(writes))*pacePerWrite)
	time.AfterFunc(delay, start)
}

func (o *commitOperation) preloadAndRun() {
	o.replica.startPreload((*writeList)(&o.request.Writes), o.responder, func(tag []byte) {
		o.preloadTag = tag
		o.replica.runExclusively(o)
	})
}

// lockCommitLocked is lockWritesLocked, except that many writes inside a span that the transaction has
// scanned with locks share one lock on that span. Readers wait while the locks are taken.
func (r *Replica) lockCommitLocked(owner *lock.Owner, request *protocol.CommitRequest) (protocol.Status, *lock.Conflict) {
	rest := request.Writes
	for _, read := range request.Reads {
		if len(rest) < minLargeCommitWrites || !read.Locked || read.Span.IsPoint() {
			continue
		}
		first, _ := slices.BinarySearchFunc(rest, read.Span.Start, func(write protocol.Write, key []byte) int { return bytes.Compare(write.Key, key) })
		end, mode := first, lock.Mode{IsExclusive: true}
		for ; end < len(rest) && (rest[end].Kind == protocol.Patch || rest[end].Kind == protocol.Replace) && read.Span.Contains(rest[end].Key); end++ {
			mode.Changed |= rest[end].Changed
		}
		if end-first < minLargeCommitWrites {
			continue
		}
		if status, conflict := r.lockWritesLocked(owner, rest[:first]); status != protocol.OK {
			return status, conflict
		}
		if conflict := r.leader.locks.Acquire(owner, read.Span, mode); conflict != nil {
			return protocol.Blocked, conflict
		}
		rest = rest[end:]
	}
	return r.lockWritesLocked(owner, rest)
}
