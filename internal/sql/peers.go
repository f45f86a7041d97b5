package sql

import (
	"context"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/sql/table"
	"regionsql/internal/transport"
)

func (e *Engine) listPeers() []clusterid.NodeID {
	if e.config.ListPeers == nil {
		return nil
	}
	return e.config.ListPeers()
}

// callPeers sends request to peers in parallel, and returns the replies that arrive within timeout.
func (e *Engine) callPeers(ctx context.Context, peers []clusterid.NodeID, method transport.Method, request []byte,
	timeout time.Duration) map[clusterid.NodeID][]byte {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return e.config.Transport.CallNodes(ctx, peers, transport.Control, method, request)
}

// sequenceTransferTimeout is the wait for the reserved values of other nodes, before a sequence counts as exhausted.
const sequenceTransferTimeout = time.Second

func (e *Engine) enableSequenceTransfers() {
	e.node.Sequences.CallPeers = func(ctx context.Context, request []byte) map[clusterid.NodeID][]byte {
		return e.callPeers(ctx, e.listPeers(), protocol.MethodTransferSequenceValue, request, sequenceTransferTimeout)
	}
	e.config.Transport.Handle(protocol.MethodTransferSequenceValue, func(request transport.Request) {
		request.Reply(e.node.Sequences.ServeTransfer(request.Payload))
	})
	e.config.Transport.Handle(protocol.MethodListSequenceDemand, func(request transport.Request) {
		codec.EncodeTemporarily(e.node.Sequences.ListDemand(), request.Reply)
	})
}

// ReserveSequencesOf starts to reserve values of the sequences that peers use. After a failure the first nextval does that.
func (e *Engine) ReserveSequencesOf(ctx context.Context, peers []clusterid.NodeID) {
	var demands []table.SequenceDemand
	for _, reply := range e.callPeers(ctx, peers, protocol.MethodListSequenceDemand, nil, sequenceTransferTimeout) {
		if demand := new(table.SequenceDemand); codec.Decode(reply, demand) == nil {
			demands = append(demands, *demand)
		}
	}
	if err := e.node.Sequences.ReserveForDemand(ctx, demands); err != nil {
		e.config.Logger.Debug("no sequence values were reserved in advance", "error", err)
	}
}
