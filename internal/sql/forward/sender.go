package forward

import (
	"errors"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/sqltxn"
	"regionsql/internal/sql/types"
)

// maxWriteDuration bounds a forwarded write, which its client cannot cancel, from when it is sent. One that
// takes longer is rolled back. It runs at the gateway instead, or after a lock wait as fallback.go says.
const maxWriteDuration = 2 * time.Second

// maxMissingDraws bounds how often a statement is forwarded again with one more sequence value.
const maxMissingDraws = 2

// StatementTimer enforces the statement_timeout of a session.
type StatementTimer interface {
	// GetDeadline returns the end of the running statement's timeout, if it has one.
	GetDeadline() (deadline time.Time, ok bool)
	// CheckDeadline cancels the statement if that has passed.
	CheckDeadline()
}

// Sender forwards the statements of one session.
type Sender struct {
	node     *Node
	executor *executor.Executor
	timer    StatementTimer
	// fallbackKey names the running statement's queue, if any.
	fallbackKey string
	query       watchedQuery
}

// NewSender returns the sender of the session that owns x.
func (n *Node) NewSender(x *executor.Executor, timer StatementTimer) *Sender {
	return &Sender{node: n, executor: x, timer: timer}
}

// Answer is the result of a statement that its home has committed.
type Answer struct {
	Rows     [][]types.Value
	RowCount int64
}

// SendWrite runs plan in the home region of target, in one round trip unless it lacks sequence values or waits long
// for a lock. The transaction has no kv.Txn.
func (s *Sender) SendWrite(plan *executor.Plan, values []types.Value, target *kv.ForwardError) (Answer, error) {
	ctx := s.executor.Context.Ctx
	for drawCount := 0; ; {
		reply, err := s.sendRequest(plan, values, target)
		if err != nil {
			return Answer{}, err
		}
		answer, err := s.decodeResponse(reply, plan)
		if err == nil {
			return answer, nil
		}
		s.timer.CheckDeadline() // The receiver's timer may have fired before this session's.
		if errors.Is(err, errLockWaitInterrupted) && ctx.Err() == nil && !s.tryFallBack(target.Key) {
			continue
		}
		missing, isMissing := errors.AsType[*sqltxn.MissingValueError](err)
		if !isMissing {
			return Answer{}, err
		} else if drawCount == maxMissingDraws || ctx.Err() != nil {
			return Answer{}, ErrDeclined
		}
		drawCount++
		if err := s.executor.Txn.Sequences.DrawMissingValue(missing); err != nil {
			return Answer{}, err
		}
	}
}

// newRequest leaves room for the encoded request in the capacity of its values.
func (s *Sender) newRequest(plan *executor.Plan, values []types.Value) request {
	x, t, source := s.executor, s.executor.Txn, plan.Source.Source
	request := request{
		text: types.NewString(source).Bytes(), declaredTypes: plan.DeclaredTypes, schemaVersion: t.Schema.Catalog.Version,
		database: t.Schema.Resolver.Database, settings: x.Settings.Encode(), gatewayRegion: x.Context.LocalRegion,
		pid: t.ProcessID, draws: t.Sequences.ListDraws(), interruptedWait: t.Waits.Interrupted,
	}
	buffer := make([]byte, 0, len(source)+len(request.settings)+32*(len(values)+4))
	for i, value := range values {
		buffer = types.AppendValue(buffer, plan.ParameterTypes[i].Base(), value)
	}
	request.values = buffer
	return request
}

func (s *Sender) sendRequest(plan *executor.Plan, values []types.Value, target *kv.ForwardError) ([]byte, error) {
	x, t, request := s.executor, s.executor.Txn, s.newRequest(plan, values)
	request.escrow = target.EncodedEscrow
	t.Work.RoundTripCount++
	s.node.forwards.Inc()
	return s.node.executors.Store.Forward(x.Context.Ctx, target, t.NewStatementOptions(0), func() []byte {
		request.unavailableTime, request.sentAtMicros = t.Waits.Unavailable.Total, time.Now().UnixMicro()
		request.timeout = maxWriteDuration
		if deadline, ok := s.timer.GetDeadline(); ok {
			request.timeout = min(request.timeout, time.Until(deadline))
		}
		return codec.Append(request.values[len(request.values):], &request)
	})
}

func (s *Sender) decodeResponse(reply []byte, plan *executor.Plan) (Answer, error) {
	var response response
	t, err := s.executor.Txn, codec.Decode(reply, &response)
	if used := &t.Waits.Unavailable; err == nil && response.interruptedWait.RequestNumber != 0 {
		// The home was available, and the round trips of a long wait must not add up to unavailable_timeout.
		used.Total, used.RoundTrips = max(used.Total-used.RoundTrips, 0), 0
		t.Waits.Interrupted = response.interruptedWait
		return Answer{}, errLockWaitInterrupted
	} else if err == nil && response.isDeclined {
		*used = kv.UnavailableTime{Total: max(used.Total, response.unavailableTime), UpdatedAt: time.Now()}
		if response.missingValue.Sequence != 0 {
			return Answer{}, new(response.missingValue)
		}
		return Answer{}, ErrDeclined
	}
	t.Sequences.SetCurrentValues(response.sequenceValues) // A failure does not undo nextval.
	if err == nil && response.failure.Code != "" {
		return Answer{}, &response.failure
	}
	answer := Answer{RowCount: response.rowCount}
	for data := response.rows; len(data) > 0 && err == nil; {
		row := make([]types.Value, len(plan.Columns))
		data, answer.Rows = data[1:], append(answer.Rows, row)
		for i := 0; i < len(row) && err == nil; i++ {
			row[i], data, err = types.DecodeValue(data, plan.Columns[i].Type.Base())
		}
	}
	if err != nil {
		return answer, pgerror.New(pgerrcode.StatementCompletionUnknown, "cannot decode the reply of the home region: %v", err)
	}
	return answer, nil
}
