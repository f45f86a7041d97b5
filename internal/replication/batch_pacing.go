package replication

import (
	"sync/atomic"
	"time"
)

// A batch of proposals costs its syncs and four messages whatever it holds. That matters only once messages
// queue for a processor, so batches are queueDelaysPerBatch queue delays apart, up to maxBatchInterval. Writers
// that leave the processors idle are not delayed. journal/design/one-load-signal.md has the measurements.
const (
	queueDelaysPerBatch = 16
	maxBatchInterval    = 5 * time.Millisecond
)

// A busy node proposes on the ticks at which its groups close timestamps, so that both share their entries and messages.
// That would limit writers that wait for their own commits (journal/design/batch-interval.md).
const (
	// A batch of fullBatchCommandCount commands does not wait.
	fullBatchCommandCount = 96
	// The ticks are suspended after maxIdleBatchCount consecutive batches without a command in their last idleWait.
	idleWait          = time.Millisecond
	maxIdleBatchCount = 4
	tickSuspension    = time.Second
)

// batchPacer decides when commands are proposed.
type batchPacer struct {
	// commandCount is the number of calls to Group.Wake since the last batch, and lastCommandAt the time of the last.
	commandCount, lastCommandAt atomic.Int64
	// hasUrgentCommand makes the next batch due at once.
	hasUrgentCommand atomic.Bool

	// These belong to the proposer.
	idleBatchCount int
	ticksResumeAt  time.Duration
}

// noteCommand counts a command toward the next batch.
func (m *Manager) noteCommand() {
	m.pacer.lastCommandAt.Store(int64(m.readMonotonicClock()))
	if m.pacer.commandCount.Add(1) == fullBatchCommandCount {
		m.expediteBatch()
	}
}

func (m *Manager) expediteBatch() {
	m.pacer.hasUrgentCommand.Store(true)
	m.wakeProposer.Notify()
}

// finishBatch returns the time until which commands wait after a batch that started at startedAt.
func (m *Manager) finishBatch(startedAt time.Duration) time.Duration {
	p := &m.pacer
	p.commandCount.Store(0)
	if startedAt-time.Duration(p.lastCommandAt.Load()) < idleWait {
		p.idleBatchCount = 0
	} else if p.idleBatchCount++; p.idleBatchCount == maxIdleBatchCount {
		p.idleBatchCount, p.ticksResumeAt = 0, startedAt+tickSuspension
	}
	if m.config.IsBusy() && startedAt >= p.ticksResumeAt {
		return m.grid.getNextTick(startedAt, maxBatchInterval)
	}
	return startedAt + min(queueDelaysPerBatch*m.config.GetQueueDelay(), maxBatchInterval)
}
