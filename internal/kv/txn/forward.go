package txn

import (
	"context"
	"slices"
	"time"

	"regionsql/internal/base/codec"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/router"
	"regionsql/internal/kv/txn/commit"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
	"regionsql/internal/transport"
)

// SetForwardHandler implements kv.Store.
func (g *Gateway) SetForwardHandler(handler kv.ForwardHandler) { g.forwardHandler.Store(&handler) }

func (g *Gateway) serveForward(request transport.Request) {
	// A node with a bad clock has handed over its leaderships, which only this refusal tells the sender.
	if g.forwardHandler.Load() == nil || g.ctx.Err() != nil || g.host.Clock.Check() != nil {
		codec.EncodeTemporarily(&protocol.Response{Status: protocol.NotLeader}, request.Reply)
		return
	}
	g.host.Transport.GetScheduler().StartTask(func() { g.runForwarded(request) })
}

func (g *Gateway) runForwarded(caller transport.Request) {
	var request protocol.ForwardRequest
	response := protocol.Response{Status: protocol.Unknown}
	switch {
	case codec.Decode(caller.Payload, &request) != nil:
	case g.host.GetGlobalDecided() < request.LastGlobalWrite:
		response.Status = protocol.NotReady
	default:
		origin := kv.ForwardOrigin{Group: request.Group, ID: kv.ForwardID{Gateway: caller.From, SentAt: request.SentAt}}
		startedAt := time.Now()
		if result := (*g.forwardHandler.Load())(g.ctx, origin, request.Statement); result.IsReceiptRefused {
			response = protocol.Response{Status: protocol.NotReady, LockWait: max(time.Since(startedAt)-result.UnavailableWait, 0)}
		} else {
			response = protocol.Response{Rows: []kvrow.Row{result.Response}}
		}
		if g.ctx.Err() != nil {
			response.Status = protocol.Unknown // The shutdown may have interrupted a commit, whose receipt is more precise.
		}
	}
	codec.EncodeTemporarily(&response, caller.Reply)
}

// assignReceipt adds the receipt of a forwarded statement to plan. Its group takes part even if it has none of the rows.
func (t *transaction) assignReceipt(plan *commit.Plan) {
	receipt := t.options.Receipt
	if receipt == nil {
		return
	}
	participant := plan.FindParticipant(receipt.Group)
	if participant == nil {
		participant = &commit.Participant{Prepare: protocol.PrepareRequest{Group: receipt.Group}, Home: t.gateway.host.Region}
		plan.Participants = append(plan.Participants, participant)
	}
	logged := &kv.Receipt{Group: receipt.Group, Requests: slices.Clone(receipt.Requests)}
	// The reply of a region-durable commit also says that the frontier has reached it.
	if len(receipt.Result) <= kv.MaxReceiptResultBytes && !t.durability.isRequired {
		logged.Result = slices.Clone(receipt.Result)
	}
	participant.Prepare.Receipt = logged
}

// forwardCall implements router.RequestBuilder: each attempt carries the time that the statement has used.
type forwardCall struct {
	call
	gateway         *Gateway
	key             []byte
	encodeStatement func() []byte
}

func (c *forwardCall) BuildRequest() protocol.Request {
	return &protocol.ForwardRequest{
		Group: c.gateway.router.RouteKey(c.key), Statement: c.encodeStatement(), SentAt: c.gateway.host.Clock.Now(),
		LastGlobalWrite: hlc.Timestamp(c.gateway.lastGlobalWrite.Load()),
	}
}

// Forward implements kv.Store.
func (g *Gateway) Forward(
	ctx context.Context, target *kv.ForwardError, options kv.StatementOptions, encodeRequest func() []byte,
) ([]byte, error) {
	c := &forwardCall{gateway: g, key: target.Key, encodeStatement: encodeRequest}
	c.Home, c.Builder, c.IsForwarded = kvkey.GetPartition(target.Key).Home, c, true
	options.LockTimeout = 0 // The receiver enforces it.
	if err := context.Cause(ctx); err != nil {
		return nil, err
	}
	callOptions := router.CallOptions{WaitsForLocks: true, Retry: router.RetryIfRefused}
	if !target.IsQuery {
		callOptions.AttemptContext = g.ctx // Abandoning an attempt would only make its outcome unknown.
		callOptions.ResolveResponse = g.resolveForwardResponse
	}
	err := g.router.RunCall(ctx, &c.call, options, callOptions)
	if c.Response == nil || c.IsUnanswered() && len(c.Response.Rows) == 0 {
		return nil, g.router.NewUnknownOutcomeError(c.Home)
	}
	if err != nil {
		return nil, err
	}
	return c.Response.Rows[0], nil
}

// RouteSpan implements kv.Store.
func (g *Gateway) RouteSpan(span kvkey.Span) (clusterid.GroupID, []byte) {
	return g.router.RouteSpan(span, false)
}

// resolveForwardResponse implements router.CallOptions.ResolveResponse with the request's receipt (S28).
func (g *Gateway) resolveForwardResponse(ctx context.Context, unanswered *call) *protocol.Response {
	request := unanswered.Request.(*protocol.ForwardRequest)
	lookup := &protocol.ReceiptRequest{Group: request.Group, ID: kv.ForwardID{Gateway: g.host.Node, SentAt: request.SentAt}}
	switch response, err := g.router.CallLeader(ctx, lookup); {
	case err != nil:
	case response.Status == protocol.Aborted:
		return &protocol.Response{Status: protocol.NotReady}
	case response.Status == protocol.Committed && len(response.Rows[0]) > 0:
		// This stands for each wait that the receiver may not have finished (S10, S17, S27).
		if g.commitWait(g.ctx, response.Timestamp) == nil {
			return &protocol.Response{Rows: response.Rows}
		}
	}
	return unanswered.Response
}

// DisableForwarding implements kv.Txn.
func (t *transaction) DisableForwarding() { t.options.Forwardable = false }
