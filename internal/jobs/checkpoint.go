package jobs

import (
	"context"
	"encoding/binary"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
)

// A job commits one checkpoint per home and interval, whatever the number of its workers. The interval grows with the
// size of the checkpoint, because every node receives it.
const (
	minCheckpointInterval    = 5 * time.Second
	maxCheckpointInterval    = 30 * time.Second
	checkpointBytesPerSecond = 1 << 10
)

// task is a span that remains to be processed.
type task struct {
	span          *jobspb.Span
	rowsPerSecond float64
}

// homeProgress is the progress of an Execution in one home. Homes have separate checkpoints, so that the outage of
// one does not keep the progress in the others from being saved.
type homeProgress struct {
	home clusterid.RegionID
	// startedAt precedes the batches of this Execution.
	startedAt hlc.Timestamp

	// mutex guards the following fields and those of each task.
	mutex  sync.Mutex
	pass   uint32
	tasks  map[*task]bool
	totals *jobspb.Totals
	// outputs only grows. The first savedOutputCount are stored.
	outputs          [][]byte
	savedOutputCount int
	// isChanged is set by progress, and lastError by a retried error, until the next checkpoint.
	isChanged bool
	lastError error
}

func addTotals(sum, added *jobspb.Totals) {
	sum.RowCount, sum.ByteCount = sum.RowCount+added.GetRowCount(), sum.ByteCount+added.GetByteCount()
	for name, count := range added.GetCounters() {
		if sum.Counters == nil {
			sum.Counters = map[string]int64{}
		}
		sum.Counters[name] += count
	}
}

func sumTotals(checkpoints []*jobspb.Checkpoint) *jobspb.Totals {
	sum := new(jobspb.Totals)
	for _, checkpoint := range checkpoints {
		addTotals(sum, checkpoint.Totals)
	}
	return sum
}

func (e *Execution) sumProgress() *jobspb.Totals {
	sum := new(jobspb.Totals)
	for _, p := range e.homes {
		p.update(func() { addTotals(sum, p.totals) })
	}
	return sum
}

func (p *homeProgress) update(change func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	change()
}

// takeCheckpoint returns a nil checkpoint if nothing has changed since its last call. newOutputs are not stored yet.
func (p *homeProgress) takeCheckpoint() (checkpoint *jobspb.Checkpoint, newOutputs [][]byte, lastError error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isChanged {
		checkpoint = &jobspb.Checkpoint{Pass: p.pass, Totals: proto.CloneOf(p.totals), Time: time.Now().UnixMicro()}
		for t := range p.tasks {
			checkpoint.Remaining = append(checkpoint.Remaining, t.span)
			checkpoint.RowsPerSecond += t.rowsPerSecond
		}
	}
	lastError, p.lastError, p.isChanged = p.lastError, nil, false
	return checkpoint, p.outputs[p.savedOutputCount:], lastError
}

// trackHome returns the progress in home, which is saved until ctx ends.
func (e *Execution) trackHome(ctx context.Context, home clusterid.RegionID) *homeProgress {
	p := &homeProgress{home: home, startedAt: e.registry.readClock(), tasks: map[*task]bool{}, totals: new(jobspb.Totals)}
	e.homes = append(e.homes, p)
	e.background.Go(func() {
		for interval := minCheckpointInterval; ctxtime.Sleep(ctx, interval) == nil; {
			checkpoint, newOutputs, lastError := p.takeCheckpoint()
			if lastError != nil {
				e.recordError(ctx, lastError, true)
			}
			if checkpoint != nil && e.saveCheckpoint(ctx, p, checkpoint, newOutputs...) != nil {
				p.update(func() { p.isChanged = true })
			}
			interval = time.Duration(proto.Size(checkpoint)) * time.Second / checkpointBytesPerSecond
			interval = min(max(interval, minCheckpointInterval), maxCheckpointInterval)
		}
	})
	return p
}

func (r *Registry) readClock() hlc.Timestamp {
	if r.config.Router == nil {
		return 0
	}
	return r.config.Router.Clock.Now()
}

// requireExport keeps txn from recording batches that the loss of their region could undo (X2).
func (p *homeProgress) requireExport(txn kv.Txn) { txn.RequireExport(p.home, p.startedAt) }

func (l lease) saveCheckpoint(ctx context.Context, p *homeProgress, checkpoint *jobspb.Checkpoint, newOutputs ...[]byte) error {
	outputKey := binary.BigEndian.AppendUint64(getOutputPrefix(l.record.Id, p.home), uint64(p.savedOutputCount))
	err := l.RunTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
		if l.record.Snapshot == 0 { // A job with a snapshot writes no rows.
			p.requireExport(txn)
		}
		if len(newOutputs) > 0 {
			if err := putMessage(txn, outputKey, &jobspb.Outputs{Outputs: newOutputs}); err != nil {
				return err
			}
		}
		return putMessage(txn, getCheckpointKey(l.record.Id, p.home), checkpoint)
	})
	if err == nil {
		p.update(func() { p.savedOutputCount += len(newOutputs) })
	}
	return err
}

// loadCheckpoint returns nil if the job has saved none for home.
func (l lease) loadCheckpoint(ctx context.Context, home clusterid.RegionID) (checkpoint *jobspb.Checkpoint, outputs [][]byte, err error) {
	var rows []*jobspb.Outputs
	err = l.RunTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) (err error) {
		if checkpoint, err = getMessage[jobspb.Checkpoint](ctx, txn, getCheckpointKey(l.record.Id, home), kv.NoLock); err == nil {
			rows, _, err = scanMessages[jobspb.Outputs](ctx, txn, getOutputPrefix(l.record.Id, home))
		}
		return err
	})
	for _, row := range rows {
		outputs = append(outputs, row.Outputs...)
	}
	return checkpoint, outputs, err
}

// ListOutputs returns those of SpanWork.RecordProgress, once each, after ProcessSpans has succeeded.
func (e *Execution) ListOutputs() (outputs [][]byte) {
	for _, p := range e.homes {
		p.update(func() { outputs = append(outputs, p.outputs...) })
	}
	return outputs
}
