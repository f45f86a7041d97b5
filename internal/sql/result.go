package sql

import (
	"cmp"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/sqltxn"
	"regionsql/internal/sql/types"
)

const (
	// prefetchBytes is how far a portal reads ahead when it is suspended. A result that ends within
	// it needs no fixed snapshot, and so no clock wait.
	prefetchBytes = 64 << 10
	// bufferedRowBytes is the cost of a buffered row without its values.
	bufferedRowBytes = 24
	// unboundedStaleness exceeds the age of any snapshot.
	unboundedStaleness = 100 * 365 * 24 * time.Hour
)

// result is the rows that a statement has yet to deliver: first those in buffered, then cursor's.
type result struct {
	command  string
	columns  []exec.Column
	buffered [][]types.Value
	cursor   *exec.Cursor
	// deferredOutputs, unless nil, completes each row of buffered and cursor when it is fetched.
	deferredOutputs *exec.DeferredOutputs
	// origin, unless nil, lets a fetch start the query again.
	origin *resultOrigin
	// options are those under which cursor reads.
	options kv.StatementOptions
	// rowCount is the count of the command tag. It is set when cursor ends.
	rowCount int64
	// view and catalog are what cursor reads once it has been suspended.
	view    kv.ReadView
	catalog *schema.Catalog
	// err is the failure that ended cursor.
	err error
}

func (r *result) close() {
	if r.cursor != nil {
		r.rowCount = r.cursor.RowCount()
		r.cursor.Close()
		r.cursor = nil
	}
	if r.view != nil {
		r.view.Close()
		r.view = nil
	}
}

// setFetchCount precedes the reading of rowCount rows, or of all if that is zero.
func (r *result) setFetchCount(rowCount int64) {
	if r.cursor != nil {
		r.cursor.SetFetchCount(max(rowCount-int64(len(r.buffered)), 0))
	}
}

func (r *result) readCursor() (row []types.Value, ok bool, err error) {
	if r.cursor != nil {
		row, ok, r.err = r.cursor.Next()
		if !ok {
			r.close()
		}
	}
	return row, ok, r.err
}

func (r *result) readRow() (row []types.Value, ok bool, err error) {
	r.recordFetch()
	if len(r.buffered) == 0 {
		row, ok, err = r.readCursor()
	} else {
		row, ok, r.buffered[0], r.buffered = r.buffered[0], true, nil, r.buffered[1:]
	}
	if ok && r.deferredOutputs != nil {
		if row, err = r.deferredOutputs.ComputeRow(row); err != nil {
			r.close()
			r.buffered, r.origin, r.err = nil, nil, err // No later fetch may skip the row.
		}
	}
	return row, ok && err == nil, err
}

// bufferRows moves about byteLimit bytes of rows from the cursor to the buffer.
func (r *result) bufferRows(byteLimit int64) error { return r.bufferRowsFrom(r.readCursor, byteLimit) }

func (r *result) bufferRowsFrom(readRow func() ([]types.Value, bool, error), byteLimit int64) error {
	for meter := (memory.Meter{}); byteLimit > 0; {
		row, ok, err := readRow()
		if !ok {
			return err
		}
		r.buffered = append(r.buffered, slices.Clone(row))
		byteCount := bufferedRowBytes + types.MeasureValues(row)
		r.err = meter.Add(byteCount)
		if r.err != nil {
			r.close()
			r.buffered = nil
			return r.err
		}
		byteLimit -= int64(byteCount)
	}
	return nil
}

// bufferAllRows computes the remaining rows of r, including their deferred outputs.
func (s *Session) bufferAllRows(r *result) error {
	r.origin = nil
	limit, source := s.execution.MemoryLimit, *r
	defer source.close()
	r.buffered, r.cursor, r.view, r.deferredOutputs = nil, nil, nil, nil
	r.err = r.bufferRowsFrom(source.readRow, limit)
	r.rowCount = source.rowCount
	if r.err != nil || source.cursor == nil && len(source.buffered) == 0 {
		return r.err
	}
	r.buffered = nil
	r.err = pgerror.New(pgerrcode.OutOfMemory, "the unread rows of a cursor exceed the memory budget of %d bytes",
		limit)
	return r.err
}

// runPlanInPortal runs p for an Execute message with a row limit, at which it is suspended.
func (s *Session) runPlanInPortal(
	st *step, p *prepared, values []types.Value, remoteReads exec.RemoteReadObserver,
) (outcome completion, err error) {
	s.execution.RemoteReads = remoteReads
	defer func() { s.execution.RemoteReads = nil }()
	var r result
	// The commit drops a portal, so one that is suspended by the last step needs no snapshot.
	if isFinal := st.isLast && s.txn.GetPhase() == sqltxn.Implicit; isFinal {
		r, err = s.startPlan(p, p.plan.Statement, values, p.plan.HasAdvisoryCalls())
	} else {
		r, err = s.startPortalResult(p, values, st.maxRows)
	}
	if err == nil {
		outcome, err = s.deliverResult(&r, st)
	}
	r.close()
	return outcome, err
}

// startPlan starts compiled, a plan of p. With maySuspend, other statements may run between its rows.
func (s *Session) startPlan(p *prepared, compiled *exec.Statement, values []types.Value, maySuspend bool) (result, error) {
	s.execution.MaySuspend = maySuspend
	cursor, err := s.executor.Start(p.getQuery().LiteralEnv, compiled, values)
	s.execution.MaySuspend = false
	return result{
		command: compiled.Command, columns: compiled.Columns, cursor: cursor, options: s.txn.GetStatementOptions(),
	}, err
}

// startPortalResult starts p for a portal or cursor, of which the caller sends the first sentCount rows at once.
func (s *Session) startPortalResult(p *prepared, values []types.Value, sentCount int64) (result, error) {
	start := s.startUnlockedCursor
	if p.isLockingQuery() {
		start = s.startLockingCursor
	}
	r, err := start(p, values, sentCount)
	if err == nil {
		err = s.maybeSettleSnapshot(&r, p)
	}
	return r, err
}

// maybeSettleSnapshot waits if r, the result of p, has unread rows. Its fixed snapshot may be ahead of the clock of
// their leader, which would commit later writes below it.
func (s *Session) maybeSettleSnapshot(r *result, p *prepared) error {
	if r.cursor != nil && p.plan.ReadsTables() {
		return s.execution.Txn.RequireSnapshot(s.execution.Ctx, kv.SettledSnapshot)
	}
	return nil
}

func (s *Session) startUnlockedCursor(p *prepared, values []types.Value, sentCount int64) (result, error) {
	r, err := s.startPlan(p, p.plan.Statement, values, true)
	switch {
	case err != nil:
	case p.plan.Writes, sentCount > 0 && !p.plan.CanReadAhead() && exec.IsSingleRow(p.plan.Root):
		err = s.bufferAllRows(&r)
	default:
		err = s.suspendResult(&r, p)
	}
	return r, err
}

// suspendResult prepares r, the result of the query p, to be read during later statements. It keeps the error of a
// row until the client fetches that row, as the client may never do so.
func (s *Session) suspendResult(r *result, p *prepared) error {
	if p.plan.CanReadAhead() {
		r.origin = s.newResultOrigin(p, r.cursor)
		r.deferredOutputs = r.cursor.DeferOutputs()
		if err := r.bufferRows(prefetchBytes); err != nil && !sqltxn.IsRowError(err) {
			return err
		}
	}
	return s.pinResult(r, p)
}

// pinResult makes the rows that r, the result of p, has yet to compute those of the current snapshot.
func (s *Session) pinResult(r *result, p *prepared) error {
	if r.cursor == nil {
		return nil
	} else if s.execution.Txn.LocksReads() && p.plan.CanReadAhead() {
		// The reads of a view take no locks, which this retry needs for its progress.
		err := r.bufferRows(s.execution.MemoryLimit)
		if sqltxn.IsRowError(err) {
			return nil
		} else if err != nil || r.cursor == nil {
			return err
		}
		s.execution.Txn.StopLockingReads() // The other rows exceed MemoryLimit, and so need a snapshot that stays.
	}
	s.txn.HasSuspendedQueries = true
	if !p.plan.ReadsTables() && !p.plan.CanReadAhead() {
		return nil // The query reads no table, and so needs no clock wait.
	}
	return s.execution.Txn.RequireSnapshot(s.execution.Ctx, kv.FixedSnapshot)
}

// keepReadView ends the statement that has started r. The other rows will not reflect later writes or commits.
func (s *Session) keepReadView(r *result) {
	if r.cursor != nil && s.txn.HasSuspendedQueries || r.origin != nil {
		r.view, r.catalog = s.execution.Txn.OpenReadView(), s.getCatalog()
	}
}

// refreshPortalCatalog follows a schema change or its rollback, since resumeResult reads no catalog for the functions.
func (s *Session) refreshPortalCatalog() error {
	if !s.txn.HasSuspendedQueries {
		return nil
	}
	return s.refreshCatalog(0)
}

// resumeResult lets the suspended r compute rows until the call of suspend.
func (s *Session) resumeResult(r *result) (suspend func()) {
	origin := s.takeOutdatedOrigin(r)
	view := r.view
	if view == nil || r.cursor == nil && origin == nil {
		return func() {}
	}
	options := r.options
	options.LockTimeout = s.settings.LockTimeout
	if options.MaxStaleness > 0 {
		options.MaxStaleness = unboundedStaleness // The bound applied at the start of the query.
	}
	s.txn.ContinueStatement(options)
	s.txn.StalenessBound = r.options.MaxStaleness
	s.execution.ReadView, s.execution.ViewCatalog = view, r.catalog
	if origin != nil {
		if err := s.restartResult(r, origin); err != nil {
			r.close()
			r.buffered, r.err = nil, sqltxn.ConvertRestart(err)
		}
	}
	view.SetActive(true)
	return func() {
		s.execution.ReadView, s.execution.ViewCatalog = nil, nil
		view.SetActive(false)
	}
}

// fetchRows calls read, which takes rows of the suspended r. It cannot restart if a lock moves the snapshot past a
// schema change.
func (s *Session) fetchRows(r *result, read func() (completion, error)) (outcome completion, err error) {
	isCatalogOutdated, err := s.txn.Schema.RunWithoutRestart(func() (err error) {
		defer s.resumeResult(r)()
		outcome, err = read()
		return err
	})
	if isCatalogOutdated && !pgerror.IsRetryable(err) {
		err = cmp.Or(err, s.refreshPortalCatalog())
	}
	return outcome, err
}

// deliverResult sends r as the response to st. At st's row limit it leaves r in st's portal.
func (s *Session) deliverResult(r *result, st *step) (completion, error) {
	rowCount, err := s.output.sendRows(r, st, st.maxRows)
	if err == nil && st.maxRows > 0 && rowCount == st.maxRows {
		if !st.isResumed {
			s.keepReadView(r)
			st.portal.result, *r = *r, result{}
		}
		return completion{isSuspended: true, rowCount: rowCount}, nil
	}
	switch r.command {
	case "INSERT", "UPDATE", "DELETE", "MERGE":
		rowCount = r.rowCount
	}
	return completion{command: r.command, rowCount: getTagCount(r.command, rowCount)}, err
}

// getTagCount returns the count in the command tag of a statement with rowCount rows.
func getTagCount(command string, rowCount int64) int64 {
	if command == "SHOW" || command == "EXPLAIN" || command == "CALL" || command == "DO" {
		return NoRowCount
	}
	return rowCount
}

// resumePortal continues a portal that has already run.
func (s *Session) resumePortal(st *step) (completion, error) {
	r := &st.portal.result
	if description, err := s.describeResult(st.prepared); err != nil || !description.ReturnsRows {
		return completion{}, pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
			"the portal has completed and cannot be run again")
	}
	r.command = cmp.Or(r.command, "SELECT")
	return s.fetchRows(r, func() (completion, error) { return s.deliverResult(r, st) })
}
