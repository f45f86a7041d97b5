package sql

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sessionlock"
	"regionsql/internal/sql/settings"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

// maxForwardedDuration bounds a forwarded write, which its client cannot cancel, from when it is sent. One that
// takes longer is rolled back. It runs at the gateway instead, or after a lock wait as forward_fallback.go says.
const maxForwardedDuration = 2 * time.Second

// maxMissingDraws bounds how often a statement is forwarded again with one more sequence value.
const maxMissingDraws = 2

// missingDrawError declines a forwarded statement that needs a value of sequence at index of its draws.
// Only the gateway draws values, so that they increase for its clients.
type missingDrawError struct {
	sequence schema.OID
	index    int
}

func (e *missingDrawError) Error() string {
	return "sql: the statement needs a sequence value from its gateway"
}
func (e *missingDrawError) Unwrap() error { return errNotForwardable }

// errNotForwardable means that a forwarded statement committed nothing and must run at its
// gateway: it needs the session's state, runs long, returns much, or met another schema version.
var errNotForwardable = errors.New("sql: the statement must run at its gateway")

// forwardRequest is a single-statement transaction with the session state that it may depend on.
type forwardRequest struct {
	text []byte
	// declaredTypes select the plan. values holds the output of types.AppendValue for its parameters.
	declaredTypes []types.Type
	values        []byte
	schemaVersion int64
	database      schema.OID
	// settings is the result of settings.State.Encode.
	settings      []byte
	gatewayRegion kv.RegionID
	pid           int32
	// escrow is kv.ForwardError.EncodedEscrow.
	escrow []byte
	// draws are the sequence values that the gateway's attempt took.
	draws []sequenceValue
	// unavailableTime is the part of unavailable_timeout that the statement has used, here and in the response.
	unavailableTime time.Duration
	// sentAtMicros is the gateway's wall clock.
	sentAtMicros int64
	// timeout is the rest of statement_timeout at sentAtMicros, and at most maxForwardedDuration.
	timeout time.Duration
	// interruptedWait is that of the previous response.
	interruptedWait kv.InterruptedWait
}

// getDeadline returns when the statement must end, unless its commit has been sent by then.
func (r *forwardRequest) getDeadline() time.Time {
	now := time.Now()
	return now.Add(r.timeout - max(now.Sub(time.UnixMicro(r.sentAtMicros)), 0))
}

// getUnavailableTime includes the request's transit, which a new connection or a brief partition prolongs.
// Like a round trip, that counts for at most half of timeout, which also bounds the effect of a clock offset.
func (r *forwardRequest) getUnavailableTime(timeout time.Duration) kv.UnavailableTime {
	now := time.Now()
	transit := min(max(now.Sub(time.UnixMicro(r.sentAtMicros)), 0), timeout/2)
	return kv.UnavailableTime{Total: r.unavailableTime + transit, RoundTrips: transit, UpdatedAt: now}
}

func (r *forwardRequest) Code(c *codec.Codec) {
	codec.Bytes(c, &r.text)
	codec.Slice(c, &r.declaredTypes, func(c *codec.Codec, t *types.Type) {
		codec.Uint(c, &t.OID)
		codec.Int(c, &t.Modifier)
	})
	codec.Bytes(c, &r.values)
	codec.Int(c, &r.schemaVersion)
	codec.Uint(c, &r.database)
	codec.Bytes(c, &r.settings)
	codec.Uint(c, &r.gatewayRegion)
	codec.Int(c, &r.pid)
	codec.Bytes(c, &r.escrow)
	codec.Messages(c, &r.draws)
	codec.Int(c, &r.unavailableTime)
	codec.Int(c, &r.sentAtMicros)
	codec.Int(c, &r.timeout)
	codeInterruptedWait(c, &r.interruptedWait)
}

func codeInterruptedWait(c *codec.Codec, wait *kv.InterruptedWait) {
	codec.Int(c, &wait.RequestNumber)
	codec.Int(c, &wait.StartedAt)
	codec.Int(c, &wait.Duration)
}

func (v *sequenceValue) Code(c *codec.Codec) {
	codec.Uint(c, &v.sequence)
	v.Draw.Code(c)
}

type forwardResponse struct {
	// isDeclined stands for errNotForwardable. Otherwise failure has a code unless the statement committed.
	isDeclined bool
	failure    pgerror.Error
	rowCount   int64
	// rows holds each row as a marker byte and the output of types.AppendValue for its columns.
	rows            []byte
	sequenceValues  []sequenceValue
	unavailableTime time.Duration
	// missingDraw, unless zero, is the reason for isDeclined.
	missingDraw missingDrawError
	// interruptedWait, unless zero, is the lock wait in which a declined statement reached its timeout.
	interruptedWait kv.InterruptedWait
}

func (r *forwardResponse) Code(c *codec.Codec) {
	codec.Bool(c, &r.isDeclined)
	if r.isDeclined {
		codec.Uint(c, &r.missingDraw.sequence)
		codec.Int(c, &r.missingDraw.index)
		codeInterruptedWait(c, &r.interruptedWait)
	}
	e := &r.failure
	codec.String(c, &e.Code)
	if e.Code != "" {
		for _, field := range []*string{
			&e.Message, &e.Detail, &e.Hint, &e.Where, &e.Schema, &e.Table, &e.Column, &e.Constraint,
		} {
			codec.String(c, field)
		}
	}
	codec.Int(c, &r.rowCount)
	codec.Bytes(c, &r.rows)
	codec.Messages(c, &r.sequenceValues)
	codec.Int(c, &r.unavailableTime)
}

// canForward excludes a statement without text, and one whose literals the receiver would read differently.
func (s *Session) canForward(p *prepared) bool { return !p.statement.isInner && !s.needsLiteralEnv(p) }

// disableForwarding keeps the running statement at its gateway, where it has had an effect on the session.
func (s *Session) disableForwarding() {
	s.currentStep.isLocal, s.execution.MayForward = true, false
	if s.execution.Txn != nil {
		s.execution.Txn.DisableForwarding()
	}
}

// returnsRecord reports whether a forwardResponse would lose the field types of a result column.
func (p *compiledPlan) returnsRecord() bool {
	return slices.ContainsFunc(p.Columns, func(column exec.Column) bool {
		return column.Type.Is(types.Record) || column.Type.IsArray() && column.Type.Element().Is(types.Record)
	})
}

// forwardStatement runs p in the home region of target, in one round trip unless it lacks sequence values
// or waits long for a lock.
func (s *Session) forwardStatement(
	st *step, p *prepared, values []types.Value, target *kv.ForwardError,
) (completion, error) {
	for drawCount := 0; ; {
		reply, err := s.sendForwardRequest(s.execution.Ctx, p, values, target, s.getStatementOptions(0))
		if err != nil {
			return completion{}, err
		}
		r, err := s.decodeResponse(reply, p.plan)
		if err == nil {
			st.isIrreversible = true
			var outcome completion
			encodingErr := writeCommittedResult(func() { outcome, err = s.deliverResult(&r, st) })
			return outcome, cmp.Or(encodingErr, err)
		}
		s.handleTimeout() // The receiver's timer may have fired before this session's.
		if errors.Is(err, errLockWaitInterrupted) && s.execution.Ctx.Err() == nil && !s.tryFallBack(target.Key) {
			continue
		}
		missing, isMissing := errors.AsType[*missingDrawError](err)
		if !isMissing || drawCount == maxMissingDraws || s.execution.Ctx.Err() != nil {
			return completion{}, err
		}
		drawCount++
		s.sequences.usedDraws = missing.index
		if _, err := s.drawValue(s.execution.Ctx, s.catalog.GetTable(missing.sequence)); err != nil {
			return completion{}, err
		}
	}
}

func (s *Session) sendForwardRequest(
	ctx context.Context, p *prepared, values []types.Value, target *kv.ForwardError, options kv.StatementOptions,
) ([]byte, error) {
	source := p.statement.Source
	request := forwardRequest{
		text: types.NewString(source).Bytes(), declaredTypes: p.plan.declaredTypes, schemaVersion: s.catalog.Version,
		database: s.database.OID, settings: s.settings.Encode(), gatewayRegion: s.execution.LocalRegion, pid: s.pid,
		draws: s.sequences.draws, escrow: target.EncodedEscrow, interruptedWait: s.interruptedWait,
	}
	buffer := make([]byte, 0, len(source)+len(request.settings)+len(request.escrow)+32*(len(values)+1))
	for i, value := range values {
		buffer = types.AppendValue(buffer, p.plan.ParameterTypes[i].Base(), value)
	}
	request.values = buffer
	s.work.roundTripCount++
	s.engine.metrics.forwards.Inc()
	return s.engine.config.Store.Forward(ctx, target, options, func() []byte {
		request.unavailableTime, request.sentAtMicros = s.unavailableTime.Total, time.Now().UnixMicro()
		request.timeout = maxForwardedDuration
		if a := &s.activity; a.timeoutCause != nil {
			request.timeout = min(request.timeout, time.Until(a.deadline))
		}
		return codec.Append(buffer[len(buffer):], &request)
	})
}

func (s *Session) decodeResponse(reply []byte, plan *compiledPlan) (result, error) {
	var response forwardResponse
	err := codec.Decode(reply, &response)
	if err == nil && response.interruptedWait.RequestNumber != 0 {
		// The home was available, and the round trips of a long wait must not add up to unavailable_timeout.
		used := &s.unavailableTime
		used.Total, used.RoundTrips = max(used.Total-used.RoundTrips, 0), 0
		s.interruptedWait = response.interruptedWait
		return result{}, errLockWaitInterrupted
	} else if err == nil && response.isDeclined {
		s.unavailableTime = kv.UnavailableTime{
			Total: max(s.unavailableTime.Total, response.unavailableTime), UpdatedAt: time.Now(),
		}
		if response.missingDraw.sequence != 0 {
			return result{}, new(response.missingDraw)
		}
		return result{}, errNotForwardable
	}
	for _, v := range response.sequenceValues { // A failure does not undo nextval.
		s.sequences.setValue(v.sequence, v.Value)
	}
	if err == nil && response.failure.Code != "" {
		return result{}, &response.failure
	}
	r := result{command: plan.Command, columns: plan.Columns, rowCount: response.rowCount}
	for data := response.rows; len(data) > 0 && err == nil; {
		row := make([]types.Value, len(plan.Columns))
		data, r.buffered = data[1:], append(r.buffered, row)
		for i := 0; i < len(row) && err == nil; i++ {
			row[i], data, err = types.DecodeValue(data, plan.Columns[i].Type.Base())
		}
	}
	if err != nil {
		return r, pgerror.New(pgerrcode.StatementCompletionUnknown, "cannot decode the reply of the home region: %v",
			err)
	}
	return r, nil
}

// proxy is the Client of a session that runs forwarded statements. A query or DML statement in the
// extended protocol calls only the methods that proxy overrides.
type proxy struct {
	Client
	request  forwardRequest
	response forwardResponse
	database schema.Database
	deadline time.Time
	// encodedSettings are those of the previous request, which the next one usually repeats.
	encodedSettings []byte
}

func (p *proxy) WriteRow(_ *types.Env, columns []exec.Column, _ Formats, row []types.Value) {
	p.response.rows = append(p.response.rows, 0)
	for i, value := range row {
		p.response.rows = types.AppendValue(p.response.rows, columns[i].Type.Base(), value)
	}
}

func (p *proxy) WriteCommandTag(_ string, rowCount int64) { p.response.rowCount = rowCount }
func (p *proxy) GetOffsets() (flushed, written int64)     { return 0, int64(len(p.response.rows)) }
func (p *proxy) Flush() error                             { return errNotForwardable }

func (p *proxy) Retract(offset int64) []byte {
	retracted := p.response.rows[offset:]
	p.response.rows = p.response.rows[:offset]
	return retracted
}

func (e *Engine) newProxySession() *Session {
	client := new(proxy)
	s := e.newSession(client)
	s.proxy, s.database, s.locks = client, &client.database, new(sessionlock.Holder)
	return s
}

// serveForwarded implements kv.ForwardHandler. The statement timeout and the end of ctx interrupt it.
func (e *Engine) serveForwarded(ctx context.Context, request []byte) []byte {
	s := e.proxySessions.Get().(*Session)
	defer e.proxySessions.Put(s)
	response := &s.proxy.response
	stop := context.AfterFunc(ctx, s.declineForwarded)
	err := s.runForwarded(request)
	stop()
	if err != nil {
		s.rollBackTransaction()
		if errors.Is(err, errNotForwardable) || errors.Is(err, errStatementTimeout) {
			response.isDeclined = true
			if s.interruptedWait != s.proxy.request.interruptedWait {
				response.interruptedWait = s.interruptedWait
			}
			if missing, ok := errors.AsType[*missingDrawError](err); ok {
				response.missingDraw = *missing
			}
		} else if failure, ok := errors.AsType[*pgerror.Error](err); ok {
			response.failure = *failure
		} else {
			response.failure = *pgerror.New(pgerrcode.InternalError, "%v", err)
		}
	}
	s.markIdle()
	response.unavailableTime = s.unavailableTime.Total
	for sequence, value := range s.sequences.values {
		current := sequenceValue{sequence: sequence, Draw: table.Draw{Value: value}}
		response.sequenceValues = append(response.sequenceValues, current)
	}
	reply := codec.Append(make([]byte, 0, len(response.rows)+16), response)
	s.interruptedWait = kv.InterruptedWait{}
	s.sequences, s.proxy.request, *response = sessionSequences{}, forwardRequest{}, forwardResponse{}
	return reply
}

// declineForwarded cancels the forwarded statement, even if it is not active yet.
func (s *Session) declineForwarded() {
	s.activity.mutex.Lock()
	defer s.activity.mutex.Unlock()
	s.activity.cancelLocked(errNotForwardable)
}

func (s *Session) runForwarded(encoded []byte) (err error) {
	defer s.RecoverPanic(&err)
	request := &s.proxy.request
	if err := codec.Decode(encoded, request); err != nil {
		return errNotForwardable
	} else if string(request.text) == cancellationText {
		s.engine.declineForwardedQueries(request.pid)
		return nil
	}
	if !bytes.Equal(request.settings, s.proxy.encodedSettings) {
		shipped, err := settings.Decode(request.settings)
		if err != nil {
			return errNotForwardable
		}
		shipped.IdleSessionTimeout = 0
		s.settings.Replace(shipped, shipped)
		s.proxy.encodedSettings = bytes.Clone(request.settings)
	}
	s.pid, s.database.OID, s.sequences.draws = request.pid, request.database, request.draws
	s.unavailableTime = request.getUnavailableTime(s.settings.UnavailableTimeout)
	s.proxy.deadline = request.getDeadline()
	if time.Until(s.proxy.deadline) <= 0 {
		return errNotForwardable
	}
	if len(request.escrow) > 0 {
		s.proxy.response.rowCount, err = s.runCombined()
		if !errors.Is(err, errNotForwardable) {
			return err
		}
	}
	p := &s.simpleStatement
	*p = prepared{declaredTypes: request.declaredTypes}
	p.statement, err = s.engine.findStatement(viewString(request.text))
	if err != nil || p.statement.utility != nil {
		return errNotForwardable
	}
	p.text, s.interruptedWait = p.statement.Source, request.interruptedWait
	return s.runStep(step{prepared: p, isLast: true, isLocal: true})
}

// checkForwardedCommit returns errNotForwardable unless a statement that needs locks may still commit. Its gateway
// holds them, but may have died, been cut off, or given up on the reply. Nil stands for unknown locks.
func (s *Session) checkForwardedCommit(ctx context.Context, txn kv.Txn, locks []sessionlock.Lock) error {
	isLocked, err := s.engine.locks.HasConflictingGrant(ctx, txn, locks, s.getStatementOptions(0))
	if err == nil && (isLocked || time.Until(s.proxy.deadline) <= 0) {
		return errNotForwardable
	}
	return err
}

// decodeShippedParameters returns the parameter values of the forwarded statement, whose plan is plan.
func (s *Session) decodeShippedParameters(plan *compiledPlan) ([]types.Value, error) {
	s.literalValues = s.literalValues[:0]
	data := s.proxy.request.values
	for _, parameterType := range plan.ParameterTypes {
		value, rest, err := types.DecodeValue(data, parameterType.Base())
		if err != nil {
			return nil, errNotForwardable
		}
		s.literalValues, data = append(s.literalValues, value), rest
	}
	return s.literalValues, nil
}
