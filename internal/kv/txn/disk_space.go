package txn

import (
	"context"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"
	"golang.org/x/sync/errgroup"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/eventloop"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kvkey"
	"regionsql/internal/topology"
	"regionsql/internal/transport"
)

// diskReservationTimeout is when a bulk transaction commits without a node's answer, as it does if the node is down.
const diskReservationTimeout = time.Second

// SetFullDisks makes the gateway refuse growth of the groups in which one of nodes votes, and of the global
// group, which every node stores.
func (g *Gateway) SetFullDisks(nodes []clusterid.NodeID) {
	if len(nodes) == 0 {
		g.fullDisks.Store(nil)
	} else {
		g.fullDisks.Store(&nodes)
	}
}

// isGrowth is false for deletions, operation records without a row, deltas that only add to integers and the cluster's own rows,
// which the disk's reserve is for.
func isGrowth(write *protocol.Write) bool {
	storesValues := write.Kind == protocol.Replace && len(write.Value) > 0 ||
		write.Kind == protocol.Add && write.Value.HasAssignments()
	return storesValues && !kvkey.GetIndexID(write.Key).IsInternal()
}

// checkGrowth returns 53100 if write would add data to a full disk.
func (g *Gateway) checkGrowth(write *protocol.Write) error {
	fullDisks := g.fullDisks.Load()
	if fullDisks == nil || !isGrowth(write) {
		return nil
	}
	group := g.host.GetTopology().Groups[g.router.RouteKey(write.Key)]
	for _, node := range *fullDisks {
		if group != nil && mustStoreGroup(node, group) {
			return newDiskFullError(node)
		}
	}
	return nil
}

// reserveDiskSpace returns 53100 unless the nodes that checkGrowth considers have space for the rowSizes of their
// groups. They write the rows of a bulk transaction after its commit, and before compactions free its chunks.
func (t *transaction) reserveDiskSpace(ctx context.Context, rowSizes map[clusterid.GroupID]*storedSizeEstimator) error {
	if t.gateway.hasDiskSpace == nil {
		return nil
	}
	view, nodeBytes := t.gateway.host.GetTopology(), map[clusterid.NodeID]uint64{}
	for id, size := range rowSizes {
		for _, node := range view.ListNodes() {
			if group := view.Groups[id]; group != nil && mustStoreGroup(node.ID, group) {
				nodeBytes[node.ID] += size.sumBytes()
			}
		}
	}
	err := t.requestDiskSpace(ctx, nodeBytes)
	if err != nil {
		for node := range nodeBytes {
			nodeBytes[node] = 0
		}
		_ = t.requestDiskSpace(ctx, nodeBytes) // Even a refusal releases the earlier reservation.
	}
	return err
}

func (t *transaction) requestDiskSpace(ctx context.Context, nodeBytes map[clusterid.NodeID]uint64) error {
	eventloop.Detach()
	callContext, cancel := context.WithTimeout(ctx, diskReservationTimeout)
	defer cancel()
	var calls errgroup.Group
	for node, byteCount := range nodeBytes {
		if !t.gateway.host.Transport.IsReachable(node) {
			continue
		}
		calls.Go(func() error {
			request := codec.Append(nil, &protocol.DiskReservationRequest{Txn: t.id, ByteCount: byteCount})
			refusal, err := t.gateway.host.Transport.Call(callContext, node, transport.Control,
				protocol.MethodReserveDiskSpace, request)
			if err == nil && len(refusal) > 0 {
				return pgerror.New(pgerrcode.DiskFull,
					"the disk of node %d has less than the transaction's %d bytes above its reserve", node, byteCount)
			}
			return context.Cause(ctx)
		})
	}
	return calls.Wait()
}

// mustStoreGroup is false for a read replica of a regional group, which a node drops if it lacks the space.
func mustStoreGroup(node clusterid.NodeID, group *topology.Group) bool {
	return group.ID == clusterid.GlobalGroup || slices.Contains(group.Voters, node)
}

func newDiskFullError(node clusterid.NodeID) error {
	err := pgerror.New(pgerrcode.DiskFull, "the disk of node %d is full except for its reserve", node)
	err.Hint = "Delete rows, drop a table, or enlarge the disk."
	return err
}
