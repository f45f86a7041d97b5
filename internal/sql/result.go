package sql

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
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
	// options are those under which cursor reads.
	options kv.StatementOptions
	// rowCount is the count of the command tag. It is set when cursor ends.
	rowCount int64
	// locked is set for a FOR UPDATE cursor.
	locked    *lockedRows
	readAhead readAheadLocks
	// hasAdvisoryCalls is set if computing a row may take an advisory lock.
	hasAdvisoryCalls bool
	// err is the failure that ended cursor.
	err error
}

func (r *result) close() {
	if r.cursor != nil {
		r.rowCount = r.cursor.RowCount()
		r.cursor.Close()
		r.cursor = nil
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
	if len(r.buffered) == 0 {
		return r.readCursor()
	}
	row, r.buffered[0], r.buffered = r.buffered[0], nil, r.buffered[1:]
	return row, true, nil
}

// bufferRows moves about byteLimit bytes of rows from the cursor to the buffer.
func (r *result) bufferRows(byteLimit int64) error {
	for meter := (memory.Meter{}); byteLimit > 0; {
		row, ok, err := r.readCursor()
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

func (s *Session) bufferAllRows(r *result) error {
	limit := s.execution.MemoryLimit
	if err := r.bufferRows(limit); err != nil || r.cursor == nil {
		return err
	}
	r.close()
	r.buffered = nil
	r.err = pgerror.New(pgerrcode.OutOfMemory, "the unread rows of a cursor exceed the memory budget of %d bytes",
		limit)
	return r.err
}

// isRowError reports whether err arose from evaluating one row. A portal that reads ahead keeps such an
// error until the client fetches that row, as the client may never do so.
func isRowError(err error) bool {
	code := pgerror.GetCode(err)
	return pgerrcode.IsDataException(code) || pgerrcode.IsCardinalityViolation(code) ||
		pgerrcode.IsSyntaxErrororAccessRuleViolation(code) || pgerrcode.IsFeatureNotSupported(code)
}

// suspendExecution is suspendResult for an Execute message of any statement, which is about to send maxRows rows.
func (s *Session) suspendExecution(r *result, p *prepared, values []types.Value, maxRows int64) (err error) {
	if !p.plan.Writes {
		return s.suspendResult(r, p)
	} else if !p.plan.HasLockingClause || len(p.plan.Mutations) > 0 || p.statement.Node.GetSelectStmt() == nil {
		return s.bufferAllRows(r)
	}
	// Most results end within maxRows, and so need no second plan. A query with volatile calls must run only once.
	if !p.plan.HasVolatileCalls {
		if err := s.bufferAllRows(r); err != nil || int64(len(r.buffered)) <= maxRows {
			return err
		}
	}
	r.close()
	*r, err = s.startLockingCursor(p, values, maxRows)
	if err == nil {
		r.locked.untracked = nil // A driver's fetch size must not make a loop that updates each fetched row fail.
	}
	return err
}

// suspendResult prepares r, the result of the query p, to be read during later statements.
func (s *Session) suspendResult(r *result, p *prepared) error {
	if p.plan.HasLastingCalls && len(p.statement.Node.GetSelectStmt().GetFromClause()) > 0 {
		return s.pinResult(r)
	}
	if err := r.bufferRows(prefetchBytes); err != nil && !isRowError(err) {
		return err
	}
	return s.pinResult(r)
}

// pinResult makes the rows that r has yet to compute those of the current snapshot.
func (s *Session) pinResult(r *result) error {
	if r.cursor == nil {
		return nil
	} else if s.execution.Txn.LocksReads() {
		err := s.recordReadAheadLocks(r, func() error { return r.bufferRows(s.execution.MemoryLimit) })
		if isRowError(err) {
			return nil
		} else if err != nil || r.cursor == nil {
			return err
		}
		s.execution.Txn.StopLockingReads() // The other rows exceed MemoryLimit, and so need a snapshot that stays.
	}
	s.transaction.hasSuspendedPortals = true
	return s.execution.Txn.FixSnapshot(s.execution.Ctx)
}

func (s *Session) resumeResult(r *result) {
	if r.cursor == nil {
		return
	}
	options := r.options
	if options.MaxStaleness > 0 {
		options.MaxStaleness = unboundedStaleness // The bound applied at the start of the query.
	}
	s.execution.Txn.BeginStatement(options)
}

// prepareFetch returns the result from which to read the next count rows of r, which is suspended.
func (s *Session) prepareFetch(r *result, count int64) (*result, error) {
	if r.locked != nil {
		return s.takeUnchangedRows(r, count)
	}
	s.resumeResult(r)
	return r, nil
}

// sendRows writes the rows of r, at most maxRows of them if that is positive.
func (s *Session) sendRows(r *result, st *step, maxRows int64) (rowCount int64, err error) {
	for maxRows == 0 || rowCount < maxRows {
		row, ok, err := r.readRow()
		if !ok {
			return rowCount, err
		}
		rowCount++
		if st.copyOut != nil {
			s.client.WriteCopyData(st.copyOut.encodeRow(&s.execution.Env, r.columns, row))
		} else {
			s.client.WriteRow(&s.execution.Env, r.columns, st.formats, row)
		}
		if flushed, written := s.client.GetOffsets(); written-flushed >= FlushThresholdBytes {
			if err := s.flushPartialResult(r); err != nil {
				return rowCount, err
			}
		}
	}
	return rowCount, nil
}

func (s *Session) flushPartialResult(r *result) error {
	// EXPLAIN ANALYZE commits before its output. A proxy's flush would then make the gateway run it again.
	isCommitted := s.execution.Txn == nil
	if isCommitted && s.proxy != nil {
		return nil
	}
	if r.cursor != nil && !isCommitted {
		if err := s.execution.Txn.FixSnapshot(s.execution.Ctx); err != nil {
			return err
		}
	}
	return s.client.Flush()
}

// deliverResult sends r as the response to st. At st's row limit it leaves r in st's portal.
func (s *Session) deliverResult(r *result, st *step) (completion, error) {
	rowCount, err := s.sendRows(r, st, st.maxRows)
	if err == nil && st.maxRows > 0 && rowCount == st.maxRows {
		if !st.isResumed {
			st.portal.result, *r = *r, result{}
		}
		return completion{isSuspended: true, rowCount: rowCount}, nil
	}
	switch r.command {
	case "INSERT", "UPDATE", "DELETE":
		rowCount = r.rowCount
	case "SHOW", "EXPLAIN":
		rowCount = NoRowCount
	}
	return completion{command: r.command, rowCount: rowCount}, err
}

// resumePortal continues a portal that has already run.
func (s *Session) resumePortal(st *step) (completion, error) {
	r := &st.portal.result
	if description, err := s.describeResult(st.prepared); err != nil || !description.ReturnsRows {
		return completion{}, pgerror.New(pgerrcode.ObjectNotInPrerequisiteState,
			"the portal has completed and cannot be run again")
	}
	r, err := s.prepareFetch(r, cmp.Or(st.maxRows, math.MaxInt64))
	if err != nil {
		return completion{}, err
	}
	r.command = cmp.Or(r.command, "SELECT")
	return s.deliverResult(r, st)
}
