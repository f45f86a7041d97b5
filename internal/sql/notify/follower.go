package notify

import (
	"cmp"
	"context"
	"slices"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/invariant"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

const (
	// lossTimeout is how long a node may be unreachable before the listeners learn that they may miss its notifications.
	lossTimeout   = 5 * time.Second
	retryInterval = 250 * time.Millisecond
	// membershipInterval is how often the set of followed nodes is updated.
	membershipInterval = time.Second
)

// startFollowingLocked makes the node fetch what the others publish after since, until it has no listener.
func (h *Hub) startFollowingLocked(since hlc.Timestamp) {
	if h.stopFollowing != nil || h.config.ListPeers == nil || h.isClosed {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	h.stopFollowing = cancel
	h.tasks.Go(func() {
		isFollowed := map[clusterid.NodeID]bool{}
		for ; ctx.Err() == nil; h.maybeStopFollowing() {
			for _, peer := range h.config.ListPeers() {
				if !isFollowed[peer] {
					isFollowed[peer] = true
					h.tasks.Go(func() { (&follower{hub: h, peer: peer, position: pollRequest{after: since}}).run(ctx) })
				}
			}
			_ = ctxtime.Sleep(ctx, membershipInterval) // The loop ends with ctx.
		}
	})
}

func (h *Hub) maybeStopFollowing() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if len(h.listeners) == 0 {
		h.stopFollowing()
		h.stopFollowing = nil
	}
}

// follower copies the outbox of peer to the inbox of hub.
type follower struct {
	hub      *Hub
	peer     clusterid.NodeID
	position pollRequest
	// failingSince is zero unless the latest poll has failed.
	failingSince hlc.Timestamp
}

func (f *follower) run(ctx context.Context) {
	for ctx.Err() == nil {
		hadClosed, isFollowed := f.position.isClosed, true
		err := invariant.RunRecovering(f.hub.config.Logger, "the follower of notifications", func() error {
			if response, err := f.poll(ctx); err == nil {
				f.applyResponse(ctx, response)
			} else {
				isFollowed = ctx.Err() == nil && f.handleFailure()
			}
			return nil
		})
		if err != nil {
			// The present listeners may have missed an entry, and no later one needs it.
			now := f.hub.config.Clock.Now()
			f.hub.failListeners(now, err)
			f.position.after, f.failingSince = max(f.position.after, now), now
		} else if !isFollowed {
			return
		}
		if f.failingSince != 0 || hadClosed && f.position.isClosed {
			_ = ctxtime.Sleep(ctx, retryInterval) // The loop ends with ctx.
		}
	}
}

func (f *follower) poll(ctx context.Context) (response pollResponse, _ error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	reply, err := f.hub.config.Transport.Call(ctx, f.peer, transport.Bulk, protocol.MethodPollNotifications,
		codec.Append(nil, &f.position))
	if err != nil {
		return response, err
	}
	err = codec.Decode(reply, &response)
	return response, err
}

// mayPublish reports whether the process that has answered last may have published entries that were not fetched.
func (f *follower) mayPublish() bool { return f.position.processID != 0 && !f.position.isClosed }

func (f *follower) applyResponse(ctx context.Context, response pollResponse) {
	h, after := f.hub, f.position.after
	if response.processID != f.position.processID && f.mayPublish() {
		h.failListeners(h.config.Clock.Now(), newLossError("Node %d has restarted.", f.peer))
	} else if response.droppedThrough > after {
		h.failListeners(response.droppedThrough, newLossError("Node %d has started, or has dropped notifications.", f.peer))
	}
	after = max(after, response.droppedThrough)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if ctx.Err() != nil { // A later follower of peer may fetch the same entries.
		return
	}
	settled := settledTopics{}
	for _, received := range response.entries {
		h.deliverLocked(received, settled)
		after = received.time
	}
	h.trimInboxLocked()
	f.position, f.failingSince = pollRequest{after, response.processID, response.isClosed}, 0
}

// handleFailure reports whether peer is still a member. A listener that subscribes while peer is unreachable fails only
// once it is known that the outbox is gone, so a node that stays down does not end each new session.
func (f *follower) handleFailure() (isMember bool) {
	h, now := f.hub, f.hub.config.Clock.Now()
	f.failingSince, isMember = cmp.Or(f.failingSince, now), slices.Contains(h.config.ListPeers(), f.peer)
	if !isMember && !f.position.isClosed {
		h.failListeners(now, newLossError("Node %d has left the cluster.", f.peer))
	} else if f.mayPublish() && now.Sub(f.failingSince) >= lossTimeout {
		h.failListeners(f.failingSince, newLossError("Node %d is unreachable.", f.peer))
	}
	return isMember
}
