package replica

import (
	"time"

	"regionsql/internal/codec"
	"regionsql/internal/replica/protocol"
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
	// maxPacingDelay keeps a delayed commit well within recordRetention.
	maxPacingDelay = recordRetention / 2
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
	if delay > maxPacingDelay {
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
