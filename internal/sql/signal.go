package sql

import (
	"context"
	"crypto/subtle"
	"slices"

	"github.com/jackc/pgerrcode"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/jobs"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sqlpb"
	"regionsql/internal/sql/types"
	"regionsql/internal/transport"
)

func init() {
	builtin.Define("pg_cancel_backend(int4) bool volatile", newSignalFunction(false))
	builtin.Define("pg_terminate_backend(int4) bool volatile", newSignalFunction(true))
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
	_, _ = e.sendSignal(e.ctx, &sqlpb.Signal{Pid: pid, CancelKey: key}) // The protocol has no response.
}

func (e *Engine) sendSignal(ctx context.Context, message *sqlpb.Signal) (signalOutcome, error) {
	node := getSessionNode(message.Pid)
	outcome := e.applySignal(message)
	if outcome != signalUnknownPID || e.config.Transport == nil || node == e.config.NodeID {
		return outcome, nil
	}
	reply, err := e.config.Transport.Call(ctx, node, transport.Control, protocol.MethodSignal,
		codec.MarshalProtobuf(message))
	if err != nil || len(reply) != 1 {
		return signalUnknownPID, context.Cause(ctx)
	}
	return signalOutcome(reply[0]), nil
}

func (e *Engine) serveSignal(request transport.Request) {
	outcome := signalUnknownPID
	if message := new(sqlpb.Signal); proto.Unmarshal(request.Payload, message) == nil {
		outcome = e.applySignal(message)
	}
	request.Reply([]byte{byte(outcome)})
}

func (e *Engine) applySignal(message *sqlpb.Signal) signalOutcome {
	switch target := e.findSession(message.Pid); {
	case target == nil:
		return signalUnknownPID
	case !message.IsSuperuser && !slices.Contains(message.Roles, uint32(target.loginRole.OID)) &&
		subtle.ConstantTimeCompare(message.CancelKey, target.cancelKey[:]) != 1:
		return signalDenied
	case message.Terminates:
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

func (s *Session) newSignal(pid int32, terminates bool) *sqlpb.Signal {
	user := s.settings.GetUser()
	isProtected := func(role schema.OID) bool { return !s.canInspect(role) }
	return &sqlpb.Signal{Pid: pid, Terminates: terminates, IsSuperuser: s.getCatalog().IsSuperuser(user),
		Roles: codec.ConvertIntegers[uint32](slices.DeleteFunc(s.getCatalog().ListMemberships(user, true), isProtected))}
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
			return types.Null, newSignalDeniedError(message.Pid)
		} else if outcome == signalUnknownPID {
			s.writeNotice("WARNING", pgerror.New(pgerrcode.Warning, "PID %d is not a session of a reachable node",
				message.Pid))
		}
		return types.NewBool(outcome == signalDelivered), err
	}
}
