package sql

import (
	"slices"

	"regionsql/internal/sql/sqltxn"
)

// retrySteps continues after the current step has failed with err. It is the session's only retry loop: after each
// failure the transaction decides whether to restart the step or to replay all steps, and the session retracts their
// output. It returns nil once the current step has succeeded.
func (s *Session) retrySteps(err error) error {
	l, current := &s.replay, &s.currentStep
	// The error of a replay may be that of an earlier step.
	isRedescribable, redescriptionCount := len(l.steps) == 0 && s.followsOnlyDescription(current), 0
	l.repeatedCount, l.separators = len(l.steps), nil
	for st := current; err != nil || st != current; err = s.repeatStep(st) {
		retry := sqltxn.NoRetry
		if err == nil {
			l.finishRepeatedStep()
		} else if retry, err = s.txn.PrepareRetry(err, s.retractStep(st)); retry == sqltxn.RestartStatement {
			continue
		} else if retry == sqltxn.ReplayTransaction {
			l.retractSteps(current)
		}
		if err != nil {
			if redescriptionCount++; !isRedescribable || redescriptionCount == sqltxn.MaxReplays || !s.tryRedescribe(st, err) {
				s.restoreNotices(st)
				s.undoSkippedStatementChanges()
				break
			}
		}
		if st = current; l.repeatedCount < len(l.steps) {
			st = &l.steps[l.repeatedCount]
		}
		s.beginAttempts(st)
	}
	l.separators = nil
	return err
}

// retractStep removes the output of failed, unless the client has received some. It returns the largest retry that
// the client cannot notice.
func (s *Session) retractStep(failed *step) sqltxn.Retry {
	if !isUnflushed(s.client, failed.start) {
		return sqltxn.NoRetry
	}
	s.client.Retract(failed.start)
	if !s.replay.CanReplay() {
		return sqltxn.RestartStatement
	}
	return sqltxn.ReplayTransaction
}

// repeatStep hides the transaction's portals from a recorded step, whose first run has already had its effect on
// them. Otherwise a ROLLBACK TO would close those bound since, and clear the current step's parameters.
func (s *Session) repeatStep(st *step) error {
	s.txn.Request.History = st.getHistory()
	if st != &s.currentStep {
		all := s.portals
		defer func() { s.portals = all }()
		s.portals = all.copyHeld()
	}
	return s.attemptStep(st)
}

// replayBeforeMessage retries the transaction after conflict ended readSchema, which a Parse or Bind needs.
func (s *Session) replayBeforeMessage(readSchema func() error, conflict error) error {
	if err := s.markActive(s.activity.query); err != nil {
		return err
	}
	defer s.stopTimer()
	s.currentStep = step{readSchema: readSchema, isRunning: true, start: getWrittenOffset(s.client)}
	s.txn.Request.IsExtended = true
	defer func() { s.currentStep, s.txn.Request = step{}, sqltxn.Request{} }()
	return s.txn.EndAttempts(s.retrySteps(conflict))
}

// undoSkippedStatementChanges follows a retry. If that has failed at an earlier step than the first attempt, the
// client takes the messages after that step for skipped.
func (s *Session) undoSkippedStatementChanges() {
	l := &s.replay
	if l.repeatedCount == len(l.steps) {
		return
	}
	changes := l.statementChanges
	l.reset(true)
	for _, change := range slices.Backward(changes) {
		if change.stepCount <= l.repeatedCount {
			return
		}
		s.CloseStatement(change.name)
		if change.previous != nil {
			s.statements[change.name] = change.previous
			s.preparedBytes += change.previous.byteCount
		}
	}
}
