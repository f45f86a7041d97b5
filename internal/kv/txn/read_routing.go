package txn

import (
	"context"
	"errors"

	"regionsql/internal/clusterid"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/router"
)

// readRouting records the replicas that have failed to serve the transaction.
type readRouting struct {
	// readsAtLeaders is set by moveSnapshotForReplicas.
	readsAtLeaders bool
	// avoidsReplicas is set once a read replica has lacked the snapshot.
	avoidsReplicas bool
	// readsGlobalAtLeader is set once this node has lacked the global rows of a bounded-stale snapshot.
	readsGlobalAtLeader bool
	formerOwners        formerOwners
}

// pickReplicas decides who serves a read without locks. The default is the group's leader.
func (t *transaction) pickReplicas(c *readCall) {
	host, read := t.gateway.host, &c.read
	if t.isBulk() && len(read.Checks) > 0 {
		// Only a leader knows that locks have lasted, which spares reading their spans again.
		return
	}
	if c.Home == clusterid.GlobalHome {
		// An acknowledged global commit is settled, so it lies below every clock: none is uncertain.
		read.UncertaintyLimit = 0
		if t.routing.readsGlobalAtLeader && t.snapshot.isStale() {
			return
		}
		c.IsLocalOnly = read.OldestTimestamp == 0
		if !c.IsLocalOnly {
			c.Nearby = &router.NearbyReplicas{Nodes: []clusterid.NodeID{host.Node}}
		}
		return
	}
	if read.UncertaintyLimit > read.Timestamp {
		read.ObservedTimestamp = t.snapshot.findObservedTimestamp(c.Group)
		if read.SuitsFollower() {
			c.Follower = t.gateway.router.PickFollower(read)
		}
		return
	}
	if t.routing.avoidsReplicas || c.Home == host.Region && read.OldestTimestamp == 0 {
		return
	}
	c.Nearby = t.gateway.router.PickNearbyReplicas(read)
}

// prefersReadReplicas reports whether the batch reads, without locks, rows of another region that
// have a replica in this one. Those can serve only at the uncertainty limit or above.
func (t *transaction) prefersReadReplicas(batch *readBatch) bool {
	if t.routing.readsAtLeaders {
		return false
	}
	for _, c := range batch.calls {
		if t.isRemote(c.Home) && !c.read.TakesLocks() && len(t.gateway.router.ListNearbyReplicas(c.Group)) > 0 {
			return true
		}
	}
	return false
}

// tryRedirectGlobalReads reports whether c must be repeated at the global leader, and then sets readsGlobalAtLeader.
// A restart ends this node's pins, such as that of a cut-off region's timestamp. The leader may have them.
func (t *transaction) tryRedirectGlobalReads(c *readCall) bool {
	if c.Response.Status != protocol.TooOld || c.Home != clusterid.GlobalHome || !t.snapshot.isStale() || t.routing.readsGlobalAtLeader {
		return false
	}
	t.routing.readsGlobalAtLeader = true
	return true
}

// retryTooOldReads asks other replicas for a snapshot that a regional leader lacks. A replica loses its pinned versions
// when it restarts, and may then lead again. A transaction that may write moves its snapshot instead.
func (t *transaction) retryTooOldReads(ctx context.Context, calls []*call) error {
	if t.snapshot.isStale() || !t.snapshot.isFixed() && !t.options.ReadOnly && t.session.batch.view == nil {
		return nil
	}
	for _, c := range calls {
		if c.Response.Status != protocol.TooOld || c.Nearby != nil || c.Home == clusterid.GlobalHome {
			continue
		}
		// Only a leader has locks and recent changes, and resolves uncertainty.
		read := c.Request.(*protocol.ReadRequest)
		if read.TakesLocks() || len(read.Checks) > 0 || read.UncertaintyLimit > read.Timestamp {
			continue
		}
		// One final refusal fails the whole read, so the other calls do not wait too.
		if err := t.calls.RetryAtOtherReplicas(ctx, c); err != nil || c.Response.Status == protocol.TooOld {
			return err
		}
	}
	return nil
}

// moveSnapshotForReplicas lets read replicas serve, or else has the transaction read at the leaders from now on.
// Those need a higher snapshot only if the rows that they serve have changed too (S5).
func (t *transaction) moveSnapshotForReplicas(ctx context.Context) error {
	err := t.tryMoveSnapshot(ctx, t.snapshot.uncertaintyLimit)
	if errors.Is(err, errSnapshotKept) {
		t.routing.readsAtLeaders = true
		return nil
	}
	return err
}
