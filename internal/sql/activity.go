package sql

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/settings"
	"regionsql/internal/sql/sqltxn"
)

// maxReportedQueryBytes bounds the text that an idle session keeps for pg_stat_activity.
const maxReportedQueryBytes = 4096

var (
	errCancelled              = pgerror.New(pgerrcode.QueryCanceled, "canceling statement due to user request")
	errStatementTimeout       = pgerror.New(pgerrcode.QueryCanceled, "canceling statement due to statement timeout")
	errIdleTransactionTimeout = pgerror.New(pgerrcode.IdleInTransactionSessionTimeout,
		"terminating connection due to idle-in-transaction timeout")
	errIdleSessionTimeout = pgerror.New(pgerrcode.IdleSessionTimeout,
		"terminating connection due to idle-session timeout")
)

// activity is the part of a session that other goroutines use. The session keeps one context and
// one timer for all of its statements, and replaces the context only after it was cancelled.
type activity struct {
	// unavailableTimeout is the setting at the start of the latest statement.
	unavailableTimeout atomic.Int64

	client Client
	// lastEnd is when the latest statement ended. Only the session's goroutine uses it.
	lastEnd time.Time

	mutex sync.Mutex
	// Only the session's goroutine writes the report, so that goroutine reads it without the mutex.
	activityReport
	cancel      context.CancelCauseFunc
	isCancelled bool
	// termination ends the connection. idleTermination becomes it outside a transaction.
	termination, idleTermination error

	timer *time.Timer
	// timeoutCause, unless nil, takes effect at deadline: it cancels an active session's statement
	// and terminates an idle session.
	timeoutCause error
	deadline     time.Time
}

// activityReport is what pg_stat_activity shows.
type activityReport struct {
	isActive                                  bool
	phase                                     sqltxn.Phase
	query                                     string
	settings                                  *settings.Values
	transactionStart, queryStart, stateChange time.Time
}

// markActive starts the statement text and its timeout. It fails if the request was cancelled.
func (s *Session) markActive(text string) error {
	now, a := time.Now(), &s.activity
	s.execution.StatementTime = now
	if s.txn.GetPhase() == sqltxn.Idle && !s.hasStartTime {
		s.execution.TransactionTime = now
	}
	if len(text) > maxReportedQueryBytes {
		text = strings.ToValidUTF8(strings.Clone(text[:maxReportedQueryBytes]), "")
	}
	if !a.isActive {
		s.engine.node.ActiveCount.Add(1)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isActive, a.query, a.transactionStart, a.queryStart, a.stateChange = true, text,
		s.execution.TransactionTime, now, now
	a.unavailableTimeout.Store(int64(s.settings.UnavailableTimeout))
	a.setTimerLocked(s.settings.StatementTimeout, errStatementTimeout)
	if a.isCancelled {
		return context.Cause(s.execution.Ctx)
	}
	return nil
}

// resetContext gives the following statements a context that is not cancelled.
func (s *Session) resetContext() {
	ctx := kv.WithOutcomeContext(context.Background(), func() context.Context {
		if s.locks.holder == nil {
			return nil
		}
		return s.locks.holder.GetLeaseContext()
	})
	// So every transaction that a statement runs beside its own has the session's timeout.
	ctx = kv.WithUnavailableTimeoutFrom(ctx, func() time.Duration { return time.Duration(s.activity.unavailableTimeout.Load()) })
	s.execution.Ctx, s.activity.cancel = context.WithCancelCause(ctx)
}

func (s *Session) markIdle() {
	a := &s.activity
	if a.isActive {
		s.engine.node.ActiveCount.Add(-1)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isActive, a.phase, a.settings, a.stateChange = false, s.txn.GetPhase(), s.settings.Values, a.lastEnd
	if a.isCancelled && a.termination == nil {
		s.resetContext()
		a.isCancelled = false
	}
	if a.phase != sqltxn.Idle {
		s.setTimerLocked(s.settings.IdleTransactionTimeout, errIdleTransactionTimeout)
	} else if a.idleTermination != nil {
		s.terminateLocked(a.idleTermination)
	} else {
		s.setTimerLocked(s.settings.IdleSessionTimeout, errIdleSessionTimeout)
	}
}

// setTimerLocked replaces the pending timeout. A timeout of zero is none.
func (a *activity) setTimerLocked(timeout time.Duration, cause error) {
	if timeout > 0 {
		a.timeoutCause, a.deadline = cause, time.Now().Add(timeout)
		if a.timer == nil {
			a.timer = time.AfterFunc(timeout, a.CheckDeadline)
		} else {
			a.timer.Reset(timeout)
		}
	} else if a.timeoutCause != nil {
		a.timeoutCause = nil
		a.timer.Stop()
	}
}

// GetDeadline implements forward.StatementTimer.
func (a *activity) GetDeadline() (deadline time.Time, ok bool) {
	return a.deadline, a.timeoutCause != nil
}

func (a *activity) stopTimer() {
	if a.timeoutCause != nil {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		a.setTimerLocked(0, nil)
	}
}

// CheckDeadline implements forward.StatementTimer.
func (a *activity) CheckDeadline() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch {
	case a.timeoutCause == nil || time.Now().Before(a.deadline): // The timer fired for an earlier timeout.
	case a.isActive:
		a.cancelLocked(a.timeoutCause)
	default:
		a.terminateLocked(a.timeoutCause)
	}
}

func (a *activity) cancelLocked(cause error) {
	a.isCancelled = true
	a.cancel(cause)
}

func (a *activity) terminateLocked(cause error) {
	if a.termination == nil {
		a.termination = cause
		a.cancelLocked(cause)
		a.client.Interrupt()
	}
}

// The remaining methods may be called from any goroutine.

func (a *activity) cancelStatement() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isActive {
		a.cancelLocked(errCancelled)
	}
}

// Terminate cancels the running statement and interrupts the client, whose goroutine then finds
// cause through GetTermination.
func (a *activity) Terminate(cause error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.terminateLocked(cause)
}

// TerminateWhenIdle calls Terminate as soon as the session is outside a transaction.
func (a *activity) TerminateWhenIdle(cause error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.idleTermination = cause
	if !a.isActive && a.phase == sqltxn.Idle {
		a.terminateLocked(cause)
	}
}

// GetTermination returns the reason for which the connection must end, or nil.
func (a *activity) GetTermination() error {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.termination
}

func (a *activity) getReport() activityReport {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.activityReport
}

// IsActiveSince reports whether a statement that began before start is still running.
func (a *activity) IsActiveSince(start time.Time) bool {
	report := a.getReport()
	return report.isActive && report.queryStart.Before(start)
}
