package server

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/emptypb"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/replication"
	"regionsql/internal/server/serverpb"
	"regionsql/internal/topology"
)

// stopRecordTimeout bounds the delay of a stop while the global group is unavailable, as when all nodes stop.
const stopRecordTimeout = 2 * time.Second

// consumeStopRecord records this start in the global group, and passes on the record of the previous stop.
func (n *instance) consumeStopRecord(l *layers) {
	for {
		record, err := l.placement.RecordStart(n.ctx, n.run)
		if err == nil {
			l.replication.ConsumeStopRecord(record)
			return
		}
		n.Logger.Debug("the start is not recorded yet", "error", err)
		if ctxtime.Sleep(n.ctx, topologyRetryInterval) != nil {
			return
		}
	}
}

// RecordStop stops the node's replicas, and saves the end of its log in the global group. After a reboot,
// that lets the node vote although another voter of its groups is lost. Call it between Drain and Close.
func (s *Server) RecordStop() {
	n := s.current.Load()
	ctx, cancel := context.WithTimeout(n.ctx, stopRecordTimeout)
	defer cancel()
	err := n.useLayers(ctx, n.recordStop)
	if err != nil && !errors.Is(err, errNotRunning) {
		n.Logger.Warn("the clean stop was not recorded; after a reboot, other voters must confirm this disk",
			"error", err)
	}
}

func (n *instance) recordStop(ctx context.Context, running *layers) (err error) {
	self := n.identity.Load()
	record := running.replication.StopCleanly()
	request := &serverpb.StopRequest{Node: uint32(self.node), Run: n.run, Record: codec.Append(nil, &record)}
	peers := slices.DeleteFunc(listNearPeers(self.registry.Get(), self.node), func(peer *topology.Node) bool {
		return !n.transport.IsReachable(peer.ID)
	})
	slices.SortFunc(peers, func(a, b *topology.Node) int {
		return cmp.Compare(n.transport.RoundTrip(a.ID), n.transport.RoundTrip(b.ID))
	})
	for _, peer := range peers {
		err = callAddress(ctx, n.transport, peer.Address, protocol.MethodRecordStop, request, new(emptypb.Empty))
		if err == nil {
			break
		}
	}
	return err
}

// serveStopRequest serves protocol.MethodRecordStop.
func (n *instance) serveStopRequest(request *serverpb.StopRequest) error {
	var record replication.StopRecord
	if err := codec.Decode(request.Record, &record); err != nil {
		return err
	}
	return n.useLayers(n.ctx, func(ctx context.Context, running *layers) error {
		return running.placement.RecordStop(ctx, clusterid.NodeID(request.Node), request.Run, record)
	})
}
