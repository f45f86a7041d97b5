package exec

import (
	"context"
	"errors"
	"iter"
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
)

// maxApplyWorkers bounds the left rows for which an Apply runs Right at the same time.
const maxApplyWorkers = 256

// The workers of an Apply run together within 1/workerBudgetDivisor of the memory budget.
const workerBudgetDivisor = 16

// Apply is a NestedLoop that, if Right reads storage, runs Right for a batch of left rows in
// coroutines, each with its own State. A coroutine suspends at each storage request, and when all
// have suspended their requests are merged. So a correlated subquery of any shape costs a batch
// the round trips of one row.
type Apply struct {
	NestedLoop
	RowGoal   Expr
	isBatched bool
}

// readsStoragePerRow reports whether reopening node can repeat a storage request.
func readsStoragePerRow(node Node) bool {
	description := node.Describe()
	switch node := node.(type) {
	case *Scan, *InvertedScan, *LookupJoin:
		return true
	case *OptionalJoin:
		return readsStoragePerRow(node.getPlan())
	case *CommonTableScan:
		return false
	case *With:
		return true
	case *HashJoin:
		if node.IsRightConstant {
			description.Inputs = []Node{node.Left}
		}
	}
	return slices.ContainsFunc(description.Inputs, readsStoragePerRow) ||
		slices.ContainsFunc(description.Expressions, HasCorrelatedRead)
}

// HasCorrelatedRead reports whether each evaluation of expression can make a storage request.
func HasCorrelatedRead(expression Expr) bool {
	return Contains(expression, func(e Expr) bool {
		subquery, ok := e.(*Subquery)
		return ok && len(subquery.OuterSlots) > 0 &&
			(readsStoragePerRow(subquery.Plan) || slices.ContainsFunc(subquery.Outputs, HasCorrelatedRead))
	})
}

func (n *Apply) Prepare(needed SlotSet) SlotSet {
	produced := n.NestedLoop.Prepare(needed)
	n.isBatched = readsStoragePerRow(n.Right)
	return produced
}

func (n *Apply) Describe() Description {
	description := n.NestedLoop.Describe()
	if n.isBatched {
		description.Title = "Batched " + description.Title
	}
	return description
}

func (n *Apply) NewIterator(s *State) Iterator {
	// In a worker, the enclosing Apply already merges the requests with those of the other workers.
	if !n.isBatched || s != s.root {
		return n.NestedLoop.NewIterator(s)
	}
	return &applyIterator{Apply: n, s: s, batch: inputBatch{input: s.NewIterator(n.Left), source: n}}
}

type applyIterator struct {
	*Apply
	s       *State
	batch   inputBatch
	loop    joinLoop
	workers []*worker
	// position is the index in the batch of the next left row, and candidate that of its next right row.
	position, candidate int
	// waiterLimit, unless zero, bounds the workers of one request, after the rows of more were too large.
	waiterLimit int

	unfinished, waiting, merged []*worker
	request                     readRequest
}

// readRequest holds the arguments of either a Get or a Scan.
type readRequest struct {
	isScan  bool
	options kv.ReadOptions
	keys    [][]byte
	rows    []kvrow.Row
	scans   []kv.Scan
}

func (r *readRequest) getKey(index int) (key []byte, isRead bool) {
	if r.isScan {
		return r.scans[index].Span.Start, !r.scans[index].Done
	}
	return r.keys[index], true
}

// worker runs Right for one left row. It is also the kv.Txn of its own State.
type worker struct {
	kv.Txn
	context   Context
	state     *State
	right     Iterator
	execution uint64
	rows      rowBuffer
	// err is reported after rows, so that a consumer that stops earlier never sees it.
	err error

	request    readRequest
	requestErr error
	suspend    func(struct{}) bool
	resume     func() (struct{}, bool)
	stop       func()
}

var errWorkerStopped = errors.New("exec: the merged storage request failed")

func (w *worker) Get(_ context.Context, keys [][]byte, options kv.ReadOptions, rows []kvrow.Row) error {
	for {
		// Without MaxBytes, that error concerns only the merged request.
		err := w.submit(readRequest{options: options, keys: keys, rows: rows})
		if options.MaxBytes > 0 || !errors.Is(err, kv.ErrRowsTooLarge) {
			return err
		}
	}
}

func (w *worker) Scan(_ context.Context, scans []kv.Scan, options kv.ReadOptions) error {
	return w.submit(readRequest{isScan: true, options: options, scans: scans})
}

func (w *worker) submit(request readRequest) error {
	w.request, w.requestErr = request, nil
	if !w.suspend(struct{}{}) {
		return errWorkerStopped
	}
	w.request = readRequest{} // It would retain rows that the budget no longer counts.
	return w.requestErr
}

func (w *worker) run(suspend func(struct{}) bool) {
	w.suspend = suspend
	w.err = forEachRow(w.right, func() error { return w.rows.save(w.state) })
}

func (it *applyIterator) Open() error {
	it.loop, it.position, it.waiterLimit = joinLoop{}, 0, 0
	return it.batch.open(it.s, it.leftSlots, it.RowGoal)
}

func (it *applyIterator) Next() (bool, error) { return it.loop.next(it.s, &it.Join, it) }

func (it *applyIterator) nextLeft() (bool, error) {
	if it.position == it.batch.rowCount {
		if err := it.runBatch(); err != nil || it.batch.rowCount == 0 {
			return false, err
		}
	}
	it.batch.restore(it.s, it.position)
	it.position, it.candidate = it.position+1, 0
	return true, nil
}

func (it *applyIterator) nextCandidate() (bool, error) {
	w := it.workers[it.position-1]
	if it.candidate == w.rows.rowCount {
		return false, w.err
	}
	w.rows.restore(it.s, it.candidate)
	it.candidate++
	return true, nil
}

// runBatch runs Right to completion for the next left rows. No coroutine outlives the call.
func (it *applyIterator) runBatch() error {
	it.position, it.batch.size = 0, min(it.batch.size, maxApplyWorkers)
	if err := it.batch.fill(it.s); err != nil {
		return err
	}
	const workerOverhead, slotSize = 4096, 32
	if err := it.batch.account.grow(it.s, it.batch.rowCount*(workerOverhead+slotSize*len(it.s.Slots))); err != nil {
		return err
	}
	it.unfinished = it.unfinished[:0]
	for i := range it.batch.rowCount {
		it.unfinished = append(it.unfinished, it.startWorker(i))
	}
	defer func() {
		for _, w := range it.workers[:it.batch.rowCount] {
			w.stop()
		}
	}()
	memoryThreshold := it.s.memoryUsed + it.s.GetMemoryLimit()/workerBudgetDivisor
	for len(it.unfinished) > 0 {
		it.resumeWorkers(memoryThreshold)
		if err := it.serveRequests(); err != nil {
			return err
		}
	}
	return nil
}

// resumeWorkers runs the unfinished workers until they wait for storage. Above memoryThreshold it
// runs only one, so that subplans that each buffer many rows do not all do so at the same time.
func (it *applyIterator) resumeWorkers(memoryThreshold int64) {
	it.waiting = it.waiting[:0]
	it.unfinished = slices.DeleteFunc(it.unfinished, func(w *worker) (isFinished bool) {
		if len(it.waiting) > 0 && (it.s.memoryUsed > memoryThreshold || len(it.waiting) == it.waiterLimit) {
			return false
		}
		if _, isWaiting := w.resume(); isWaiting {
			it.waiting = append(it.waiting, w)
			return false
		}
		bufferBytes := w.state.heldBytes - w.rows.account.byteCount
		// Slots and iterators may still refer to rows whose bytes have been refunded.
		peakBytes := w.state.peakHeldBytes - w.rows.account.byteCount
		if int64(peakBytes)*maxApplyWorkers > it.s.GetMemoryLimit()/workerBudgetDivisor {
			it.s.memoryUsed -= int64(bufferBytes)
			it.replaceState(w)
		}
		return true
	})
}

func (it *applyIterator) replaceState(w *worker) {
	w.state = NewState(&w.context, Layout{len(it.s.Slots), len(it.s.locals)})
	w.state.root, w.state.heldBytes = it.s, w.rows.account.byteCount
	w.right = w.state.NewIterator(it.Right)
}

func (it *applyIterator) startWorker(index int) *worker {
	s := it.s
	if index == len(it.workers) {
		it.workers = append(it.workers, &worker{})
		it.replaceState(it.workers[index])
	}
	w := it.workers[index]
	if w.execution != s.execution {
		w.execution, w.state.heldBytes = s.execution, 0
	}
	w.Txn, w.context, w.state.Parameters = s.Txn, *s.Context, s.Parameters
	w.context.Txn, w.context.RemoteReads = w, nil
	copy(w.state.Slots, s.Slots)
	it.batch.restore(w.state, index)
	w.rows.reset(w.state, it.rightSlots)
	w.resume, w.stop = iter.Pull(w.run)
	return w
}

// serveRequests makes one storage request for each distinct kind and options among the waiting workers.
func (it *applyIterator) serveRequests() error {
	if err := context.Cause(it.s.Ctx); err != nil {
		return err
	}
	for pending := it.waiting; len(pending) > 0; {
		merged := &it.request
		*merged = readRequest{
			pending[0].request.isScan, pending[0].request.options, merged.keys[:0], merged.rows, merged.scans[:0],
		}
		it.merged = it.merged[:0]
		pending = slices.DeleteFunc(pending, func(w *worker) bool {
			if w.request.isScan != merged.isScan || w.request.options != merged.options {
				return false
			}
			it.merged = append(it.merged, w)
			merged.keys, merged.scans = append(merged.keys, w.request.keys...), append(merged.scans, w.request.scans...)
			return true
		})
		if err := it.sendMerged(merged); err != nil {
			return err
		}
	}
	return nil
}

func (it *applyIterator) sendMerged(merged *readRequest) (err error) {
	if err := it.s.announceRead(len(merged.keys)+len(merged.scans), merged.getKey); err != nil {
		return err
	}
	merged.rows = resizeSlice(merged.rows, len(merged.keys))
	if merged.isScan {
		sharePageRows(merged.scans)
		err = it.s.Txn.Scan(it.s.Ctx, merged.scans, merged.options)
	} else {
		if len(it.merged) > 1 {
			merged.options.MaxBytes = it.s.getMaxRequestBytes()
		}
		if err = it.s.Txn.Get(it.s.Ctx, merged.keys, merged.options, merged.rows); errors.Is(err, kv.ErrRowsTooLarge) {
			it.waiterLimit = max(1, len(it.merged)/requestShrinkFactor)
			clear(merged.rows)
		}
	}
	rows, scans := merged.rows, merged.scans
	for _, w := range it.merged {
		rows, scans = rows[copy(w.request.rows, rows):], scans[copy(w.request.scans, scans):]
		w.requestErr = err
	}
	if _, isPartitioned := errors.AsType[*kv.PartitionedError](err); isPartitioned || errors.Is(err, kv.ErrRowsTooLarge) {
		return nil // The workers have asked for this error, and continue in other regions or with fewer keys.
	}
	return err
}
