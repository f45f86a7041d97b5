package host

import (
	"context"
	"math"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/mvcc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/topology"
	"regionsql/internal/transport"
)

const pollTimeout = 2 * time.Second

// Status describes one replica, for diagnosis.
type Status struct {
	Group        clusterid.GroupID
	IsLeader     bool
	AppliedIndex uint64
	Closed       hlc.Timestamp
	// PendingCount counts the unresolved prepares and announcements.
	PendingCount   int
	UnflushedBytes int
	// IsRewriting is set while rows of a committed bulk transaction are still in its chunks.
	IsRewriting     bool
	LockOwnerCount  int
	LockWaiterCount int
	// IsStoreExported is set on a standby whose store has nothing above the logged frontier.
	IsStoreExported bool
}

// ListStatuses describes this node's replicas, in no particular order.
func (h *Host) ListStatuses() (statuses []Status) {
	for group, r := range h.getReplicas() {
		r.mutex.RLock()
		status := Status{
			Group:           group,
			IsLeader:        r.state.Leader != nil,
			AppliedIndex:    r.state.AppliedIndex,
			Closed:          r.closed.Get(),
			PendingCount:    r.machine.CountPending(),
			UnflushedBytes:  r.state.Versions.ByteCount(),
			IsRewriting:     r.state.Versions.CountOverlays() > 0,
			IsStoreExported: r.state.IsLoaded && r.isStoreExported(),
		}
		if r.state.Leader != nil {
			status.LockOwnerCount = r.state.Leader.Locks.CountOwners()
			status.LockWaiterCount, _ = r.state.Leader.Locks.SampleWaiters(0)
		}
		r.mutex.RUnlock()
		statuses = append(statuses, status)
	}
	return statuses
}

// ListLocks describes the held and awaited locks of the groups that this node leads.
func (h *Host) ListLocks() (locks []lock.Description) {
	for _, r := range h.getReplicas() {
		r.mutex.RLock()
		if r.state.Leader != nil {
			locks = append(locks, r.state.Leader.Locks.Describe()...)
		}
		r.mutex.RUnlock()
	}
	return locks
}

// ScanLatestGlobal returns the newest applied rows of a global span, future ones included. It
// returns no rows while the global replica is not loaded.
func (h *Host) ScanLatestGlobal(span kvkey.Span) ([]kv.Pair, error) {
	r := h.getGlobal()
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	return r.scanLatestLocked(span)
}

func (r *Replica) scanLatestLocked(span kvkey.Span) (pairs []kv.Pair, err error) {
	probe := mvcc.Probe{Timestamp: r.global.GetAppliedTimestamp()}
	cursors := []protocol.Cursor{{Span: span, Limit: math.MaxInt}}
	for r.state.IsLoaded && cursors[0].Span.Start != nil {
		var fetched mvcc.Fetched
		if err := r.state.Versions.Fetch(&fetched, nil, cursors, hlc.MaxTimestamp); err != nil {
			return nil, err
		}
		page := r.state.Versions.Scan(&cursors[0], &fetched, 0, &probe)
		pairs = append(pairs, page.Pairs...)
		_, cursors[0].Span = cursors[0].Split(page.Boundary)
	}
	return pairs, probe.Err
}

// PollNodes calls nodes in parallel, and returns the replies that arrive within pollTimeout.
func (h *Host) PollNodes(
	ctx context.Context, nodes []*topology.Node, method transport.Method, payload []byte,
) map[clusterid.NodeID][]byte {
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	ids := make([]clusterid.NodeID, len(nodes))
	for i, node := range nodes {
		ids[i] = node.ID
	}
	return h.Transport.CallNodes(ctx, ids, transport.Bulk, method, payload)
}
