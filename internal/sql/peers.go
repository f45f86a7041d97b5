package sql

import (
	"context"
	"time"

	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/transport"
)

func (e *Engine) listPeers() []kv.NodeID {
	if e.config.ListPeers == nil {
		return nil
	}
	return e.config.ListPeers()
}

// callPeers sends request to peers in parallel, and returns the replies that arrive within timeout.
func (e *Engine) callPeers(ctx context.Context, peers []kv.NodeID, method transport.Method, request []byte,
	timeout time.Duration) map[kv.NodeID][]byte {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return e.config.Transport.CallNodes(ctx, peers, transport.Control, method, request)
}

// sequenceTransferTimeout is the wait for the reserved values of other nodes, before a sequence counts as exhausted.
const sequenceTransferTimeout = time.Second

func (e *Engine) enableSequenceTransfers() {
	e.node.Sequences.CallPeers = func(ctx context.Context, request []byte) map[kv.NodeID][]byte {
		return e.callPeers(ctx, e.listPeers(), protocol.MethodTransferSequenceValue, request, sequenceTransferTimeout)
	}
	e.config.Transport.Handle(protocol.MethodTransferSequenceValue, func(request transport.Request) {
		request.Reply(e.node.Sequences.ServeTransfer(request.Payload))
	})
}
