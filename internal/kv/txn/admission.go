package txn

import (
	"context"

	"regionsql/internal/admission"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
)

// A transaction waits for an overloaded destination before its first request to that. It has sent no prepare by then,
// so a refusal commits nothing. It does not wait for a group in which it has locks or holds: that refusal would come late,
// and waste the group's work.

// admitReads precedes the calls of a read batch, whose replicas have been picked.
func (t *transaction) admitReads(ctx context.Context, calls []*readCall) error {
	ticket, mayWait := &t.admission, t.mayWaitForAdmission()
	for _, c := range calls {
		if c.read.LockRows == kv.LockSkipLocked && c.Home == t.gateway.host.Region && !t.isBulk() {
			if err := ticket.WaitToSkipLocks(ctx, c.Group); err != nil {
				return err
			}
		}
		if !mayWait || c.Home == clusterid.GlobalHome {
			continue
		}
		leader := admission.DestinationID{Group: c.Group}
		if c.Follower != 0 && ticket.PrefersDestination(leader, c.GetDestination()) {
			c.Follower = 0
		} else if nearby := c.Nearby; c.Follower == 0 && nearby != nil && len(nearby.Nodes) > 1 &&
			ticket.PrefersDestination(admission.DestinationID{Node: nearby.Nodes[1]}, c.GetDestination()) {
			nearby.Nodes[0], nearby.Nodes[1] = nearby.Nodes[1], nearby.Nodes[0]
		}
		destination := c.GetDestination()
		isServedHere := c.IsLocalOnly || destination == leader && t.gateway.router.FindLeader(c.Group) == t.gateway.host.Node
		if isServedHere && !c.read.TakesLocks() || t.attempts.HasLocksIn(c.Group) {
			continue
		}
		var key []byte
		if len(c.read.Keys) > 0 {
			key = c.read.Keys[0]
		} else if len(c.read.Cursors) > 0 {
			key = c.read.Cursors[0].Span.Start
		}
		if err := ticket.WaitForDestination(ctx, destination, key); err != nil {
			return err
		}
		if c.read.LockRows != kv.NoLock {
			if err := t.maybeWaitForGlobalLeader(ctx, key); err != nil {
				return err
			}
		}
	}
	return nil
}

// mayWaitForAdmission precedes each request.
func (t *transaction) mayWaitForAdmission() bool {
	return t.admission.BeginRequest() && !t.isCommitting && !t.isBulk()
}

// admitWrite precedes a request that writes key.
func (t *transaction) admitWrite(ctx context.Context, key []byte) error {
	if !t.mayWaitForAdmission() {
		return nil
	}
	group := t.gateway.router.RouteKey(key)
	if t.attempts.HasLocksIn(group) {
		return nil
	}
	if err := t.admission.WaitForDestination(ctx, admission.DestinationID{Group: group}, key); err != nil {
		return err
	}
	return t.maybeWaitForGlobalLeader(ctx, key)
}

// maybeWaitForGlobalLeader precedes a request that locks key or holds a part of it. In another region, that leads to a
// global commit, whose refusal would waste the work of that region.
func (t *transaction) maybeWaitForGlobalLeader(ctx context.Context, key []byte) error {
	if key == nil || kvkey.GetPartition(key).Home == t.gateway.host.Region {
		return nil
	}
	return t.admission.WaitForDestination(ctx, admission.DestinationID{Group: clusterid.GlobalGroup}, key)
}

// admitCommit precedes the first prepare.
func (t *transaction) admitCommit(ctx context.Context) error {
	if !t.mayWaitForAdmission() {
		return nil
	}
	isGlobal, hasPassedGlobalLeader := t.isGlobalTxn(), false
	for _, write := range t.writes.entries[:min(len(t.writes.entries), maxRetainedEntries)] {
		if home := kvkey.GetPartition(write.Key).Home; home == clusterid.GlobalHome {
			isGlobal = true
		} else if group := t.gateway.router.RouteKey(write.Key); t.attempts.HasLocksIn(group) {
			hasPassedGlobalLeader = hasPassedGlobalLeader || home != t.gateway.host.Region
		} else if err := t.admission.WaitForDestination(ctx, admission.DestinationID{Group: group}, write.Key); err != nil {
			return err
		}
	}
	if !isGlobal || hasPassedGlobalLeader {
		return nil
	}
	return t.admission.WaitForDestination(ctx, admission.DestinationID{Group: clusterid.GlobalGroup}, nil)
}
