package sql

import (
	"context"
	"errors"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/sql/ddl"
	"regionsql/internal/sql/types"
)

// maxStatementRestarts bounds the restarts of one statement within a transaction.
const maxStatementRestarts = 100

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
	// isLast is set if an implicit transaction commits with this step, and isSingleStatement if it also began with it.
	isLast, isSingleStatement bool
	// isLocal forbids forwarding, and isIrreversible a second attempt.
	isLocal, isIrreversible bool
	// needsFreshSchema is set once a bounded-stale statement could not be planned at its snapshot.
	needsFreshSchema bool
	// enforcedStaleness is the bound that this attempt has applied. A restart that applied it again would get a new
	// uncertainty limit, and might never pass one.
	enforcedStaleness time.Duration
	// hasSpeculated is set once the statement has failed while it assumed keys to be free.
	hasSpeculated bool

	copyIn  *rewindableReader
	copyOut *copyEncoder
	// start and end are the offsets of the step's output.
	start, end int64
}

// completion is the outcome of a statement.
type completion struct {
	// command is "" for an empty query.
	command     string
	rowCount    int64
	isSuspended bool
	// staleTimestamp is the read timestamp of a bounded-stale query.
	staleTimestamp hlc.Timestamp
	// job runs after the commit.
	job          *ddl.Job
	committedRow committedRow
}

func newCompletion(command string) completion {
	return completion{command: command, rowCount: NoRowCount}
}

// runStep runs one step for the client, with its retries and statistics.
func (s *Session) runStep(next step) error {
	st, text := &s.currentStep, s.activity.query
	*st = next
	st.isRunning = true
	if st.prepared != nil {
		text = st.prepared.getReportedText()
	}
	if err := s.markActive(text); err != nil {
		return err
	}
	if s.transaction.phase == phaseIdle {
		s.startTransaction()
		st.isSingleStatement = st.isLast
	}
	if err := s.admitTransaction(st); err != nil {
		return err
	}
	s.work, s.replay.unreportedRetryCount = statementWork{retryCount: s.replay.unreportedRetryCount}, 0
	s.startRecording(st)
	defer s.leaveFallbackQueue()
	err := s.attemptWithRetries(st)
	if err == nil {
		s.recordStep(st)
	} else {
		err = s.describeConflict(err)
		s.maybeDelayDeadlockVictim(err)
	}
	s.stopTimer()
	s.recordStatistics(st, err)
	*st = (step{})
	if s.proxy == nil {
		s.unavailableTime, s.interruptedWait = kv.UnavailableTime{}, kv.InterruptedWait{}
	}
	return err
}

// attemptStep runs st in the current transaction, restarting it while the client has seen nothing.
func (s *Session) attemptStep(st *step) error {
	st.start, st.enforcedStaleness = s.getWrittenOffset(), 0
	if st.readSchema != nil {
		if err := s.checkAssignmentsRepeated(); err != nil {
			return err
		}
		return st.readSchema()
	} else if st.prepared == nil {
		return s.commitTransaction()
	}
	if err := s.checkUsable(st.prepared); err != nil {
		return err
	}
	if s.isLimitedToRecovery && !st.prepared.statement.isRecovery() {
		if err := s.verifyLogin(maxLoginStaleness); err != nil {
			return err
		}
	}
	state := s.getRestorableState()
	s.sequences.markRestart()
	for restartCount := 0; ; restartCount++ {
		outcome, err := s.dispatchStep(st)
		if err == nil {
			err = s.checkSchemaUse()
		}
		if err == nil {
			err = s.finishStatement(st, outcome)
			if err == nil {
				return nil
			}
		}
		if st.maxRows > 0 && !st.isResumed {
			st.portal.result.close()
		}
		err = s.restartIfSpeculative(st, err)
		if !s.isUnflushed(st.start) {
			return convertRestart(err)
		}
		s.client.Retract(st.start)
		if !errors.Is(err, kv.ErrRestartStatement) || st.isResumed || st.isIrreversible ||
			restartCount == maxStatementRestarts {
			return convertRestart(err)
		}
		if err := context.Cause(s.execution.Ctx); err != nil {
			return err
		}
		s.restoreState(state)
		s.sequences.rewind(s.sequences.restartMark)
		s.work.retryCount++
	}
}

// convertRestart returns the error for the client of a statement that cannot restart.
func convertRestart(err error) error {
	if errors.Is(err, kv.ErrRestartStatement) {
		return pgerror.New(pgerrcode.SerializationFailure, "could not serialize access due to concurrent update")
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

// finishStatement commits before it writes the command tag, so that a client never sees both the
// tag and the failure of a single-statement transaction.
func (s *Session) finishStatement(st *step, outcome completion) error {
	if st == &s.currentStep { // Otherwise later steps have yet to run again.
		if err := s.checkAssignmentsRepeated(); err != nil {
			return err
		}
	}
	if st.isLast && s.transaction.phase == phaseImplicit {
		if err := s.commitTransaction(); err != nil {
			return err
		}
	}
	if err := s.writeCommittedRow(st, outcome.committedRow); err != nil {
		return err
	}
	if outcome.job != nil {
		st.isIrreversible = true
		if err := outcome.job.Run(s.execution.Ctx); err != nil {
			return err
		}
	}
	s.collectStats()
	s.work.rowCount = max(outcome.rowCount, 0)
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

// runPlanned runs p, a query or DML statement, as the response to st.
func (s *Session) runPlanned(st *step, p *prepared, parameters []types.Value) (completion, error) {
	values, err := s.openPlan(st, p, parameters)
	if err != nil {
		return completion{}, err
	}
	if st.copyOut != nil {
		if err := st.copyOut.start(s.client, p.plan.Columns); err != nil {
			return completion{}, err
		}
	} else if st.describesRows && p.plan.ReturnsRows {
		s.client.WriteRowDescription(p.plan.Columns, nil)
	}
	if !p.plan.Writes {
		return s.runQuery(st, p, values)
	}
	rowsStart := s.getWrittenOffset()
	outcome, err := s.runPlanLocally(st, p, values)
	if err == nil {
		return outcome, nil
	}
	target, ok := errors.AsType[*kv.ForwardError](err)
	if !ok {
		return outcome, err
	}
	s.discardTxn()
	if s.isUnflushed(rowsStart) && !st.isIrreversible && !p.plan.returnsRecord() {
		s.client.Retract(rowsStart)
		outcome, err = s.forwardStatement(st, p, values, target)
		if !errors.Is(err, errNotForwardable) {
			return outcome, err
		}
	}
	st.isLocal = true
	return outcome, kv.ErrRestartStatement
}

// openPlan begins a statement in the transaction and sets p.plan, which may then run with the
// returned parameter values.
func (s *Session) openPlan(st *step, p *prepared, parameters []types.Value) ([]types.Value, error) {
	writes := p.predictWrites()
	options := kv.TxnOptions{
		ReadOnly:    st.isSingleStatement && !writes,
		Forwardable: st.isSingleStatement && writes && !st.isLocal && s.canForward(p) && !s.locks.HasGrants(),
	}
	options.IsSingleQuery, options.MaySpeculate = options.ReadOnly, st.maySpeculate(p)
	staleness := s.getStaleness(p.statement, writes || p.plan != nil && p.plan.HasLastingCalls())
	if st.needsFreshSchema {
		// Only a fresh snapshot satisfies the smallest bound, and the query still reports its timestamp.
		staleness = min(staleness, time.Nanosecond)
	}
	if staleness != st.enforcedStaleness {
		s.enforceStalenessBound(staleness)
		st.enforcedStaleness = staleness
	}
	if err := s.beginStatement(options, writes, staleness); err != nil {
		return nil, err
	}
	values, err := s.updatePlan(p, parameters)
	switch {
	case err != nil:
		return nil, s.retryOnFreshSchema(st, err)
	case p.plan.Writes != writes, p.plan.HasLastingCalls() && staleness > 0:
		if st.isSingleStatement {
			s.discardTxn()
		}
		return s.openPlan(st, p, parameters)
	case len(values) < len(p.plan.ParameterTypes):
		return nil, pgerror.New(pgerrcode.UndefinedParameter, "there is no parameter $%d", len(p.plan.ParameterTypes))
	case p.plan.denial != nil:
		return nil, s.retryOnFreshSchema(st, p.plan.denial)
	case (writes || p.plan.HasLastingCalls()) && p.statement.MaxStaleness != "":
		return nil, newMisplacedHintError()
	case writes && s.transaction.isReadOnly && p.plan.Command == "SELECT":
		return nil, s.checkWritable("SELECT that writes or locks rows")
	case writes && s.transaction.isReadOnly:
		return nil, s.checkWritable(p.plan.Command)
	}
	if err := s.specializePlan(p, values); err != nil {
		return nil, err
	}
	// The locks of a single statement end before the client can act on them.
	if writes && !st.isSingleStatement {
		s.execution.Txn.RequireLocks()
	}
	// That includes queries, because a later write may reuse their learned locks.
	if !st.isSingleStatement {
		s.execution.Txn.ExcludeHolds()
	}
	if err := s.useTables(p.plan.tableLocks); err != nil {
		return nil, err
	}
	if err := s.checkSchemaUse(); err != nil {
		return nil, err
	}
	// A deferred move may restart the statement, which a session-level lock rules out.
	if p.plan.HasAdvisoryCalls() && len(p.plan.Accesses) > 0 {
		if err := s.execution.Txn.CompleteRefresh(s.execution.Ctx); err != nil {
			return nil, err
		}
	}
	return values, p.checkResultType()
}

// retryOnFreshSchema returns the error for a statement whose planning failed with planErr. A bounded-stale one
// restarts at a lagging replica's snapshot, which may precede the table, column or grant that it needs.
func (s *Session) retryOnFreshSchema(st *step, planErr error) error {
	isStale := s.transaction.statementOptions.MaxStaleness > 0
	if !isStale || s.work.retryCount == 0 || st.needsFreshSchema {
		return planErr
	}
	st.needsFreshSchema = true
	return kv.ErrRestartStatement
}

func (s *Session) startPlan(p *prepared, values []types.Value) (result, error) {
	s.transaction.hasAccessedTables = s.transaction.hasAccessedTables || len(p.plan.Accesses) > 0
	s.execution.LiteralEnv = s.getLiteralEnv(p)
	defer func() { s.execution.LiteralEnv = nil }()
	cursor, err := p.plan.Start(&s.execution, values)
	return result{command: p.plan.Command, columns: p.plan.Columns, cursor: cursor,
		options: s.transaction.statementOptions}, err
}

// startSuspendablePlan is startPlan for a query between whose rows other statements may run.
func (s *Session) startSuspendablePlan(p *prepared, values []types.Value) (result, error) {
	s.execution.MaySuspend = true
	defer func() { s.execution.MaySuspend = false }()
	return s.startPlan(p, values)
}

func (s *Session) runPlanLocally(st *step, p *prepared, values []types.Value) (outcome completion, err error) {
	if p.plan.batchesLocks && st.maxRows == 0 && !s.lockBatch.isOpen {
		return s.runPlanInLockBatch(st, p, values)
	}
	s.execution.AcceptsCommittedRow = s.acceptsCommittedRow(st, p.plan)
	var r result
	// The commit drops a portal, so one that is suspended by the last step needs no snapshot.
	if isFinal := st.isLast && s.transaction.phase == phaseImplicit; st.maxRows > 0 && !isFinal {
		r, err = s.startPortalResult(p, values, st.maxRows)
	} else if st.maxRows > 0 && p.plan.HasAdvisoryCalls() {
		r, err = s.startSuspendablePlan(p, values)
	} else {
		r, err = s.startPlan(p, values)
	}
	deferredRow := s.takeCommittedRow(p.plan)
	isStale := r.options.MaxStaleness > 0
	if err == nil {
		outcome, err = s.deliverResult(&r, st)
	}
	r.close()
	outcome.committedRow = deferredRow
	if isStale {
		outcome.staleTimestamp = s.execution.Txn.ReadTimestamp()
	}
	if s.transaction.isSnapshotOutdated {
		s.renewUnusedSnapshot()
	}
	return outcome, err
}
