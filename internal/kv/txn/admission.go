package txn

import (
	"context"

	"regionsql/internal/admission"
	"regionsql/internal/clusterid"
	"regionsql/internal/kvkey"
)

// The first regional requests of a transaction show which peers it needs. It waits for those that are overloaded, before
// it has sent anything or taken any lock.

// admitReads precedes the calls of a read batch, whose replicas have been picked.
func (t *transaction) admitReads(ctx context.Context, calls []*call) error {
	ticket := t.statement.Admission
	if !ticket.IsPending() {
		return nil
	}
	for _, c := range calls {
		if c.Home == clusterid.GlobalHome {
			continue
		}
		t.statement.Admission = admission.Ticket{}
		node := t.gateway.router.FindLeader(c.Group)
		if c.Follower != 0 && ticket.PrefersPeer(node, c.Follower) {
			c.Follower = 0
		}
		switch {
		case ticket.Class == admission.Write: // It needs the leader, wherever it reads.
		case c.Follower != 0:
			node = c.Follower
		case c.Nearby != nil:
			if nodes := c.Nearby.Nodes; len(nodes) > 1 && ticket.PrefersPeer(nodes[1], nodes[0]) {
				nodes[0], nodes[1] = nodes[1], nodes[0]
			}
			node = c.Nearby.Nodes[0]
		}
		if err := ticket.WaitForPeer(ctx, node); err != nil {
			return err
		}
	}
	return nil
}

// admitWrite precedes a request that writes key.
func (t *transaction) admitWrite(ctx context.Context, key []byte) error {
	if !t.statement.Admission.IsPending() || kvkey.GetPartition(key).Home == clusterid.GlobalHome {
		return nil
	}
	ticket, router := t.statement.Admission, t.gateway.router
	t.statement.Admission = admission.Ticket{}
	return ticket.WaitForPeer(ctx, router.FindLeader(router.RouteKey(key)))
}
