package exec

import (
	"sync"

	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/base/prefetch"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// maxPooledBytes bounds the buffers that a State keeps between executions.
const maxPooledBytes = 256 << 10

// Column describes a result column. TableOID and Number are 0 unless it is a column of a table.
type Column struct {
	Name     string
	Type     types.Type
	TableOID uint32
	Number   int16
	// Collation is as in schema.Column.
	Collation string
}

// Access is a privilege that a statement needs on a table or view.
type Access struct {
	Table *schema.Table
	// Privilege is SELECT, INSERT, UPDATE or DELETE.
	Privilege string
	// View, unless nil, is the view, or the partition itself, whose owner needs the privilege in place of the user.
	View *schema.Table
}

// Statement is a compiled statement. It is safe for concurrent use.
type Statement struct {
	ParameterTypes []types.Type
	Columns        []Column
	ReturnsRows    bool
	// Command is SELECT, INSERT, UPDATE, DELETE, EXPLAIN, CALL or DO.
	Command string
	// Writes is set if the statement changes or locks rows.
	Writes bool
	// HasTriggers is set if it can fire a trigger.
	HasTriggers bool
	// HasLockingClause is set if the statement has FOR UPDATE, FOR SHARE or a variant.
	HasLockingClause bool
	Accesses         []Access
	// WriterTables are those for which a mutation or a referential action has been compiled.
	WriterTables []schema.OID
	// Routines are the user-defined functions and procedures that the statement calls.
	Routines []*schema.Routine
	// NamedCalls are the calls that the statement or its views name. They need EXECUTE even if they never run.
	NamedCalls []RoutineCall
	// OutputArguments is parallel to the Columns of a CALL. It has the argument of each, or nil if that is no parameter.
	OutputArguments []*Parameter
	// HasSideEffects is set if the statement has a volatile call or a locking clause.
	HasSideEffects bool
	// DeduplicatesSideEffects is set if they are in an input of DISTINCT, or of a set operation other than UNION ALL.
	DeduplicatesSideEffects bool
	// HasVolatileCalls is set if it calls a volatile function.
	HasVolatileCalls bool
	// CallEffects is the union of the effects of all its calls and triggers (effects.go).
	CallEffects builtin.Effects
	// UnrepeatableCallCount counts the calls for which builtin.Function.IsRepeatable is false.
	UnrepeatableCallCount int
	// IndexParameters lists the parameters that, as constants, might let the plan use a partial or expression index.
	IndexParameters []int
	// InexactParameters lists the untyped parameters that do not mean what a literal in their position would.
	InexactParameters []int
	// HasSessionLiteral is set if a literal's value may depend on TimeZone or DateStyle, and
	// HasCurrentTimeLiteral if one depends on the transaction's start, as 'today' does.
	HasSessionLiteral, HasCurrentTimeLiteral bool
	// UnqualifiedCalls has the function names that were looked up in the search path.
	UnqualifiedCalls []string
	// HasStableOperations is set if a call, cast or comparison is not immutable, and so may depend on a setting.
	HasStableOperations bool
	// DependsOnTimeZone is set if the plan is valid only in the time zone of its compilation.
	DependsOnTimeZone bool
	// PlanBytes is the approximate memory of the expressions and constants.
	PlanBytes int

	Layout Layout
	// EagerConstants are evaluated first, so that one such as 1/0 fails the statement even if no row needs it.
	EagerConstants []Expr
	// Mutations are in the order of their definitions. All have ended when Start returns.
	Mutations []MutationStep
	// Root is nil unless ReturnsRows is set. Outputs are evaluated on each of its rows.
	Root    Node
	Outputs []Expr
	// buffersResult is set if Root reads a mutation that runs on demand. Start then stores Outputs in resultSlots,
	// which are the last slots.
	buffersResult bool
	resultSlots   SlotSet

	readAhead      readAheadAnalysis
	reportOnce     sync.Once
	reportTemplate *reportRun
	cursors        sync.Pool
}

// Cursor is one execution of a Statement.
type Cursor struct {
	workingSet prefetch.WorkingSet
	statement  *Statement
	state      *State
	root       Iterator
	// outputs are evaluated into row. They are those of statement, unless hasDeferredOutputs is set.
	outputs            []Expr
	hasDeferredOutputs bool
	row                []types.Value
	rowCount           int64
	// countsRows is false if rowCount is that of a mutation.
	countsRows  bool
	isExhausted bool
	// isOpenDeferred is set until the first row is asked for, if root may be suspended and takes locks or cannot read
	// ahead. Opening it could read rows or settings that the transaction changes before that.
	isOpenDeferred bool
	// result has the rows of a statement with buffersResult.
	result rowQueue
}

// Start runs the statement's mutations and returns a cursor before the first result row.
func (st *Statement) Start(c *Context, parameters []types.Value) (*Cursor, error) {
	cursor, ok := st.cursors.Get().(*Cursor)
	if !ok {
		cursor = st.newCursor(NewState(c, st.Layout))
	}
	cursor.workingSet.Prefetch()
	if err := c.CheckStatement(cursor.start(c, parameters)); err != nil {
		cursor.Close()
		return nil, err
	}
	return cursor, nil
}

func (st *Statement) newCursor(s *State) *Cursor {
	cursor := &Cursor{statement: st, state: s, outputs: st.Outputs, row: make([]types.Value, len(st.Outputs))}
	s.stepRuns, cursor.countsRows = newStepRuns(s, st.Mutations), st.Command == "SELECT" || st.Command == "EXPLAIN"
	if st.Root != nil {
		cursor.root = s.NewIterator(st.Root)
	}
	return cursor
}

func (c *Cursor) start(context *Context, parameters []types.Value) (err error) {
	defer pgerror.RecoverRaised(&err)
	s, steps := c.state, c.statement.Mutations
	s.Context, s.Parameters = context, append(s.Parameters[:0], parameters...)
	s.execution++
	context.Statement = c.statement
	context.MayForward = context.MayForward && len(steps) <= 1 // Another mutation may write in this region.
	s.memoryUsed, s.memoryPeak, s.meter = 0, 0, memory.Meter{}
	s.isIncremental = context.MaySuspend && (c.statement.HasAdvisoryCalls() || c.statement.HasLockingClause)
	s.fetchCount, s.followsSettings = 0, false
	c.rowCount, c.isExhausted = 0, c.root == nil
	for _, constant := range c.statement.EagerConstants {
		if _, err := constant.Eval(s); err != nil {
			return err
		}
	}
	if len(steps) > 0 {
		if err := c.runMutations(); err != nil {
			return err
		}
	}
	c.isOpenDeferred = s.isIncremental || context.MaySuspend && !c.statement.CanReadAhead()
	if c.root == nil || c.isOpenDeferred || c.statement.buffersResult {
		return nil
	}
	return c.root.Open()
}

func (c *Cursor) advanceRoot() (bool, error) {
	if c.statement.buffersResult {
		if c.result.position == c.result.rowCount {
			return false, nil
		}
		return yieldRow(c.result.restoreNext(c.state))
	}
	if c.isOpenDeferred {
		c.isOpenDeferred = false
		if err := c.root.Open(); err != nil {
			return false, err
		}
	}
	return c.root.Next()
}

// Next returns the next result row. The next call overwrites the slice.
func (c *Cursor) Next() (row []types.Value, ok bool, err error) {
	row, ok, err = c.computeRow()
	if err = c.state.CheckStatement(err); err != nil {
		c.isExhausted = true
		return nil, false, err
	}
	return row, ok, nil
}

func (c *Cursor) computeRow() (row []types.Value, ok bool, err error) {
	defer pgerror.RecoverRaised(&err)
	if c.isExhausted {
		return nil, false, nil
	}
	c.isExhausted = true // An error that is raised also ends the cursor, with ok unset.
	if hasRow, err := c.advanceRoot(); !hasRow {
		return nil, false, err
	}
	if slots := c.state.Slots; c.statement.buffersResult {
		copy(c.row, slots[len(slots)-len(c.row):])
	} else if err := c.state.evalInto(c.row, c.outputs); err != nil {
		return nil, false, err
	}
	c.isExhausted = false
	if c.countsRows {
		c.rowCount++
	}
	c.state.fetchCount--
	return c.row, true, nil
}

// SkipRemainingRows takes the row locks of the remaining rows, without evaluating Outputs.
func (c *Cursor) SkipRemainingRows() (err error) {
	defer func() { err = c.state.CheckStatement(err) }()
	defer pgerror.RecoverRaised(&err)
	for ok := !c.isExhausted; ok; {
		ok, err = c.advanceRoot()
	}
	c.isExhausted = true
	return err
}

// HasRepeatableRoot reports whether all calls that must not be repeated are in Outputs.
func (st *Statement) HasRepeatableRoot() bool {
	calls := map[*Call]bool{}
	for _, output := range st.Outputs {
		Walk(output, func(e Expr) bool {
			if call, ok := e.(*Call); ok && !call.Function.IsRepeatable() {
				calls[call] = true
			}
			return true
		})
	}
	return len(calls) == st.UnrepeatableCallCount
}

// GetParameters returns the values of the parameters, which are valid until Close.
func (c *Cursor) GetParameters() []types.Value { return c.state.Parameters }

// RowCount returns the rows that a mutation affected, or that a query has returned so far.
func (c *Cursor) RowCount() int64 { return c.rowCount }

// Close ends the execution. Another session may then reuse c, so call it exactly once.
func (c *Cursor) Close() {
	c.state.TemporaryFiles.closeFiles(func(_ TemporaryFile, owner *State) bool { return owner == c.state })
	if c.hasDeferredOutputs {
		return // They still use c.state.
	}
	c.state.Context = nil
	if c.state.memoryPeak <= maxPooledBytes {
		c.maybeCollectWorkingSet()
		c.statement.cursors.Put(c)
	}
}

// RoutineCall is one call of Routine in a statement.
type RoutineCall struct {
	Routine  *schema.Routine
	Function *builtin.Function
}
