package host

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/topology"
	"regionsql/internal/transport"
)

const confirmationTimeout = time.Second

// ConfirmGlobalLog reports whether some node of every region has synced the global log through timestamp (X4). It waits
// for all reachable nodes, at most for confirmationTimeout.
func (h *Host) ConfirmGlobalLog(ctx context.Context, timestamp hlc.Timestamp) bool {
	view := h.GetTopology()
	var nodes []clusterid.NodeID
	for _, node := range view.ListNodes() {
		if node.ID == h.Node || h.Transport.IsReachable(node.ID) {
			nodes = append(nodes, node.ID)
		}
	}
	if !coversEveryRegion(view, nodes) {
		return false
	}
	var roundTrip time.Duration
	for _, node := range nodes {
		roundTrip = max(roundTrip, h.Transport.RoundTrip(node))
	}
	ctx, cancel := context.WithTimeout(ctx, confirmationTimeout+roundTrip)
	defer cancel()
	request := binary.BigEndian.AppendUint64(nil, uint64(timestamp))
	replies := h.Transport.CallNodes(ctx, nodes, transport.Control, protocol.MethodConfirmGlobalLog, request)
	return coversEveryRegion(view, slices.DeleteFunc(nodes, func(node clusterid.NodeID) bool { return len(replies[node]) == 0 }))
}

// coversEveryRegion ignores the regions without nodes.
func coversEveryRegion(view *topology.Topology, nodes []clusterid.NodeID) bool {
	isCovered := map[clusterid.RegionID]bool{}
	for _, node := range nodes {
		isCovered[view.Nodes[node].Region] = true
	}
	return !slices.ContainsFunc(view.ListNodes(), func(node *topology.Node) bool { return !isCovered[node.Region] })
}

func (h *Host) handleGlobalLogConfirmation(request transport.Request) {
	if len(request.Payload) != 8 {
		request.Reply(nil)
		return
	}
	timestamp := hlc.Timestamp(binary.BigEndian.Uint64(request.Payload))
	go func() {
		ctx, cancel := context.WithTimeout(h.ctx, confirmationTimeout)
		defer cancel()
		if h.AwaitGlobalDecided(ctx, timestamp) == nil {
			request.Reply([]byte{1})
		} else {
			request.Reply(nil)
		}
	}()
}
