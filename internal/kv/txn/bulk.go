package txn

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/eventloop"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/hlc"
	"regionsql/internal/kv"
	"regionsql/internal/kv/protocol"
	"regionsql/internal/kv/router"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// A transaction that outgrows its memory budget becomes a bulk transaction. Its writes move to the
// gateway's disk, and it records and locks spans instead of keys. Its commit streams the writes to
// their groups in chunks, and is then a global commit of the runs that name those (S15).
const (
	defaultMemoryBudgetBytes = 4 << 20
	// stageRequestBytes and maxStageRequestsInFlight bound the chunks that are on their way. A request
	// can take two round trips between regions: one to preload it and one to log it.
	stageRequestBytes        = 120 << 10
	maxStageRequestsInFlight = 64
	// The global leader paces its requests. Only minStageRequestsInFlight more than were answered in the last
	// stageRateInterval wait there, so that they neither fill this node's link nor outlast their transaction for long.
	minStageRequestsInFlight = 8
	stageRateInterval        = time.Second
	// maxExactReadCount is the number of reads above which a bulk transaction condenses them before its commit.
	maxExactReadCount = 1024
	// maxRunBytes bounds the chunk lists in a commit, which allows about 6 GB of changes.
	maxRunBytes = 128 << 20
)

func (t *transaction) isBulk() bool { return t.writes.spilled != nil }

// enforceMemoryBudget spills and condenses the transaction's state if that is due.
func (t *transaction) enforceMemoryBudget() error {
	if t.locks.memoryError != nil {
		return t.fail(t.locks.memoryError)
	}
	// A transaction with a committedRow has made its only write, which must stay in one log entry.
	if t.byteCount > t.gateway.memoryBudgetBytes && !t.options.ReadOnly && !t.options.ForbidsBulk && t.committedRow == nil {
		t.condenseReads()
		t.byteCount = 0
		t.writes.spill(t.gateway.host.Engine, t.gateway.memoryBudgetBytes)
		if t.gateway.hasDiskSpace != nil && !t.gateway.hasDiskSpace(t.writes.spilled.hasGrowth) {
			return t.fail(newDiskFullError(t.gateway.host.Node))
		}
	}
	if t.isBulk() && t.writes.spilled.err != nil {
		return t.fail(describeSpillError(t.writes.spilled.err))
	}
	return nil
}

func describeSpillError(err error) error {
	if pgerror.GetCode(err) == pgerrcode.OutOfMemory {
		return err
	}
	return pgerror.New(pgerrcode.IOError, "could not use the transaction's temporary file: %v", err)
}

// condenseReads replaces the unlocked reads of single keys with one span per index, column set and predicate.
func (t *transaction) condenseReads() {
	const maxPredicateCount = 64
	type readKind struct {
		columns   kvrow.ColumnSet
		predicate kv.Predicate
	}
	covers := map[readKind]*kvkey.Cover{}
	t.reads.spans = slices.DeleteFunc(t.reads.spans, func(read protocol.Read) bool {
		// A span of schema rows would include those of other tables.
		if read.Locked || !read.Span.IsPoint() || kvkey.GetIndexID(read.Span.Start).IsInternal() {
			return false
		}
		kind := readKind{read.Columns, read.Predicate}
		if len(covers) > maxPredicateCount {
			kind.predicate = ""
		}
		if covers[kind] == nil {
			covers[kind] = new(kvkey.Cover)
		}
		covers[kind].Add(read.Span.Start)
		return true
	})
	for kind, cover := range covers {
		for _, span := range cover.ListSpans() {
			t.reads.spans = append(t.reads.spans, protocol.Read{
				Span: span, Columns: kind.columns, Predicate: kind.predicate, Timestamp: t.getValidTimestamp(),
			})
		}
	}
	t.mergeLockedReads()
}

// maybeLockAhead locks the rest of a bulk transaction's scan of global rows in one request, and reports
// whether that span is locked. The gateway's own replica then serves the pages, however far away the leader is.
func (t *transaction) maybeLockAhead(ctx context.Context, scan kv.Scan) (isLocked bool, err error) {
	if !t.isBulk() || scan.Done || scan.Span.IsEmpty() || kvkey.GetPartition(scan.Span.Start).Home != clusterid.GlobalHome {
		return false, nil
	}
	locked := t.statement.lockedAhead
	if locked != nil && locked.Contains(scan.Span.Start) && bytes.Compare(scan.Span.End, locked.End) <= 0 {
		return true, nil
	}
	mayEndWithThisPage := len(scan.Pairs) == 0 || scan.Limit > 0 && scan.Limit <= maxPageRows
	if mayEndWithThisPage || t.statement.exposesSnapshot || t.snapshot.isFixed() {
		return false, nil
	}
	span := kvkey.Span{Start: bytes.Clone(scan.Span.Start), End: bytes.Clone(scan.Span.End)}
	var source *readCall
	var lockedAt hlc.Timestamp
	err = t.read(ctx, kv.ReadOptions{Lock: kv.LockWait}, func(batch *readBatch) {
		source = batch.findCall(clusterid.GlobalGroup, span.Start)
		source.read.Cursors, source.read.LockAhead = []protocol.Cursor{{Span: span, Limit: 1}}, true
	}, func() {
		t.recordRead(source, span)
		lockedAt = source.Response.Timestamp
	})
	// The response does not show whether rows beyond its page have changed since the snapshot.
	if err == nil && lockedAt > t.snapshot.timestamp {
		err = t.moveSnapshot(ctx, lockedAt)
	}
	if err == nil {
		t.statement.lockedAhead = &span
	}
	return err == nil, err
}

// stager turns a bulk transaction's writes into staged runs.
type stager struct {
	txn *transaction
	// writes collects the runs, and the escrow changes, which are not staged.
	writes   []protocol.Write
	runBytes int
	// rowSizes has the size of the rows that each group will write when it applies its chunks.
	rowSizes map[clusterid.GroupID]*storedSizeEstimator

	// run is the open run, or nil. Its builder takes keys of the same index below limit, which lie in its group.
	run     *protocol.Run
	builder protocol.RunBuilder
	limit   []byte

	chunkCount int
	// requests holds those without a response, of which startedCount are sent. The last has requestBytes.
	requests     []*stageCall
	startedCount int
	requestBytes int
	// responseTimes has those of the last stageRateInterval.
	responseTimes []time.Time
}

func (s *stager) getInFlightLimit() int {
	s.responseTimes = slices.DeleteFunc(s.responseTimes, func(at time.Time) bool { return time.Since(at) > stageRateInterval })
	if s.requests[0].Group != clusterid.GlobalGroup {
		return maxStageRequestsInFlight
	}
	return min(minStageRequestsInFlight+len(s.responseTimes), maxStageRequestsInFlight)
}

type stageCall struct {
	call
	stage protocol.StageRequest
	run   *protocol.Run
}

// stageWrites returns the writes that stand for the transaction in its commit.
func (t *transaction) stageWrites(ctx context.Context) ([]protocol.Write, error) {
	if len(t.reads.spans) > maxExactReadCount {
		t.condenseReads()
	}
	t.mergeLockedReads()
	s := stager{txn: t, rowSizes: map[clusterid.GroupID]*storedSizeEstimator{}}
	for written := range t.writes.listFinal {
		if err := t.gateway.checkGrowth(&written.Write); err != nil {
			return nil, err
		}
		s.add(&written.Write)
		if len(s.requests)-1 > s.startedCount {
			if err := s.sendRequests(ctx, len(s.requests)-1, s.getInFlightLimit()); err != nil {
				return nil, err
			}
		}
	}
	s.closeRun()
	if err := s.sendRequests(ctx, len(s.requests), 0); err != nil {
		return nil, err
	}
	return s.writes, t.reserveDiskSpace(ctx, s.rowSizes)
}

func (s *stager) add(write *protocol.Write) {
	if write.Kind == protocol.Add {
		s.writes = append(s.writes, *write)
		return
	}
	if bytes.Compare(write.Key, s.limit) >= 0 {
		s.closeRun()
		s.run, s.builder = &protocol.Run{Txn: s.txn.id, FirstChunkNumber: s.chunkCount}, protocol.RunBuilder{}
		s.run.Group, s.limit = s.txn.routeRun(write.Key)
	}
	s.builder.Add(write)
	s.queueChunks()
	if isGrowth(write) {
		size := s.rowSizes[s.run.Group]
		if size == nil {
			size = new(storedSizeEstimator)
			s.rowSizes[s.run.Group] = size
		}
		size.addRow(write)
	}
}

// queueChunks moves the builder's complete chunks to requests.
func (s *stager) queueChunks() {
	for _, chunk := range s.builder.Chunks {
		eventloop.DetachIfSlow()
		if len(s.requests) == 0 || s.requests[len(s.requests)-1].run != s.run || s.requestBytes >= stageRequestBytes {
			added := &stageCall{run: s.run}
			added.stage = protocol.StageRequest{Group: s.run.Group, Txn: s.txn.id, FirstChunkNumber: s.chunkCount}
			added.Request, added.Group, added.Home = &added.stage, s.run.Group, kvkey.GetPartition(s.limit).Home
			s.requests, s.requestBytes = append(s.requests, added), 0
		}
		request, first := &s.requests[len(s.requests)-1].stage, protocol.ChunkReader{Rest: chunk}
		first.Next()
		request.Chunks = append(request.Chunks, chunk)
		s.requestBytes, s.runBytes, s.chunkCount = s.requestBytes+len(chunk), s.runBytes+len(first.Key), s.chunkCount+1
	}
	s.builder.Chunks = s.builder.Chunks[:0]
}

func (s *stager) closeRun() {
	if s.run == nil {
		return
	}
	write := s.builder.Finish(*s.run)
	// The responses set StagedAt through s.run.
	*s.run, write.Run = *write.Run, s.run
	s.writes = append(s.writes, write)
	s.queueChunks()
}

// sendRequests starts the first completeCount requests, and waits until at most inFlightLimit are unanswered.
func (s *stager) sendRequests(ctx context.Context, completeCount, inFlightLimit int) error {
	if s.runBytes > maxRunBytes {
		err := pgerror.New(pgerrcode.ProgramLimitExceeded,
			"the transaction is too large: the keys of its %d chunks exceed %d MiB", s.chunkCount, maxRunBytes>>20)
		err.Hint = "Split it into smaller transactions."
		return err
	}
	for ; s.startedCount < completeCount; s.startedCount++ {
		s.txn.attempts.AddGroup(s.requests[s.startedCount].Group)
		s.txn.calls.StartCalls([]*call{&s.requests[s.startedCount].call})
	}
	for ; s.startedCount > inFlightLimit; s.startedCount-- {
		if err := s.awaitOldestRequest(ctx); err != nil {
			return err
		}
		s.requests, s.responseTimes = slices.Delete(s.requests, 0, 1), append(s.responseTimes, time.Now())
	}
	if err := s.txn.maybeAdvanceSnapshot(ctx); err != nil {
		return err
	}
	return s.txn.enforceMemoryBudget()
}

// awaitOldestRequest waits for the oldest request, and repeats it after a transient failure.
func (s *stager) awaitOldestRequest(ctx context.Context) error {
	started := s.requests[0]
	calls := []*call{&started.call}
	err := s.txn.calls.RunCalls(ctx, calls, router.CallOptions{WaitsForLocks: true, Retry: router.RetryNever})
	if err == nil && started.Response.Status.IsTransient() {
		// The other started requests have usually failed too, so they are repeated in parallel.
		for _, other := range s.requests[1:s.startedCount] {
			calls = append(calls, &other.call)
		}
		err = s.txn.calls.RunCalls(ctx, calls, router.CallOptions{WaitsForLocks: true})
	}
	if err != nil {
		return err
	}
	if started.Response.Status != protocol.OK {
		return s.txn.fail(newSerializationError("a range move"))
	}
	if started.run.StagedAt != 0 && started.run.StagedAt != started.Response.Timestamp {
		// The earlier chunks may have been cleared, so the leader would refuse the commit (S15).
		return s.txn.fail(newSerializationError("a change of leader"))
	}
	started.run.StagedAt = started.Response.Timestamp
	return nil
}
