package txn

import (
	"context"
	"maps"

	"regionsql/internal/base/codec"
	"regionsql/internal/kv"
	"regionsql/internal/kv/lock"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

// lockWaitReport holds the waits in the groups that a node leads, and the transactions that it runs.
type lockWaitReport struct {
	edges      []lock.Edge
	processIDs map[protocol.TxnID]int32
}

func (r *lockWaitReport) Code(c *codec.Codec) {
	codec.Messages(c, &r.edges)
	codec.Map(c, &r.processIDs, codec.Nested, codec.Int)
}

// ListLockWaits implements kv.LockLister.
func (g *Gateway) ListLockWaits(ctx context.Context) (waits []kv.WaitEdge) {
	var edges []lock.Edge
	processIDs := map[protocol.TxnID]int32{}
	for _, reply := range g.host.PollNodes(ctx, g.host.GetTopology().ListNodes(), protocol.MethodListLockWaits, nil) {
		if report := new(lockWaitReport); codec.Decode(reply, report) == nil {
			edges = append(edges, report.edges...)
			maps.Copy(processIDs, report.processIDs)
		}
	}
	for _, edge := range edges {
		waits = append(waits, kv.WaitEdge{
			ProcessID: processIDs[edge.Waiter], BlockerProcessID: processIDs[edge.Blocker],
			Gateway: edge.Waiter.Gateway, Start: edge.Waiter.Start, FirstStart: edge.WaiterStart,
			IsQueueOrder: edge.IsQueueOrder,
		})
	}
	return waits
}

func (g *Gateway) serveListLockWaits(request transport.Request) {
	request.Reply(codec.Append(nil, &lockWaitReport{g.host.ListEdges(0), g.registry.listProcessIDs()}))
}

// BreakLockWaits implements kv.LockLister.
func (g *Gateway) BreakLockWaits(ctx context.Context, waits []kv.WaitEdge) {
	var victims protocol.TxnList
	for _, wait := range waits {
		victims = append(victims, protocol.TxnID{Gateway: wait.Gateway, Start: wait.Start})
	}
	g.host.PollNodes(ctx, g.host.GetTopology().ListNodes(), protocol.MethodBreakLockWaits, codec.Append(nil, &victims))
}

func (g *Gateway) serveBreakLockWaits(request transport.Request) {
	var victims protocol.TxnList
	if codec.Decode(request.Payload, &victims) == nil {
		g.host.BreakWaits(victims)
	}
	request.Reply(nil)
}
