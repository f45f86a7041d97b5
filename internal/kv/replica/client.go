package replica

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

const (
	maxRetryDelay = 50 * time.Millisecond
	// minBulkBytes is the request size from which the bulk connections are used.
	minBulkBytes = 64 << 10
)

// Start sends request to node. A request to this node is a function call, and may respond before
// Start returns. A transport failure becomes NotLeader if nothing was sent, and otherwise Unknown.
func (h *Host) Start(node kv.NodeID, request protocol.Request, responder Responder) {
	if node == h.Node {
		h.serve(request, responder)
		return
	}
	encodeTemporarily(request, func(payload []byte) {
		if _, method := request.Route(); !h.maybeStartTwice(node, method, payload, responder) {
			h.startEncoded(node, method, payload, responder)
		}
	})
}

func (h *Host) startEncoded(node kv.NodeID, method transport.Method, payload []byte, responder Responder) {
	class := transport.Foreground
	if len(payload) >= minBulkBytes {
		class = transport.Bulk
	}
	h.Transport.Start(node, class, method, payload, func(reply []byte, err error) {
		response := new(protocol.Response)
		if errors.Is(err, transport.ErrNotSent) {
			response.Status = protocol.NotLeader
		} else if err != nil || codec.Decode(reply, response) != nil {
			*response = protocol.Response{Status: protocol.Unknown}
		}
		responder.Respond(response)
	})
}

// SendFinish delivers notice to the leaders of its groups, with one message per node. It is best
// effort: recovery covers a loss.
func (h *Host) SendFinish(notice protocol.Finish) {
	remaining := slices.Clone(notice.Groups)
	for len(remaining) > 0 {
		node, count := h.FindLeader(remaining[0]), 1
		for i := 1; i < len(remaining); i++ {
			if h.FindLeader(remaining[i]) == node {
				remaining[count], remaining[i] = remaining[i], remaining[count]
				count++
			}
		}
		notice.Groups, remaining = remaining[:count], remaining[count:]
		if node == h.Node {
			h.finish(&notice)
		} else {
			encodeTemporarily(&notice, func(payload []byte) {
				h.Transport.Send(node, transport.Foreground, protocol.MethodFinish, payload)
			})
		}
	}
}

// FindLeader returns the node that most likely leads group. For an unknown group it returns this
// node, which answers NotLeader.
func (h *Host) FindLeader(group kv.GroupID) kv.NodeID {
	if group == kv.GlobalGroup {
		// Every node learns of a new leader from the log, sooner than by asking distant voters in turn.
		return cmp.Or(h.getGlobal().getLeaderHint(), h.Node)
	}
	if cached, ok := h.leaders.Load(group); ok {
		return cached.(kv.NodeID)
	}
	if leader := h.getLocalLeaderHint(group); leader != 0 {
		return leader
	}
	if placed := h.GetTopology().Groups[group]; placed != nil && len(placed.Voters) > 0 {
		return placed.Voters[0]
	}
	return h.Node
}

func (h *Host) getLocalLeaderHint(group kv.GroupID) kv.NodeID {
	if r := h.findReplica(group); r != nil {
		return r.getLeaderHint()
	}
	return 0
}

// NoteResponse updates FindLeader after node, which it returned, gave response.
func (h *Host) NoteResponse(group kv.GroupID, node kv.NodeID, response *protocol.Response) {
	if response.Status != protocol.NotLeader && response.Status != protocol.Unknown || group == kv.GlobalGroup || h.FindLeader(group) != node {
		return
	}
	candidates := []kv.NodeID{response.Leader, h.getLocalLeaderHint(group)}
	if placed := h.GetTopology().Groups[group]; placed != nil && len(placed.Voters) > 0 {
		// Hints can be wrong for as long as a node is cut off, so some attempts ignore them.
		if rand.IntN(4) == 0 {
			candidates = nil
		}
		next := rand.IntN(len(placed.Voters))
		candidates = slices.Concat(candidates, placed.Voters[next:], placed.Voters[:next])
	}
	for _, candidate := range candidates {
		if candidate != 0 && candidate != node && h.Transport.IsReachable(candidate) {
			h.leaders.Store(group, candidate)
			return
		}
	}
}

// leaderWatch belongs to the period in which this node takes one node for the global leader.
type leaderWatch struct {
	leader   kv.NodeID
	replaced chan struct{}
}

func (h *Host) updateLeaderWatch() {
	watch, leader := h.leaderWatch.Load(), h.getGlobal().getLeaderHint()
	if leader != 0 && leader != watch.leader {
		h.leaderWatch.Store(&leaderWatch{leader, make(chan struct{})})
		close(watch.replaced)
	}
}

// WatchLeader returns a channel that is closed once node is known to have a successor as the leader of
// group, or nil. The global group elects one sooner than the transport gives up on a distant, silent node.
func (h *Host) WatchLeader(group kv.GroupID, node kv.NodeID) <-chan struct{} {
	if group == kv.GlobalGroup && node != h.Node {
		if watch := h.leaderWatch.Load(); watch.leader == node {
			return watch.replaced
		}
	}
	return nil
}

type responseChannel chan *protocol.Response

func (c responseChannel) Respond(response *protocol.Response) { c <- response }

// CallLeader repeats an idempotent request until its group's leader gives a final answer.
func (h *Host) CallLeader(ctx context.Context, request protocol.Request) (*protocol.Response, error) {
	group, _ := request.Route()
	responses := make(responseChannel, 1)
	for attempt := 0; ; attempt++ {
		node := h.FindLeader(group)
		h.Start(node, request, responses)
		select {
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-h.WatchLeader(group, node):
			responses = make(responseChannel, 1)
		case response := <-responses:
			if !response.Status.IsTransient() {
				return response, nil
			}
			h.NoteResponse(group, node, response)
		}
		if err := ctxtime.Sleep(ctx, GetRetryDelay(attempt)); err != nil {
			return nil, err
		}
	}
}

// GetRetryDelay returns the exponential backoff after the failure of attempt, which counts from 0.
func GetRetryDelay(attempt int) time.Duration {
	return min(time.Millisecond<<min(attempt, 10)-time.Millisecond, maxRetryDelay)
}
