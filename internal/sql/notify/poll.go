package notify

import (
	"slices"
	"sort"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/invariant"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/transport"
)

const (
	// pollTimeout is how long a node holds a poll for which it has nothing.
	pollTimeout = 10 * time.Second
	callTimeout = pollTimeout + transport.MaxFailureDetectionTime
	// maxResponseBytes bounds the entries of one response.
	maxResponseBytes = 1 << 20
)

// pollRequest asks for the entries of an outbox after a time.
type pollRequest struct {
	after hlc.Timestamp
	// processID and isClosed are those of the latest response. A node answers at once if they are outdated.
	processID int64
	isClosed  bool
}

func (r *pollRequest) Code(c *codec.Codec) {
	codec.Int(c, &r.after)
	codec.Int(c, &r.processID)
	codec.Bool(c, &r.isClosed)
}

type pollResponse struct {
	processID int64
	// droppedThrough is the latest time of which the node may have published an entry that it no longer has.
	droppedThrough hlc.Timestamp
	entries        []entry
	// isClosed means that this process publishes nothing after entries.
	isClosed bool
}

func (r *pollResponse) Code(c *codec.Codec) {
	codec.Int(c, &r.processID)
	codec.Int(c, &r.droppedThrough)
	codec.Messages(c, &r.entries)
	codec.Bool(c, &r.isClosed)
}

func (h *Hub) handlePoll(call transport.Request) {
	var request pollRequest
	if codec.Decode(call.Payload, &request) != nil {
		call.Reply(nil)
		return
	}
	go func() {
		var reply []byte // An empty one counts as a failed poll.
		defer func() { call.Reply(reply) }()
		defer invariant.RecoverPanic(h.config.Logger, "a poll of notifications", new(error))
		response, changed := h.readOutbox(call.From, request)
		if changed != nil {
			select {
			case <-changed:
			case <-time.After(pollTimeout):
			}
			response, _ = h.readOutbox(call.From, request)
		}
		reply = codec.Append(nil, response)
	}()
}

// readOutbox also returns a channel to wait for if the response has nothing new.
func (h *Hub) readOutbox(follower clusterid.NodeID, request pollRequest) (_ *pollResponse, changed <-chan struct{}) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	entries := h.outbox.entries
	entries = entries[sort.Search(len(entries), func(i int) bool { return entries[i].time > request.after }):]
	count := 0
	for byteCount := 0; count < len(entries) && byteCount < maxResponseBytes; count++ {
		byteCount += entries[count].GetSize()
	}
	isSameProcess := request.processID == h.processID
	if h.lastPolls[follower] = time.Now(); isSameProcess && request.isClosed {
		delete(h.lastPolls, follower)
	}
	if isSameProcess && count == 0 && !h.isClosed {
		if h.outboxChanged == nil {
			h.outboxChanged = make(chan struct{})
		}
		changed = h.outboxChanged
	}
	return &pollResponse{h.processID, h.outbox.droppedThrough, slices.Clone(entries[:count]), h.isClosed && count == len(entries)}, changed
}
