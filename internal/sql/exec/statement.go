package exec

import (
	"sync"

	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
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
	// View, unless nil, is the view whose owner needs the privilege in place of the user.
	View *schema.Table
}

// Mutation is an INSERT, UPDATE or DELETE.
type Mutation interface {
	// Run calls emit for each affected row, with the slots that RETURNING reads set.
	Run(s *State, emit func() error) (rowCount int64, err error)
	// Finish runs after all mutations of the statement have run.
	Finish(s *State) error
	Describe() Description
}

// MutationStep runs Operation and stores the values of Returning, if any, in Output.
type MutationStep struct {
	Operation Mutation
	Returning []Expr
	Output    *CommonTable
	// EventRank orders the referential actions of the steps. It is 0 for the statement's own mutation.
	EventRank int
	TableOID  schema.OID
	// IsPartlyRead is set if PostgreSQL may write some of the step's rows later than EventRank says.
	IsPartlyRead bool
	// IsReadAhead is set if a reader may buffer all rows of Output where PostgreSQL reads only the first.
	IsReadAhead bool
	// IsReadByReturning is set if the statement's own mutation reads the step only in RETURNING.
	IsReadByReturning bool
	// IsPostponed is set if such a step runs after the first row of that mutation, which it follows in Mutations.
	IsPostponed bool
}

// Statement is a compiled statement. It is safe for concurrent use.
type Statement struct {
	ParameterTypes []types.Type
	Columns        []Column
	ReturnsRows    bool
	// Command is SELECT, INSERT, UPDATE, DELETE or EXPLAIN.
	Command string
	// Writes is set if the statement changes or locks rows.
	Writes bool
	// HasLockingClause is set if the statement has FOR UPDATE, FOR SHARE or a variant.
	HasLockingClause bool
	Accesses         []Access
	// HasSideEffects is set if the statement has a volatile call or a locking clause.
	HasSideEffects bool
	// HasLastingCalls is set if the statement changes a sequence or an advisory lock, and so must read fresh data.
	HasLastingCalls bool
	// HasVolatileCalls is set if it calls a volatile function, and HasAdvisoryCalls if an advisory lock function.
	HasVolatileCalls, HasAdvisoryCalls bool
	// UnrepeatableCallCount counts the calls for which builtin.Function.IsRepeatable is false.
	UnrepeatableCallCount int
	// IndexParameters lists the parameters that, as constants, might let the plan use a partial or expression index.
	IndexParameters []int
	// InexactParameters lists the untyped parameters that do not mean what a literal in their position would.
	InexactParameters []int
	// HasSessionLiteral is set if a literal's value may depend on TimeZone or DateStyle, and
	// HasCurrentTimeLiteral if one depends on the transaction's start, as 'today' does.
	HasSessionLiteral, HasCurrentTimeLiteral bool
	// DependsOnTimeZone is set if the plan is valid only in the time zone of its compilation.
	DependsOnTimeZone bool
	// PlanBytes is the approximate memory of the expressions and constants.
	PlanBytes int

	Layout Layout
	// EagerConstants are evaluated first, so that one such as 1/0 fails the statement even if no row needs it.
	EagerConstants []Expr
	// Mutations run in order before Root opens.
	Mutations []MutationStep
	// Root is nil unless ReturnsRows is set. Outputs are evaluated on each of its rows.
	Root    Node
	Outputs []Expr

	cursors sync.Pool
}

// Cursor is one execution of a Statement.
type Cursor struct {
	statement *Statement
	state     *State
	root      Iterator
	// outputs are evaluated into row. They are those of statement, unless hasDeferredOutputs is set.
	outputs            []Expr
	hasDeferredOutputs bool
	row                []types.Value
	rowCount           int64
	// countsRows is false if rowCount is that of a mutation.
	countsRows  bool
	isExhausted bool
	// isOpenDeferred is set until the first row is asked for, if root takes locks and may be suspended. Opening it
	// could read rows that the transaction changes before that.
	isOpenDeferred bool
	// step is the running mutation, and emit is the method value of saveReturning.
	step          *MutationStep
	emit          func() error
	nextStepIndex int
}

// Start runs the statement's mutations and returns a cursor before the first result row.
func (st *Statement) Start(c *Context, parameters []types.Value) (*Cursor, error) {
	cursor, ok := st.cursors.Get().(*Cursor)
	if !ok {
		cursor = st.newCursor(NewState(c, st.Layout))
	}
	if err := cursor.start(c, parameters); err != nil {
		cursor.Close()
		return nil, err
	}
	return cursor, nil
}

func (st *Statement) newCursor(s *State) *Cursor {
	cursor := &Cursor{statement: st, state: s, outputs: st.Outputs, row: make([]types.Value, len(st.Outputs))}
	cursor.emit, cursor.countsRows = cursor.saveReturning, st.Command == "SELECT" || st.Command == "EXPLAIN"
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
	context.MayForward = context.MayForward && len(steps) <= 1 // Another mutation may write in this region.
	s.memoryUsed, s.memoryPeak, s.meter = 0, 0, memory.Meter{}
	s.isIncremental = context.MaySuspend && (c.statement.HasAdvisoryCalls || c.statement.HasLockingClause)
	s.fetchCount, s.Position = 0, RowPosition{}
	c.rowCount, c.isExhausted = 0, c.root == nil
	for _, constant := range c.statement.EagerConstants {
		if _, err := constant.Eval(s); err != nil {
			return err
		}
	}
	c.nextStepIndex = 0
	for c.nextStepIndex < len(steps) {
		if err := c.runNextStep(); err != nil {
			return err
		}
	}
	s.Position.Step = nil
	for i := range steps {
		if err := steps[i].Operation.Finish(s); err != nil {
			return err
		}
	}
	c.isOpenDeferred = s.isIncremental
	if c.root == nil || c.isOpenDeferred {
		return nil
	}
	return c.root.Open()
}

func (c *Cursor) runNextStep() error {
	s, step := c.state, &c.statement.Mutations[c.nextStepIndex]
	c.step, s.Position.Step, s.RunPostponedSteps = step, step, nil
	if c.nextStepIndex++; step.EventRank == 0 && c.isNextStepPostponed() {
		s.RunPostponedSteps = c.runPostponedSteps
	}
	if step.Output != nil {
		step.Output.reset(s).firstRowNumber = s.Position.Number
	}
	rowCount, err := step.Operation.Run(s, c.emit)
	if !c.countsRows && step.EventRank == 0 {
		c.rowCount = rowCount
	}
	return err
}

func (c *Cursor) isNextStepPostponed() bool {
	return c.nextStepIndex < len(c.statement.Mutations) && c.statement.Mutations[c.nextStepIndex].IsPostponed
}

func (c *Cursor) runPostponedSteps() error {
	step := c.step
	for c.isNextStepPostponed() {
		if err := c.runNextStep(); err != nil {
			return err
		}
	}
	c.step, c.state.Position.Step = step, step
	return nil
}

func (c *Cursor) advanceRoot() (bool, error) {
	if c.isOpenDeferred {
		c.isOpenDeferred = false
		if err := c.root.Open(); err != nil {
			return false, err
		}
	}
	return c.root.Next()
}

func (c *Cursor) saveReturning() error {
	s, output := c.state, c.step.Output
	if s.Position.Number++; output == nil {
		return nil
	}
	if err := s.evalInto(s.Slots[output.Slots[0]:], c.step.Returning); err != nil {
		return err
	}
	return GetLocal[commonTableState](s, output.Local).rows.save(s)
}

// Next returns the next result row. The next call overwrites the slice.
func (c *Cursor) Next() (row []types.Value, ok bool, err error) {
	defer pgerror.RecoverRaised(&err)
	if c.isExhausted {
		return nil, false, nil
	}
	c.isExhausted = true // An error that is raised also ends the cursor, with ok unset.
	if hasRow, err := c.advanceRoot(); !hasRow {
		return nil, false, err
	}
	if err := c.state.evalInto(c.row, c.outputs); err != nil {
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
		c.statement.cursors.Put(c)
	}
}
