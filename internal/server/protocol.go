package server

import (
	"context"
	"errors"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterversion"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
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
	node                  kv.NodeID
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

func (d *nodeDescription) Code(c *codec.Codec) {
	codec.String(c, &d.cluster)
	codec.Uint(c, &d.node)
	codec.String(c, &d.region)
	codec.String(c, &d.zone)
	codec.String(c, &d.address)
	codec.Int(c, &d.maxClockOffset)
	codec.Int(c, &d.startTime)
	codec.Int(c, &d.fenceTime)
	codec.Uint(c, &d.run)
	codec.Slice(c, &d.joinAddresses, codec.String)
	d.versions.Code(c)
}

type catalogRequest struct{ rootPassword string }

func (r *catalogRequest) Code(c *codec.Codec) { codec.String(c, &r.rootPassword) }

type emptyMessage struct{}

func (*emptyMessage) Code(*codec.Codec) {}

func (n *instance) registerHandlers() {
	registerHandler(n, protocol.MethodDescribe, func(*emptyMessage) (codec.Message, error) {
		return n.describeNode(), nil
	})
	registerHandler(n, protocol.MethodJoin, n.admitNode)
	registerHandler(n, protocol.MethodRecordStop, n.serveStopRequest)
	registerHandler(n, protocol.MethodInitialize, func(member *membership) (codec.Message, error) {
		return &emptyMessage{}, n.adoptMembership(member)
	})
	registerHandler(n, protocol.MethodCreateCatalog, func(request *catalogRequest) (codec.Message, error) {
		return &emptyMessage{}, n.createCatalog(request.rootPassword)
	})
}

func registerHandler[T any, P interface {
	*T
	codec.Message
}](n *instance, method transport.Method, handle func(P) (codec.Message, error)) {
	n.transport.HandleAnonymous(method, func(call transport.Request) {
		n.startTask(func() error {
			var response codec.Message
			request := P(new(T))
			err := codec.Decode(call.Payload, request)
			if err == nil {
				response, err = handle(request)
			}
			call.Reply(encodeReply(response, err))
			return nil
		})
	})
}

func encodeReply(response codec.Message, err error) []byte {
	switch {
	case err == nil:
		return codec.Append([]byte{statusSucceeded}, response)
	case isRefused(err):
		return append([]byte{statusRefused}, err.Error()...)
	default:
		return append([]byte{statusFailed}, err.Error()...)
	}
}

func callAddress(ctx context.Context, endpoint *transport.Transport, address string, method transport.Method,
	request, response codec.Message) error {
	reply, err := endpoint.CallAddress(ctx, address, method, codec.Append(nil, request))
	switch {
	case err != nil:
		return err
	case len(reply) == 0:
		return codec.ErrMalformed
	case reply[0] == statusSucceeded:
		return codec.Decode(reply[1:], response)
	case reply[0] == statusRefused:
		return refusedError{errors.New(string(reply[1:]))}
	default:
		return errors.New(string(reply[1:]))
	}
}
