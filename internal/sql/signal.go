package sql

import (
	"context"
	"crypto/subtle"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/jobs"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
	"regionsql/internal/transport"
)

func init() {
	builtin.Define("pg_cancel_backend(int4) bool volatile", newSignalFunction(false))
	builtin.Define("pg_terminate_backend(int4) bool volatile", newSignalFunction(true))
}

// signal cancels the statement of a session on any node, or terminates the session.
type signal struct {
	pid        int32
	terminates bool
	// The sender needs the session's cancelKey, its login role among roles, or to be a superuser.
	cancelKey   []byte
	roles       []schema.OID
	isSuperuser bool
}

func (m *signal) Code(c *codec.Codec) {
	codec.Int(c, &m.pid)
	codec.Bool(c, &m.terminates)
	codec.Bytes(c, &m.cancelKey)
	codec.Slice(c, &m.roles, codec.Uint)
	codec.Bool(c, &m.isSuperuser)
}

type signalOutcome byte

const (
	signalUnknownPID signalOutcome = iota
	signalDenied
	signalDelivered
)

// CancelRequest cancels the running statement of the session pid if key is its cancel key. A load
// balancer may have sent the request to another node than the session's.
func (e *Engine) CancelRequest(pid int32, key []byte) {
	_, _ = e.sendSignal(e.ctx, &signal{pid: pid, cancelKey: key}) // The protocol has no response.
}

func (e *Engine) sendSignal(ctx context.Context, message *signal) (signalOutcome, error) {
	node := getSessionNode(message.pid)
	outcome := e.applySignal(message)
	if outcome != signalUnknownPID || e.config.Transport == nil || node == e.config.NodeID {
		return outcome, nil
	}
	reply, err := e.config.Transport.Call(ctx, node, transport.Control, protocol.MethodSignal,
		codec.Append(nil, message))
	if err != nil || len(reply) != 1 {
		return signalUnknownPID, context.Cause(ctx)
	}
	return signalOutcome(reply[0]), nil
}

func (e *Engine) serveSignal(request transport.Request) {
	outcome := signalUnknownPID
	if message := new(signal); codec.Decode(request.Payload, message) == nil {
		outcome = e.applySignal(message)
	}
	request.Reply([]byte{byte(outcome)})
}

func (e *Engine) applySignal(message *signal) signalOutcome {
	switch target := e.findSession(message.pid); {
	case target == nil:
		return signalUnknownPID
	case !message.isSuperuser && !slices.Contains(message.roles, target.loginRole.OID) &&
		subtle.ConstantTimeCompare(message.cancelKey, target.cancelKey[:]) != 1:
		return signalDenied
	case message.terminates:
		target.Terminate(jobs.ErrSessionTerminated)
	default:
		target.cancelStatement()
	}
	return signalDelivered
}

// canInspect reports whether the user may see and signal the sessions of role.
func (s *Session) canInspect(role schema.OID) bool {
	return s.getCatalog().CanManageWorkOf(s.settings.GetUser(), role)
}

func (s *Session) newSignal(pid int32, terminates bool) *signal {
	user := s.settings.GetUser()
	isProtected := func(role schema.OID) bool { return !s.canInspect(role) }
	return &signal{pid: pid, terminates: terminates, isSuperuser: s.getCatalog().IsSuperuser(user),
		roles: slices.DeleteFunc(s.getCatalog().ListMemberships(user, true), isProtected)}
}

func newSignalDeniedError(pid int32) error {
	return pgerror.New(pgerrcode.InsufficientPrivilege, "permission denied to signal the session with PID %d", pid)
}

func newSignalFunction(terminates bool) builtin.EvalFunc {
	return func(c *builtin.Context, arguments []types.Value) (types.Value, error) {
		s, err := getSession(c)
		if err != nil {
			return types.Null, err
		}
		message := s.newSignal(int32(arguments[0].Int()), terminates)
		outcome, err := s.engine.sendSignal(c.Ctx, message)
		if outcome == signalDenied {
			return types.Null, newSignalDeniedError(message.pid)
		} else if outcome == signalUnknownPID {
			s.writeNotice("WARNING", pgerror.New(pgerrcode.Warning, "PID %d is not a session of a reachable node",
				message.pid))
		}
		return types.NewBool(outcome == signalDelivered), err
	}
}
