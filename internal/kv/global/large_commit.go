package global

import (
	"bytes"
	"slices"

	"regionsql/internal/base/codec"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// Every node receives and applies a global write before it can rely on the entries behind it. So the
// writes of a large commit are preloaded, and such commits start at a pace that the nodes can follow
// while they serve reads.
const (
	// minPacedWrites exempts ordinary transactions, which would otherwise queue behind a repricing.
	minPacedWrites       = 8
	minLargeCommitWrites = 64
	minLargeCommitBytes  = 8 << 10
	// maxEntryWrites is the size at which a log entry takes no further large commit that was announced.
	maxEntryWrites = 3000
)

// WriteList is encoded like the writes of a commit in the log.
type WriteList []protocol.Write

// Code implements codec.Message.
func (l *WriteList) Code(c *codec.Codec) { codec.Messages(c, (*[]protocol.Write)(l)) }

// IsPaced reports whether a commit of the writes waits for its turn, even if it needs no preload.
func (l WriteList) IsPaced() bool { return len(l) >= minPacedWrites }

// NeedsPreload reports whether the writes are sent to the other regions before their commit is proposed.
func (l WriteList) NeedsPreload() bool {
	byteCount := 0
	for i := range l {
		byteCount += len(l[i].Key) + len(l[i].Value)
		if run := l[i].Run; run != nil {
			byteCount += len(run.ChunkStarts) * len(run.End)
		}
	}
	return byteCount >= minLargeCommitBytes
}

// lockCommit locks the writes of request. Many writes inside a span that the transaction has scanned with
// locks share one lock on that span, because readers wait while the locks are taken.
func (m *Machine) lockCommit(owner *lock.Owner, request *protocol.CommitRequest) (protocol.Status, *lock.Conflict) {
	rest := request.Writes
	for _, read := range request.Reads {
		if len(rest) < minLargeCommitWrites || !read.Locked || read.Span.IsPoint() {
			continue
		}
		first, end, changed := findRowWrites(rest, read.Span)
		if end-first < minLargeCommitWrites {
			continue
		}
		status, conflict := m.lockWrites(owner, rest[:first])
		if status != protocol.OK {
			return status, conflict
		}
		conflict = m.Leader.Locks.Acquire(owner, read.Span, lock.Mode{IsExclusive: true, Changed: changed})
		if conflict != nil {
			return protocol.Blocked, conflict
		}
		rest = rest[end:]
	}
	return m.lockWrites(owner, rest)
}

// findRowWrites returns the leading single-row writes in span, as indexes into the sorted writes, and the
// columns that they change.
func findRowWrites(writes []protocol.Write, span kvkey.Span) (first, end int, changed kvrow.ColumnSet) {
	first, _ = slices.BinarySearchFunc(writes, span.Start, func(write protocol.Write, key []byte) int {
		return bytes.Compare(write.Key, key)
	})
	for end = first; end < len(writes); end++ {
		write := &writes[end]
		isRowWrite := write.Kind == protocol.Patch || write.Kind == protocol.Replace
		if !isRowWrite || !span.Contains(write.Key) {
			break
		}
		changed |= write.Changed
	}
	return first, end, changed
}

func (m *Machine) lockWrites(owner *lock.Owner, writes []protocol.Write) (protocol.Status, *lock.Conflict) {
	for i := range writes {
		status, conflict := m.LockExclusively(owner, &writes[i])
		if status != protocol.OK {
			return status, conflict
		}
	}
	return protocol.OK, nil
}
