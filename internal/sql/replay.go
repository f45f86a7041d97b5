package sql

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"time"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/sessionlock"
	"regionsql/internal/sql/types"
)

const (
	// maxReplays bounds the server-side retries of one step's transaction.
	maxReplays = 50
	// The first immediateReplays retries do not wait. Each later one waits replayDelayStep longer.
	immediateReplays = 2
	replayDelayStep  = 2 * time.Millisecond
	// maxReplayBytes bounds the input of the recorded steps. The flush of their output bounds their number.
	maxReplayBytes = maxRewindBytes
	// recordedStepBytes is the memory of a recorded step without its input.
	recordedStepBytes = 512
	// maxIdleReplayValues bounds the capacity that a replayLog keeps between transactions.
	maxIdleReplayValues = 64
)

// replayLog holds the steps of a transaction from the first one that used data, for as long as the
// client has seen none of their output. After a conflict they run again in a new kv.Txn.
type replayLog struct {
	// isBroken is set once the transaction can no longer be replayed.
	isBroken bool
	// The state of the transaction before the first step.
	phase      phase
	state      restorableState
	savepoints []savepoint
	sequences  sequenceMark
	lockCount  int

	steps      []step
	parameters []types.Value
	byteCount  int
	meter      memory.Meter

	// statementChanges are the Parse and Close messages between the steps.
	statementChanges []statementChange
	// repeatedCount is the number of steps that the latest retry has completed.
	repeatedCount int
	// unreportedRetryCount counts the retries between steps. The statistics of the next step include them.
	unreportedRetryCount int64
}

// statementChange follows stepCount steps. previous is nil if it has created the prepared statement name.
type statementChange struct {
	stepCount int
	name      string
	previous  *prepared
}

func (l *replayLog) reset(isBroken bool) {
	l.isBroken = isBroken
	if len(l.steps) == 0 {
		return
	}
	l.statementChanges = nil
	clear(l.steps)
	clear(l.parameters)
	l.steps, l.parameters, l.byteCount = l.steps[:0], l.parameters[:0], 0
	if max(cap(l.steps), cap(l.parameters)) > maxIdleReplayValues {
		l.steps, l.parameters = nil, nil
	}
}

// recordFlush is called when the client is about to see all output so far.
func (l *replayLog) recordFlush() {
	if len(l.steps) > 0 {
		l.reset(true)
	}
}

// startRecording is called before st runs.
func (s *Session) startRecording(st *step) {
	l, t := &s.replay, &s.transaction
	if s.proxy == nil && (s.execution.Txn == nil || l.isBroken) {
		s.sequences.forgetCalls()
	}
	if s.execution.Txn == nil {
		l.reset(false)
		l.sequences, l.lockCount = s.sequences.takeMark(), s.locks.CountTransactionLocks()
		l.phase, l.state, l.savepoints = t.phase, s.getRestorableState(), slices.Clip(t.savepoints)
	}
	if st.isResumed {
		st.isIrreversible = true
	}
}

// isReplayFlushed reports whether the client has been sent a result of the recorded steps.
func (s *Session) isReplayFlushed() bool {
	return len(s.replay.steps) > 0 && !s.isUnflushed(s.replay.steps[0].start)
}

// recordStep is called after st succeeded.
func (s *Session) recordStep(st *step) {
	l := &s.replay
	if s.execution.Txn == nil || l.isBroken {
		return
	}
	byteCount := len(st.prepared.text)
	for _, value := range st.parameters {
		byteCount += value.MemorySize()
	}
	if st.copyIn != nil {
		byteCount += len(st.copyIn.kept)
	}
	l.byteCount += byteCount
	canSuspend := st.maxRows > 0 && (st.prepared.returnsRows || st.prepared.statement.isDescribedUtility())
	isRepeatable := !st.isIrreversible && !canSuspend
	if st.isLast || !isRepeatable || s.isReplayFlushed() || l.byteCount > maxReplayBytes ||
		l.meter.Add(byteCount+recordedStepBytes) != nil {
		l.reset(true)
		return
	}
	recorded := *st
	recorded.end, recorded.portal, recorded.maxRows = s.getWrittenOffset(), nil, 0
	l.parameters = append(l.parameters, st.parameters...)
	recorded.parameters = l.parameters[len(l.parameters)-len(st.parameters):]
	if st.prepared == &s.simpleStatement {
		saved := *st.prepared
		saved.literals, saved.declaredTypes = slices.Clone(saved.literals), slices.Clone(saved.declaredTypes)
		recorded.prepared = &saved
	}
	l.steps = append(l.steps, recorded)
}

// replaySteps retries the transaction after failed ended in conflict, if the client has seen none of
// its results. The messages between the outputs of the steps, such as BindComplete, are kept.
func (s *Session) replaySteps(failed *step, conflict error) error {
	l := &s.replay
	if !s.canReplay(failed, conflict) {
		return conflict
	}
	start := failed.start
	if len(l.steps) > 0 {
		start = l.steps[0].start
	}
	if !s.isUnflushed(start) {
		return conflict
	}
	// separators[i] follows the output of l.steps[i].
	output, separators := bytes.Clone(s.client.Retract(start)), make([][]byte, len(l.steps))
	for i, end := len(l.steps)-1, failed.start; i >= 0; i, end = i-1, l.steps[i].start {
		separators[i] = output[l.steps[i].end-start : end-start]
	}
	defer s.locks.ReleaseRetainedLocks()
	err := conflict
	for attempt := 0; attempt < maxReplays && s.canReplay(failed, err) && s.isUnflushed(start); attempt++ {
		s.client.Retract(start)
		s.discardTxn()
		s.transaction.phase, s.transaction.savepoints = l.phase, l.savepoints
		s.transaction.isSentAtOnce = s.transaction.isSentAtOnce || isOverBudget(err)
		s.locks.ReleaseTableUsesAfter(l.lockCount) // A LOCK TABLE that waits for those may have caused err.
		s.restoreState(l.state)
		s.sequences.rewind(l.sequences)
		s.work.retryCount++
		l.repeatedCount = 0
		err = ctxtime.Sleep(s.execution.Ctx, time.Duration(attempt+1-immediateReplays)*replayDelayStep)
		if err == nil {
			err = s.attemptSteps(separators, failed)
		}
	}
	s.undoSkippedStatementChanges()
	return err
}

// recordStatementChange is called before the prepared statement name is created or closed.
func (s *Session) recordStatementChange(name string) {
	l := &s.replay
	if len(l.steps) == 0 {
		return
	}
	previous := s.statements[name]
	l.statementChanges = append(l.statementChanges, statementChange{len(l.steps), name, previous})
	// recordStep has counted the statement of the last step, which a pipeline of unnamed statements closes.
	if previous != nil && previous != l.steps[len(l.steps)-1].prepared {
		l.byteCount += previous.byteCount + recordedStepBytes
	}
	if l.byteCount > maxReplayBytes {
		l.reset(true)
	}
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

// replayBeforeMessage retries the transaction after conflict ended readSchema, which a Parse or Bind needs.
func (s *Session) replayBeforeMessage(readSchema func() error, conflict error) error {
	if err := s.markActive(s.activity.query); err != nil {
		return err
	}
	defer s.stopTimer()
	st := &s.currentStep
	*st = step{readSchema: readSchema, isRunning: true, start: s.getWrittenOffset()}
	defer func() { *st = step{} }()
	s.work.retryCount = 0
	err := s.replaySteps(st, conflict)
	s.replay.unreportedRetryCount += s.work.retryCount
	return s.describeConflict(err)
}

func (s *Session) canReplay(failed *step, err error) bool {
	switch {
	case s.replay.isBroken || failed.isIrreversible:
		return false
	case isOverBudget(err):
		return s.isCommitReceived(failed)
	}
	return pgerror.IsRetryable(err) && !errors.Is(err, sessionlock.ErrDeadlock)
}

func (s *Session) attemptSteps(separators [][]byte, last *step) error {
	if err := s.attemptRecordedSteps(separators); err != nil {
		return err
	}
	return s.attemptStep(last)
}

// attemptRecordedSteps hides the transaction's portals from the steps, whose first run has already had its
// effect on them. Otherwise a ROLLBACK TO would close those bound since, and clear the failed step's parameters.
func (s *Session) attemptRecordedSteps(separators [][]byte) error {
	unnamed, named := s.unnamedPortal, s.portals
	defer func() { s.unnamedPortal, s.portals = unnamed, named }()
	s.unnamedPortal, s.portals = portal{}, maps.Clone(named)
	maps.DeleteFunc(s.portals, func(_ string, p *portal) bool { return !p.isHeld })
	for i, separator := range separators {
		recorded := &s.replay.steps[i]
		if err := s.attemptStep(recorded); err != nil {
			return err
		}
		// The output may have another length now, and a later step may need another replay.
		recorded.end = s.getWrittenOffset()
		s.client.Restore(separator)
		s.replay.repeatedCount++
	}
	return nil
}
