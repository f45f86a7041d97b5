package sql

import (
	"regionsql/internal/base/pgerror"
	"regionsql/internal/hlc"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/sqltxn"
	"regionsql/internal/sql/types"
)

// step is one execution of a statement, or the commit at a Sync if prepared is nil.
type step struct {
	prepared   *prepared
	parameters []types.Value
	formats    Formats
	// readSchema replaces that commit if the step stands for a Parse or Bind message.
	readSchema func() error
	// isRunning is false in Session.currentStep between steps.
	isRunning bool
	// portal and maxRows come from an Execute message. isResumed is set if portal has run before.
	portal    *portal
	maxRows   int64
	isResumed bool
	// describesRows is set in the simple protocol, where rows follow their description.
	describesRows bool
	// laterText holds the statements that follow in a Query message.
	laterText string
	// isLast is set if an implicit transaction commits with this step.
	isLast bool

	copyIn  *rewindableReader
	copyOut *copyEncoder
	// start and end are the offsets of the step's output.
	start, end int64
	// rowCount is that of the command tag, once the step has succeeded.
	rowCount int64
}

func (st *step) getHistory() sqltxn.History {
	if st.prepared == nil || st.prepared.statement == nil {
		return sqltxn.History{}
	}
	return st.prepared.statement.History
}

// completion is the outcome of a statement.
type completion struct {
	// command is "" for an empty query.
	command     string
	rowCount    int64
	isSuspended bool
	// storedRowCount is that of CREATE TABLE AS, whose command includes it.
	storedRowCount int64
	// staleTimestamp is the read timestamp of a bounded-stale query.
	staleTimestamp hlc.Timestamp
	// unfinished runs after the commit.
	unfinished *ddl.Command
	// result may have a row that is known only after the commit.
	result executor.Result
}

func newCompletion(command string) completion {
	return completion{command: command, rowCount: NoRowCount}
}

// runStep runs one step for the client, with its retries and statistics.
func (s *Session) runStep(next *step) error {
	text, request := s.activity.query, sqltxn.Request{IsExtended: !next.describesRows, IsIrreversible: next.isResumed, History: next.getHistory()}
	request.IsLocal = next.portal != nil && next.portal.hasTransactionTime
	if next.prepared != nil {
		text = next.prepared.getReportedText()
	}
	if err := s.markActive(text); err != nil {
		return err
	}
	if s.txn.GetPhase() == sqltxn.Idle {
		s.startTransaction()
		request.IsSingleStatement = next.isLast
	}
	if err := s.admitTransaction(next); err != nil {
		return err
	}
	st := &s.currentStep
	*st = *next
	st.isRunning = true
	s.txn.BeginRequest(request)
	if !s.txn.HasSnapshot() {
		s.replay.reset(false)
	}
	defer s.sender.EndStatement()
	s.beginAttempts(st)
	err := s.attemptStep(st)
	if err != nil {
		err = s.retrySteps(err)
	}
	if err = s.txn.EndAttempts(err); err == nil && s.txn.HasSnapshot() {
		s.replay.addStep(st, s.txn.Request.IsIrreversible, st.prepared == &s.simpleStatement)
	}
	s.stopTimer()
	s.recordStatistics(st, s.txn.EndRequest(), err)
	*st = step{}
	return err
}

// beginAttempts precedes the first attempt of st in a kv.Txn.
func (s *Session) beginAttempts(st *step) {
	st.start = getWrittenOffset(s.client)
	s.txn.BeginAttempts()
}

// attemptStep runs st once.
func (s *Session) attemptStep(st *step) error {
	s.notices = nil
	if st.readSchema != nil {
		if err := s.txn.Sequences.CheckAssignmentsRepeated(); err != nil {
			return err
		}
		return st.readSchema()
	} else if st.prepared == nil {
		return s.commitTransaction()
	}
	if err := s.checkUsable(st.prepared); err != nil {
		return err
	}
	if s.login.isLimitedToRecovery && !st.prepared.statement.isRecovery() {
		if err := s.login.verifyLogin(maxLoginStaleness); err != nil {
			return err
		}
	}
	outcome, err := s.dispatchStep(st)
	if err == nil {
		err = s.txn.Schema.CheckUse()
	}
	if err != nil || !s.commitsAfter(st) {
		err = s.txn.ConfirmOutcome(err)
	}
	if err == nil {
		err = s.finishStatement(st, outcome)
	}
	if err != nil && st.maxRows > 0 && !st.isResumed {
		st.portal.result.close()
	}
	return err
}

func (s *Session) dispatchStep(st *step) (_ completion, err error) {
	defer pgerror.RecoverRaised(&err)
	switch statement := st.prepared.statement; {
	case statement == nil:
		return completion{}, nil
	case st.isResumed:
		return s.resumePortal(st)
	case statement.utility != nil:
		return statement.utility.run(s, st)
	}
	return s.runPlanned(st, st.prepared, st.parameters)
}

func (s *Session) commitsAfter(st *step) bool {
	return st.isLast && s.txn.GetPhase() == sqltxn.Implicit
}

// finishStatement commits before it writes the command tag, so that a client never sees both the
// tag and the failure of a single-statement transaction.
func (s *Session) finishStatement(st *step, outcome completion) error {
	if st == &s.currentStep { // Otherwise later steps have yet to run again.
		if err := s.txn.Sequences.CheckAssignmentsRepeated(); err != nil {
			return err
		}
	}
	if s.commitsAfter(st) {
		if err := s.commitTransaction(); err != nil {
			return err
		}
	}
	if err := outcome.result.WriteCommittedRow(&s.output); err != nil {
		return err
	}
	if outcome.unfinished != nil {
		s.txn.Request.IsIrreversible = true
		if err := outcome.unfinished.Run(s.execution.Ctx); err != nil {
			return err
		}
	}
	st.rowCount = max(outcome.rowCount, 0)
	if outcome.staleTimestamp != 0 {
		s.reportReadTimestamp(outcome.staleTimestamp)
	}
	switch {
	case outcome.isSuspended:
		s.client.WritePortalSuspended()
	case outcome.command == "":
		s.client.WriteEmptyQuery()
	default:
		s.client.WriteCommandTag(outcome.command, outcome.rowCount)
	}
	return nil
}

func (s *Session) reportReadTimestamp(timestamp hlc.Timestamp) {
	s.lastReadTimestamp = timestamp
	s.client.WriteParameterStatus("last_read_timestamp", s.formatLastReadTimestamp())
}
