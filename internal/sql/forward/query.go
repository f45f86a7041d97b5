package forward

import (
	"bytes"
	"context"
	"errors"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/types"
)

const (
	// roundTripsBeforeForwarding is how many cross-region round trips a query makes before it is shipped.
	roundTripsBeforeForwarding = 2
	// maxQueryDuration bounds a forwarded query whose gateway can no longer cancel it.
	maxQueryDuration = 10 * time.Minute
	// cancellationText, which is not SQL, makes a request cancel the forwarded query of its pid.
	cancellationText = "CANCEL"
)

// singleAttempt keeps kv.Store.Forward from waiting for an unreachable node.
var singleAttempt = kv.StatementOptions{UnavailableTimeout: time.Nanosecond}

// AnsweredError ends the local execution of a query that another region has answered. The answer replaces its rows.
type AnsweredError struct{ Answer }

func (*AnsweredError) Error() string { return "forward: the home region has answered the query" }

// Output is the sink of a query that may be forwarded.
type Output interface {
	// CanRetractRows reports whether the client has received none of the rows.
	CanRetractRows() bool
}

// watchedQuery is a running query that is alone in its transaction and has no side effects. It
// may therefore run again, as a new transaction, in the region that holds its rows. The local
// execution waits meanwhile, and continues if that region declines.
type watchedQuery struct {
	sender *Sender
	plan   *executor.Plan
	values []types.Value
	output Output
	// staysAtGateway is set once the query may no longer be forwarded whole.
	staysAtGateway bool
}

// WatchQuery returns the observer for such a query, which ends it with an *AnsweredError once it has forwarded it.
func (s *Sender) WatchQuery(plan *executor.Plan, values []types.Value, output Output) exec.RemoteReadObserver {
	s.query = watchedQuery{sender: s, plan: plan, values: values, output: output}
	return &s.query
}

// isWorthForwarding reports whether a query with stats should run in the home of key, which it is about to read.
func isWorthForwarding(stats kv.Stats, key []byte) bool {
	return stats.CrossRegionRoundTrips >= roundTripsBeforeForwarding && stats.Regions&(1<<kvkey.GetPartition(key).Home) != 0
}

func (q *watchedQuery) ObserveRemoteRead(key []byte) error {
	s, plan := q.sender, q.plan
	if q.staysAtGateway || !isWorthForwarding(s.executor.Context.Txn.Stats(), key) {
		return nil
	}
	if q.staysAtGateway = true; !q.output.CanRetractRows() {
		return nil
	}
	target := &kv.ForwardError{Key: bytes.Clone(key), IsQuery: true}
	reply, err := s.sendRequest(plan, q.values, target)
	if pgerror.GetCode(err) == pgerror.RegionUnavailable {
		return err
	} else if err != nil {
		s.node.cancelQuery(target, s.executor.Txn.ProcessID)
		return context.Cause(s.executor.Context.Ctx)
	}
	answer, err := s.decodeResponse(reply, plan)
	switch code := pgerror.GetCode(err); {
	case err == nil:
		return &AnsweredError{answer}
	case errors.Is(err, ErrDeclined), code == pgerrcode.StatementCompletionUnknown,
		code == pgerrcode.InsufficientResources, code == pgerrcode.AdminShutdown:
		return nil
	}
	return err
}
