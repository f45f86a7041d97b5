package txn

import (
	"sync"

	"regionsql/internal/base/arena"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/txn/commit"
)

// Requests and responses are recycled rather than collected. A replica on this node uses a request without
// a copy until it responds, so memory is reused only if every request in it was answered at its first attempt.

// readMemory is what a readCall keeps when it is recycled.
type readMemory struct {
	// local holds a response of this node. Its Bytes belong to the caller of the read.
	local protocol.ReadMemory
	// decoded holds a response of another node, and reply its bytes.
	decoded protocol.Response
	reply   arena.Arena[byte]
	keys    [][]byte
	cursors []protocol.Cursor
}

var readCallPool = sync.Pool{New: func() any {
	memory := &readMemory{local: *protocol.NewReadMemory()}
	memory.local.Bytes = nil
	return &readCall{memory: memory}
}}

// newReadCall returns a call with the request template, which has no keys or cursors.
func newReadCall(template *protocol.ReadRequest) *readCall {
	c := readCallPool.Get().(*readCall)
	c.read = *template
	c.read.Keys, c.read.Cursors, c.read.Memory = c.memory.keys, c.memory.cursors, &c.memory.local
	c.Request, c.ResponseBuffer = &c.read, &c.memory.decoded
	return c
}

// setRowMemory lets the rows of the response lie in rowMemory, which may be nil.
func (c *readCall) setRowMemory(rowMemory *arena.Arena[byte]) {
	if rowMemory != nil {
		c.memory.local.Bytes, c.ReplyMemory = rowMemory, &c.memory.reply
	}
}

// moveRepliesToRowMemory precedes the use of the responses. The router cannot put a reply there itself,
// since that of an abandoned attempt may arrive at any time.
func (b *readBatch) moveRepliesToRowMemory() {
	for _, c := range b.calls {
		if c.Response == c.ResponseBuffer && !c.memory.reply.IsEmpty() {
			c.Response.MoveBytes(c.memory.local.Bytes)
		}
	}
}

// release recycles a call whose response is no longer needed.
func (c *readCall) release() {
	if !c.IsReusable() {
		return
	}
	memory := c.memory
	memory.local.Bytes = nil
	memory.local.Reset()
	memory.reply.Reset()
	memory.decoded.Clear(maxRetainedEntries)
	memory.keys, memory.cursors = recycleSlice(c.read.Keys), recycleSlice(c.read.Cursors)
	*c = readCall{memory: memory}
	readCallPool.Put(c)
}

var escrowCallPool = sync.Pool{New: func() any { return new(escrowCall) }}

// release recycles a call whose response is no longer needed.
func (c *escrowCall) release() {
	if c.IsReusable() {
		*c = escrowCall{}
		escrowCallPool.Put(c)
	}
}

// copyReadKey returns a copy of key that lasts as long as the transaction and any replica use it. A single
// query takes no locks, so no replica keeps its keys, and the session's next transaction overwrites them.
func (t *transaction) copyReadKey(key []byte) []byte {
	if t.options.IsSingleQuery && len(t.reads.spans) < maxRetainedEntries {
		return t.session.queryKeys.Clone(key)
	}
	return t.session.copyBytes(key)
}

// commitMemory holds the plans and calls of one commit.
type commitMemory struct {
	participants     arena.Arena[commit.Participant]
	participantLists arena.Arena[*commit.Participant]
	reads            arena.Arena[protocol.Read]
	writes           arena.Arena[protocol.Write]
	keys             arena.Arena[[]byte]
	calls            arena.Arena[call]
	responses        arena.Arena[protocol.Response]
	// isShared is set once a replica may keep a request.
	isShared bool
}

var commitMemoryPool = sync.Pool{New: func() any { return new(commitMemory) }}

func (m *commitMemory) release() {
	if m.isShared {
		return
	}
	m.participants.Reset()
	m.participantLists.Reset()
	m.reads.Reset()
	m.writes.Reset()
	m.keys.Reset()
	m.calls.Reset()
	m.responses.Reset()
	commitMemoryPool.Put(m)
}

// reserveCapacity gives a nil slice room for a typical participant's part of at most count elements.
func reserveCapacity[T any](memory *arena.Arena[T], elements []T, count int) []T {
	const maxReservedCount = 24
	if elements == nil {
		return memory.Make(min(count, maxReservedCount))
	}
	return elements
}
