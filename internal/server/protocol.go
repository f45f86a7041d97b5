package server

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/clusterversion"
	"regionsql/internal/hlc"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/server/serverpb"
	"regionsql/internal/transport"
)

const (
	joinTimeout          = 5 * time.Second
	createCatalogTimeout = 30 * time.Second
)

// A reply is a status byte, then the response or the text of the error.
const (
	statusSucceeded byte = iota
	statusFailed
	statusRefused
)

// refusedError is a failure that a retry does not cure.
type refusedError struct{ error }

func isRefused(err error) bool {
	_, refused := errors.AsType[refusedError](err)
	return refused
}

// nodeDescription is how a node was started. cluster and node are zero until it has joined.
type nodeDescription struct {
	cluster               string
	node                  clusterid.NodeID
	region, zone, address string
	maxClockOffset        time.Duration
	startTime             hlc.Timestamp
	joinAddresses         []string
	// fenceTime is the Time of the node's topology.Topology.GetGlobalFence.
	fenceTime hlc.Timestamp
	// run tells apart two processes that claim one address or identifier.
	run      uint64
	versions clusterversion.Range
}

func encodeDescription(d *nodeDescription) *serverpb.NodeDescription {
	return &serverpb.NodeDescription{
		Cluster: d.cluster, Node: uint32(d.node), Region: d.region, Zone: d.zone, Address: d.address,
		MaxClockOffsetNanoseconds: int64(d.maxClockOffset), StartTime: int64(d.startTime), FenceTime: int64(d.fenceTime), Run: d.run,
		JoinAddresses: d.joinAddresses, OldestVersion: uint32(d.versions.Oldest), LatestVersion: uint32(d.versions.Latest),
	}
}

func decodeDescription(m *serverpb.NodeDescription) *nodeDescription {
	return &nodeDescription{
		cluster: m.Cluster, node: clusterid.NodeID(m.Node), region: m.Region, zone: m.Zone, address: m.Address,
		maxClockOffset: time.Duration(m.MaxClockOffsetNanoseconds), startTime: hlc.Timestamp(m.StartTime),
		fenceTime: hlc.Timestamp(m.FenceTime), run: m.Run, joinAddresses: m.JoinAddresses,
		versions: clusterversion.Range{Oldest: clusterversion.Version(m.OldestVersion), Latest: clusterversion.Version(m.LatestVersion)},
	}
}

func encodeMembership(member *membership) *serverpb.Membership {
	return &serverpb.Membership{
		Cluster: member.cluster, Node: uint32(member.node), IsBootstrapPending: member.isBootstrapPending,
		Topology: codec.Append(nil, &member.view),
	}
}

// receiveMembership is adoptMembership for a message.
func (n *instance) receiveMembership(m *serverpb.Membership) error {
	member := &membership{cluster: m.Cluster, node: clusterid.NodeID(m.Node), isBootstrapPending: m.IsBootstrapPending}
	if codec.Decode(m.Topology, &member.view) != nil || !member.isComplete() {
		return codec.ErrMalformed
	}
	return n.adoptMembership(member)
}

func (n *instance) registerHandlers() {
	registerHandler(n, protocol.MethodDescribe, func(*emptypb.Empty) (proto.Message, error) {
		return encodeDescription(n.describeNode()), nil
	})
	registerHandler(n, protocol.MethodJoin, func(started *serverpb.NodeDescription) (proto.Message, error) {
		member, err := n.admitNode(decodeDescription(started))
		if err != nil {
			return nil, err
		}
		return encodeMembership(member), nil
	})
	registerHandler(n, protocol.MethodRecordStop, func(request *serverpb.StopRequest) (proto.Message, error) {
		return new(emptypb.Empty), n.serveStopRequest(request)
	})
	registerHandler(n, protocol.MethodInitialize, func(member *serverpb.Membership) (proto.Message, error) {
		return new(emptypb.Empty), n.receiveMembership(member)
	})
	registerHandler(n, protocol.MethodCreateCatalog, func(request *serverpb.CatalogRequest) (proto.Message, error) {
		return new(emptypb.Empty), n.createCatalog(string(request.RootPassword))
	})
}

func registerHandler[T any, P interface {
	*T
	proto.Message
}](n *instance, method transport.Method, handle func(P) (proto.Message, error)) {
	n.transport.HandleAnonymous(method, func(call transport.Request) {
		n.startTask(func() error {
			var response proto.Message
			request := P(new(T))
			err := proto.Unmarshal(call.Payload, request)
			if err == nil {
				response, err = handle(request)
			}
			call.Reply(encodeReply(response, err))
			return nil
		})
	})
}

func encodeReply(response proto.Message, err error) []byte {
	var body []byte
	if err == nil {
		body, err = proto.Marshal(response)
	}
	switch {
	case err == nil:
		return append([]byte{statusSucceeded}, body...)
	case isRefused(err):
		return append([]byte{statusRefused}, err.Error()...)
	default:
		return append([]byte{statusFailed}, err.Error()...)
	}
}

func callAddress(ctx context.Context, endpoint *transport.Transport, address string, method transport.Method,
	request, response proto.Message) error {
	payload, err := proto.Marshal(request)
	if err != nil {
		return refusedError{err}
	}
	reply, err := endpoint.CallAddress(ctx, address, method, payload)
	switch {
	case err != nil:
		return err
	case len(reply) == 0:
		return codec.ErrMalformed
	case reply[0] == statusSucceeded:
		return proto.Unmarshal(reply[1:], response)
	case reply[0] == statusRefused:
		return refusedError{errors.New(string(reply[1:]))}
	default:
		return errors.New(string(reply[1:]))
	}
}
