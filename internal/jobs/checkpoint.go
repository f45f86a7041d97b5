package jobs

import (
	"context"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/ctxtime"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/jobs/jobspb"
	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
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
	startedAt           hlc.Timestamp
	hasUnreplicatedRows bool
	store               ProgressStore
	// sealer belongs to getOrCreateCipher.
	sealer atomic.Pointer[cipher.AEAD]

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
func (e *Execution) trackHome(ctx context.Context, home clusterid.RegionID, passes []Pass) *homeProgress {
	p := &homeProgress{home: home, startedAt: e.registry.readClock(), tasks: map[*task]bool{}, totals: new(jobspb.Totals)}
	p.hasUnreplicatedRows, p.store = hasUnreplicatedSpan(passes, home), e.ProgressStore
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
	checkpointRow, err := l.encodeProgress(ctx, p, checkpoint)
	var outputRow kvrow.Row
	if err == nil && len(newOutputs) > 0 {
		outputRow, err = l.encodeProgress(ctx, p, &jobspb.Outputs{Outputs: newOutputs})
	}
	if err != nil {
		return err
	}
	outputKey := binary.BigEndian.AppendUint64(getOutputPrefix(l.record.Id, p.home), uint64(p.savedOutputCount))
	err = l.RunTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
		if l.record.Snapshot == 0 { // A job with a snapshot writes no rows.
			p.requireExport(txn)
		}
		if outputRow != nil {
			if err := txn.Put(outputKey, outputRow, kvrow.AllColumns); err != nil {
				return err
			}
		}
		return txn.Put(getCheckpointKey(l.record.Id, p.home), checkpointRow, kvrow.AllColumns)
	})
	if err == nil {
		p.update(func() { p.savedOutputCount += len(newOutputs) })
	}
	return err
}

// loadCheckpoint returns nil if the job has saved none for p.home. It deletes one that can no longer be decrypted.
func (l lease) loadCheckpoint(ctx context.Context, p *homeProgress) (checkpoint *jobspb.Checkpoint, outputs [][]byte, err error) {
	var checkpointRow kvrow.Row
	var outputRows []kvrow.Row
	var outputKeys [][]byte
	checkpointKey := getCheckpointKey(l.record.Id, p.home)
	err = l.RunTransaction(ctx, kv.TxnOptions{ReadOnly: true}, func(txn kv.Txn) error {
		row, err := getRow(ctx, txn, checkpointKey, kv.ReadOptions{Columns: kvrow.AllColumns})
		if checkpointRow = slices.Clone(row); err == nil {
			outputRows, outputKeys, err = scanRows(ctx, txn, getOutputPrefix(l.record.Id, p.home))
		}
		return err
	})
	if err == nil {
		checkpoint, err = decodeProgress[jobspb.Checkpoint](ctx, l, p, checkpointRow)
	}
	for i := 0; i < len(outputRows) && err == nil; i++ {
		var decoded *jobspb.Outputs
		decoded, err = decodeProgress[jobspb.Outputs](ctx, l, p, outputRows[i])
		outputs = append(outputs, decoded.GetOutputs()...)
	}
	if errors.Is(err, errProgressKeyLost) {
		return nil, nil, l.RunTransaction(ctx, kv.TxnOptions{}, func(txn kv.Txn) error {
			return deleteKeys(txn, append(outputKeys, checkpointKey))
		})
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
