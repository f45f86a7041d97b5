package sql

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/codec"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/types"
)

const (
	// roundTripsBeforeForwarding is how many cross-region round trips a query makes before it is shipped.
	roundTripsBeforeForwarding = 2
	// maxForwardedQueryDuration bounds a forwarded query whose gateway can no longer cancel it.
	maxForwardedQueryDuration = 10 * time.Minute
	// cancellationText, which is not SQL, makes a forwardRequest cancel the forwarded query of its pid.
	cancellationText = "CANCEL"
)

// errQueryForwarded ends the local execution of a query that another region has answered.
var errQueryForwarded = errors.New("sql: the home region has answered the query")

// singleAttempt keeps kv.Store.Forward from waiting for an unreachable node.
var singleAttempt = kv.StatementOptions{UnavailableTimeout: time.Nanosecond}

// forwardableQuery is a running query that is alone in its transaction and has no side effects. It
// may therefore run again, as a new transaction, in the region that holds its rows. The local
// execution waits meanwhile, and continues if that region declines.
type forwardableQuery struct {
	// prepared is nil unless the query may still be forwarded.
	prepared  *prepared
	values    []types.Value
	rowsStart int64
	answer    *result
}

// runQuery runs p, which does not write, as the response to st.
func (s *Session) runQuery(st *step, p *prepared, values []types.Value) (completion, error) {
	q := &s.forwardable
	defer func() { *q = forwardableQuery{} }()
	if s.proxy != nil {
		s.engine.setForwardedQuery(s, true)
		defer s.engine.setForwardedQuery(s, false)
		if err := s.extendTimeout(maxForwardedQueryDuration); err != nil {
			return completion{}, err
		}
	}
	// EXPLAIN ANALYZE would lose the round trips that precede the forwarding.
	isRepeatable := !p.plan.HasSideEffects && p.plan.Command != "EXPLAIN"
	if st.isSingleStatement && s.canForward(p) && isRepeatable && s.transaction.statementOptions.MaxStaleness == 0 {
		*q = forwardableQuery{prepared: p, values: values, rowsStart: s.getWrittenOffset()}
	}
	outcome, err := s.runQueryLocally(st, p, values)
	if !errors.Is(err, errQueryForwarded) {
		return outcome, err
	}
	s.client.Retract(q.rowsStart)
	return s.deliverResult(q.answer, st)
}

// maybeForwardQuery implements exec.Context.BeforeRemoteRead.
func (s *Session) maybeForwardQuery(key []byte) error {
	q := &s.forwardable
	p := q.prepared
	if p == nil {
		return nil
	}
	stats := s.execution.Txn.Stats()
	if stats.CrossRegionRoundTrips < roundTripsBeforeForwarding || stats.Regions&(1<<kv.GetPartition(key).Home) == 0 {
		return nil
	} else if s.proxy != nil {
		return errNotForwardable
	}
	q.prepared = nil
	if !s.isUnflushed(q.rowsStart) || p.plan.returnsRecord() {
		return nil
	}
	ctx, target := s.execution.Ctx, &kv.ForwardError{Key: bytes.Clone(key), IsQuery: true}
	reply, err := s.sendForwardRequest(ctx, p, q.values, target, s.getStatementOptions(0))
	if pgerror.GetCode(err) == pgerror.RegionUnavailable {
		return err
	}
	if err != nil {
		s.engine.cancelForwardedQuery(target, s.pid)
		return context.Cause(ctx)
	}
	answer, err := s.decodeResponse(reply, p.plan)
	switch code := pgerror.GetCode(err); {
	case err == nil:
		q.answer = &answer
		return errQueryForwarded
	case errors.Is(err, errNotForwardable), code == pgerrcode.StatementCompletionUnknown,
		code == pgerrcode.InsufficientResources, code == pgerrcode.AdminShutdown:
		return nil
	}
	return err
}

// cancelForwardedQuery does not wait. Should its request reach a later query of the
// session instead, the query continues at its gateway.
func (e *Engine) cancelForwardedQuery(target *kv.ForwardError, pid int32) {
	e.background.Go(func() {
		// If the request is lost, maxForwardedQueryDuration applies.
		_, _ = e.config.Store.Forward(e.ctx, target, singleAttempt, func() []byte {
			return codec.Append(nil, &forwardRequest{text: []byte(cancellationText), pid: pid})
		})
	})
}

func (e *Engine) setForwardedQuery(proxySession *Session, isRunning bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if isRunning {
		e.forwardedQueries[proxySession] = proxySession.pid
	} else {
		delete(e.forwardedQueries, proxySession)
	}
}

func (e *Engine) declineForwardedQueries(pid int32) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for proxySession, clientPID := range e.forwardedQueries {
		if clientPID == pid {
			proxySession.declineForwarded()
		}
	}
}
