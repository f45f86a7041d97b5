package sql

import (
	"bytes"
	"slices"

	"regionsql/internal/base/memory"
	"regionsql/internal/sql/types"
)

const (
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
	client Client
	// isBroken is set once the transaction can no longer be replayed.
	isBroken bool

	steps      []step `prefetch:"follow"`
	parameters []types.Value
	byteCount  int
	meter      memory.Meter

	// statementChanges are the Parse and Close messages between the steps.
	statementChanges []statementChange
	// repeatedCount is the number of steps that the latest retry has completed.
	repeatedCount int
	// separators is set during a replay. Element i has the messages after the output of steps[i], such as BindComplete.
	separators [][]byte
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

// CanReplay implements sqltxn.Client: the client has been sent no result of the recorded steps.
func (l *replayLog) CanReplay() bool {
	return !l.isBroken && (len(l.steps) == 0 || isUnflushed(l.client, l.steps[0].start))
}

// retractSteps removes the output of all steps, up to that of failed, which follows the recorded ones.
func (l *replayLog) retractSteps(failed *step) {
	start := failed.start
	if len(l.steps) > 0 {
		start = l.steps[0].start
	}
	output := l.client.Retract(start)
	if l.repeatedCount = 0; l.separators != nil {
		return
	}
	output, l.separators = bytes.Clone(output), make([][]byte, len(l.steps))
	for i, end := len(l.steps)-1, failed.start; i >= 0; i, end = i-1, l.steps[i].start {
		l.separators[i] = output[l.steps[i].end-start : end-start]
	}
}

// isRepeatingStep reports whether one of the recorded steps is running again.
func (l *replayLog) isRepeatingStep() bool {
	return l.separators != nil && l.repeatedCount < len(l.steps)
}

// isAtFirstStep reports whether no step before the running one has used data.
func (l *replayLog) isAtFirstStep() bool {
	return !l.isBroken && (len(l.steps) == 0 || l.isRepeatingStep() && l.repeatedCount == 0)
}

// finishRepeatedStep follows the success of the next recorded step in a replay.
func (l *replayLog) finishRepeatedStep() {
	// The output may have another length now, and a later step may need another replay.
	l.steps[l.repeatedCount].end = getWrittenOffset(l.client)
	l.client.Restore(l.separators[l.repeatedCount])
	l.repeatedCount++
}

// addStep is called after st succeeded in a transaction that goes on. isScratch is set if the next statement reuses
// st.prepared.
func (l *replayLog) addStep(st *step, isIrreversible, isScratch bool) {
	if l.isBroken {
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
	isRepeatable := !isIrreversible && !canSuspend
	if st.isLast || !isRepeatable || !l.CanReplay() || l.byteCount > maxReplayBytes ||
		l.meter.Add(byteCount+recordedStepBytes) != nil {
		l.reset(true)
		return
	}
	recorded := *st
	recorded.end, recorded.portal, recorded.maxRows = getWrittenOffset(l.client), nil, 0
	l.parameters = append(l.parameters, st.parameters...)
	recorded.parameters = l.parameters[len(l.parameters)-len(st.parameters):]
	if isScratch {
		saved := *st.prepared
		saved.literals, saved.declaredTypes = slices.Clone(saved.literals), slices.Clone(saved.declaredTypes)
		recorded.prepared = &saved
	}
	l.steps = append(l.steps, recorded)
}

// recordStatementChange is called before the prepared statement name is created or closed.
func (l *replayLog) recordStatementChange(name string, previous *prepared) {
	if len(l.steps) == 0 {
		return
	}
	l.statementChanges = append(l.statementChanges, statementChange{len(l.steps), name, previous})
	// addStep has counted the statement of the last step, which a pipeline of unnamed statements closes.
	if previous != nil && previous != l.steps[len(l.steps)-1].prepared {
		l.byteCount += previous.byteCount + recordedStepBytes
	}
	if l.byteCount > maxReplayBytes {
		l.reset(true)
	}
}
