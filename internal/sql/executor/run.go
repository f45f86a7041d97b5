package executor

import (
	"sync"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/arena"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// Sink receives the rows of a statement.
type Sink interface {
	// WriteRow must not retain the slice row.
	WriteRow(row []types.Value) error
}

// SinkFunc implements Sink.
type SinkFunc func(row []types.Value) error

// WriteRow calls f.
func (f SinkFunc) WriteRow(row []types.Value) error { return f(row) }

// Frame is what the caller of one statement promises. The zero value promises nothing.
type Frame struct {
	// LiteralEnv is Query.LiteralEnv.
	LiteralEnv *types.Env
	// EncodesRows is set if the sink retains no value.
	EncodesRows bool
	// CommitsNext is set if the statement is a whole transaction, and the caller handles Result.GetCommittedRow.
	CommitsNext bool
	// RemoteReads is that of exec.Frame.
	RemoteReads exec.RemoteReadObserver
}

// Result is the outcome of a statement.
type Result struct {
	// RowCount is the number of rows that a query returned, or that a mutation changed.
	RowCount int64
	// GetCommittedRow, unless nil, returns the statement's only row after the commit. The sink has not got it.
	GetCommittedRow func() ([]types.Value, error)
}

var rowMemoryPool = sync.Pool{New: func() any { return new(arena.Arena[byte]) }}

// Run runs plan, which Open has returned, to its end.
func (x *Executor) Run(frame Frame, plan *Plan, parameters []types.Value, sink Sink) (result Result, err error) {
	if x.confinement.isEnabled {
		if restore := x.confineStatement(plan.Statement); restore != nil {
			defer restore()
		}
	}
	c := &x.Context
	c.AcceptsCommittedRow, c.RemoteReads = frame.CommitsNext && plan.Effects.Has(IsSingleUpdate), frame.RemoteReads
	if frame.EncodesRows && plan.Effects.Has(RetainsNoRows) {
		c.RowMemory = rowMemoryPool.Get().(*arena.Arena[byte])
	}
	cursor, err := x.Start(frame.LiteralEnv, plan.Statement, parameters)
	if err == nil {
		err = drainCursor(cursor, sink)
		result = Result{cursor.RowCount(), c.GetCommittedRow}
		cursor.Close()
	}
	if c.RowMemory != nil && err == nil { // An error may refer to a row.
		c.RowMemory.Reset()
		rowMemoryPool.Put(c.RowMemory)
	}
	c.AcceptsCommittedRow, c.GetCommittedRow, c.RemoteReads, c.RowMemory = false, nil, nil, nil
	return result, err
}

func drainCursor(cursor *exec.Cursor, sink Sink) error {
	for {
		row, ok, err := cursor.Next()
		if !ok {
			return err
		}
		if err := sink.WriteRow(row); err != nil {
			return err
		}
	}
}

// Start is Run for a caller that reads the rows at its own pace, and closes the cursor.
func (x *Executor) Start(literalEnv *types.Env, compiled *exec.Statement, parameters []types.Value) (*exec.Cursor, error) {
	x.Txn.HasAccessedTables = x.Txn.HasAccessedTables || len(compiled.Accesses) > 0
	x.Context.LiteralEnv = literalEnv
	defer func() { x.Context.LiteralEnv = nil }()
	return compiled.Start(&x.Context, parameters)
}

// WriteCommittedRow follows the commit, and passes the row of GetCommittedRow, if any, to sink.
func (r Result) WriteCommittedRow(sink Sink) error {
	if r.GetCommittedRow == nil {
		return nil
	}
	return WriteAfterCommit(func() error {
		row, err := r.GetCommittedRow()
		if err != nil {
			return pgerror.New(pgerrcode.StatementCompletionUnknown, "cannot decode the committed row: %v", err)
		}
		return sink.WriteRow(row)
	})
}

// WriteAfterCommit calls write, which encodes the result of a statement that has committed. It converts a raised
// error to 40003, because any other SQLSTATE would tell the client that nothing has committed.
func WriteAfterCommit(write func() error) (err error) {
	if raised := pgerror.Catch(func() { err = write() }); raised != nil {
		return pgerror.New(pgerrcode.StatementCompletionUnknown, "cannot send the result after the commit: %v", raised)
	}
	return err
}
