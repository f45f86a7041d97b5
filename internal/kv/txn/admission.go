package txn

import (
	"context"

	"regionsql/internal/admission"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
)

// A transaction waits for an overloaded destination before its first request to that. It has sent no prepare by then,
// so a refusal commits nothing.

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
		if isServedHere && !c.read.TakesLocks() {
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
	if err := t.waitForLeader(ctx, key); err != nil {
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

func (t *transaction) waitForLeader(ctx context.Context, key []byte) error {
	return t.admission.WaitForDestination(ctx, admission.DestinationID{Group: t.gateway.router.RouteKey(key)}, key)
}

// admitCommit precedes the first prepare.
func (t *transaction) admitCommit(ctx context.Context) error {
	if !t.mayWaitForAdmission() {
		return nil
	}
	isGlobal := t.isGlobalTxn()
	for _, write := range t.writes.entries[:min(len(t.writes.entries), maxRetainedEntries)] {
		if kvkey.GetPartition(write.Key).Home == clusterid.GlobalHome {
			isGlobal = true
		} else if err := t.waitForLeader(ctx, write.Key); err != nil {
			return err
		}
	}
	if !isGlobal {
		return nil
	}
	return t.admission.WaitForDestination(ctx, admission.DestinationID{Group: clusterid.GlobalGroup}, nil)
}
