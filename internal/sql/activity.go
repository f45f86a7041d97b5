package sql

import (
	"context"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/settings"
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
	phase                                     phase
	query                                     string
	settings                                  *settings.Values
	transactionStart, queryStart, stateChange time.Time
}

// markActive starts the statement text and its timeout. It fails if the request was cancelled.
func (s *Session) markActive(text string) error {
	now, a := time.Now(), &s.activity
	s.execution.StatementTime = now
	if s.transaction.phase == phaseIdle && !s.transaction.hasStartTime {
		s.execution.TransactionTime = now
	}
	if len(text) > maxReportedQueryBytes {
		text = strings.ToValidUTF8(strings.Clone(text[:maxReportedQueryBytes]), "")
	}
	if !a.isActive {
		s.engine.activeCount.Add(1)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isActive, a.query, a.transactionStart, a.queryStart, a.stateChange = true, text,
		s.execution.TransactionTime, now, now
	timeout := s.settings.StatementTimeout
	if s.proxy != nil {
		timeout = max(s.proxy.deadline.Sub(now), time.Nanosecond)
	}
	s.setTimerLocked(timeout, errStatementTimeout)
	if a.isCancelled {
		return context.Cause(s.execution.Ctx)
	}
	return nil
}

// resetContext gives the following statements a context that is not cancelled.
func (s *Session) resetContext() {
	ctx := kv.WithOutcomeContext(context.Background(), func() context.Context {
		if s.locks == nil {
			return nil
		}
		return s.locks.GetLeaseContext()
	})
	s.execution.Ctx, s.activity.cancel = context.WithCancelCause(ctx)
}

func (s *Session) markIdle() {
	a := &s.activity
	if a.isActive {
		s.engine.activeCount.Add(-1)
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.isActive, a.phase, a.settings, a.stateChange = false, s.transaction.phase, s.settings.Values, s.work.endTime
	if a.isCancelled && a.termination == nil {
		s.resetContext()
		a.isCancelled = false
	}
	if a.phase != phaseIdle {
		s.setTimerLocked(s.settings.IdleTransactionTimeout, errIdleTransactionTimeout)
	} else if a.idleTermination != nil {
		s.terminateLocked(a.idleTermination)
	} else {
		s.setTimerLocked(s.settings.IdleSessionTimeout, errIdleSessionTimeout)
	}
}

// setTimerLocked replaces the pending timeout. A timeout of zero is none.
func (s *Session) setTimerLocked(timeout time.Duration, cause error) {
	a := &s.activity
	if timeout > 0 {
		a.timeoutCause, a.deadline = cause, time.Now().Add(timeout)
		if a.timer == nil {
			a.timer = time.AfterFunc(timeout, s.handleTimeout)
		} else {
			a.timer.Reset(timeout)
		}
	} else if a.timeoutCause != nil {
		a.timeoutCause = nil
		a.timer.Stop()
	}
}

// extendTimeout lets the running statement take another timeout, unless it was already cancelled.
func (s *Session) extendTimeout(timeout time.Duration) error {
	s.activity.mutex.Lock()
	defer s.activity.mutex.Unlock()
	s.setTimerLocked(timeout, errStatementTimeout)
	return context.Cause(s.execution.Ctx)
}

func (s *Session) stopTimer() {
	if a := &s.activity; a.timeoutCause != nil {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		s.setTimerLocked(0, nil)
	}
}

func (s *Session) handleTimeout() {
	a := &s.activity
	a.mutex.Lock()
	defer a.mutex.Unlock()
	switch {
	case a.timeoutCause == nil || time.Now().Before(a.deadline): // The timer fired for an earlier timeout.
	case a.isActive:
		a.cancelLocked(a.timeoutCause)
	default:
		s.terminateLocked(a.timeoutCause)
	}
}

func (a *activity) cancelLocked(cause error) {
	a.isCancelled = true
	a.cancel(cause)
}

func (s *Session) terminateLocked(cause error) {
	if a := &s.activity; a.termination == nil {
		a.termination = cause
		a.cancelLocked(cause)
		s.client.Interrupt()
	}
}

// The remaining methods may be called from any goroutine.

func (s *Session) cancelStatement() {
	s.activity.mutex.Lock()
	defer s.activity.mutex.Unlock()
	if s.activity.isActive {
		s.activity.cancelLocked(errCancelled)
	}
}

// Terminate cancels the running statement and interrupts the client, whose goroutine then finds
// cause through GetTermination.
func (s *Session) Terminate(cause error) {
	s.activity.mutex.Lock()
	defer s.activity.mutex.Unlock()
	s.terminateLocked(cause)
}

// TerminateWhenIdle calls Terminate as soon as the session is outside a transaction.
func (s *Session) TerminateWhenIdle(cause error) {
	a := &s.activity
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.idleTermination = cause
	if !a.isActive && a.phase == phaseIdle {
		s.terminateLocked(cause)
	}
}

// GetTermination returns the reason for which the connection must end, or nil.
func (s *Session) GetTermination() error {
	s.activity.mutex.Lock()
	defer s.activity.mutex.Unlock()
	return s.activity.termination
}

func (s *Session) getReport() activityReport {
	s.activity.mutex.Lock()
	defer s.activity.mutex.Unlock()
	return s.activity.activityReport
}

// IsActiveSince reports whether a statement that began before start is still running.
func (s *Session) IsActiveSince(start time.Time) bool {
	report := s.getReport()
	return report.isActive && report.queryStart.Before(start)
}
