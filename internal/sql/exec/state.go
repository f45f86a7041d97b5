// Package exec evaluates expressions and runs query plans.
//
// Every column of a statement, subqueries included, has its own slot in State.Slots. An Iterator
// produces a row by writing its columns into their slots, and an Expr reads them from there. So a
// join copies nothing, and a correlated subquery reads its outer row like any other column. An
// operator that holds rows back saves the slots that its consumers read and restores them later.
//
// Nodes and expressions are immutable once planned and are shared by all sessions. Everything
// mutable lives in a State, which a Statement pools with its iterators and their buffers.
package exec

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/eventloop"
	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

const (
	// DefaultMemoryLimit is the budget of a statement whose Context sets none.
	DefaultMemoryLimit = 256 << 20
	// cancellationInterval is the number of rows between two checks for cancellation.
	cancellationInterval = 256
)

// Context is what a statement needs from its session. Nested statements share it, except for its Frame.
type Context struct {
	builtin.Context
	Frame
	Txn kv.Txn
	// Host is nil where only expressions are evaluated.
	Host Host
	// Regions is the result of schema.Catalog.GetRegions.
	Regions     []string
	LocalRegion clusterid.RegionID
	Sequences   *table.Sequences
	// Timeouts are those of the statement, for the separate transactions that it runs.
	Timeouts kv.StatementOptions
	// LastDraw is set by each call of nextval.
	LastDraw table.Draw
	// SerialRecordReads holds the StorageID of each index whose table.SerialRecord Txn has read.
	SerialRecordReads []uint32
	// RecordedTables is nil until Txn records a schema change for change feeds. It then has the OID of each table that had
	// operation records before one, and whose writes therefore still need them.
	RecordedTables map[uint32]bool
	// MemoryLimit bounds the bytes that one statement buffers. Zero is DefaultMemoryLimit.
	MemoryLimit int64
	// TemporaryFiles, unless nil, lets sorts and grouping exceed MemoryLimit.
	TemporaryFiles  *TemporaryFiles `prefetch:"follow"`
	ConstraintModes ConstraintModes
	// DeferredKeys belong to Txn, which must not commit while a row has one of them without a parent.
	DeferredKeys []DeferredKey
	// DeferredTriggers belong to Txn too. Savepoints share the slice, so only its end is ever written.
	DeferredTriggers         []DeferredTrigger
	IsFiringDeferredTriggers bool
	// IsRestricted is set within Host.RestrictTo.
	IsRestricted bool
	// Transition is that of the innermost running trigger.
	Transition *TransitionTables
	// IsReplica stands for session_replication_role = 'replica'.
	IsReplica bool
	// SkipsForeignKeys is set in the session of a subscription. A row still takes its region from its parent.
	SkipsForeignKeys bool
	// SkipsTrigger, unless nil, selects triggers that do not fire for the outermost statement.
	SkipsTrigger func(*schema.Trigger) bool
	// TruncatesAlone lets TRUNCATE ignore the tables that reference its targets.
	TruncatesAlone bool
	// MutableStepCount counts the expressions and statements of routines for which Statement.IsImmutable is false. A call
	// that leaves it unchanged has the same result at any time, whatever the routine's declaration.
	MutableStepCount uint64
	// IsRegionDurable stands for commit_durability = 'region'.
	IsRegionDurable bool
}

// GetMemoryLimit returns the statement's memory budget in bytes.
func (c *Context) GetMemoryLimit() int64 { return cmp.Or(c.MemoryLimit, DefaultMemoryLimit) }

// CheckStatement returns the outcome of work that has ended with err, which may be nil. If Txn has discarded the
// statement, an operator may have dropped that error, and any row or other error since is void.
func (c *Context) CheckStatement(err error) error {
	if c.Txn == nil {
		return err
	}
	if discardError := c.Txn.CheckStatement(); discardError != nil && !errors.Is(err, kv.ErrRestartStatement) {
		return discardError
	}
	return err
}

// Layout is the size of a statement's State.
type Layout struct{ SlotCount, LocalCount int }

// State is the mutable part of one execution.
type State struct {
	*Context
	Slots      []types.Value
	Parameters []types.Value

	// root is the State itself, except in a worker of Apply. It holds what an execution computes once.
	root       *State
	locals     []any
	joinTables map[*HashJoin]*joinTable
	// arguments is the stack of the function calls in progress.
	arguments []types.Value
	key       []byte
	rowTicks  uint
	// heldBytes is the sum of the accounts of this State. Only workers of Apply keep it current.
	heldBytes, peakHeldBytes int

	// The remaining fields are used in the root only.

	// execution distinguishes the uses of a pooled State. It starts at 1.
	execution              uint64
	memoryUsed, memoryPeak int64
	meter                  memory.Meter
	// rowCounts is not nil under EXPLAIN ANALYZE.
	rowCounts map[Node]*int64
	stepRuns  []stepRun
	// report is set while the aggregate of a report reads its input.
	report *reportRun
	// isIncremental is set if the execution takes locks and may be suspended (incremental.go). fetchCount, if
	// positive, is the number of rows that the client still waits for.
	isIncremental bool
	fetchCount    int64
	// followsSettings is set by Cursor.FollowSettings.
	followsSettings bool
}

// NewState returns the state for one execution at a time.
func NewState(c *Context, layout Layout) *State {
	s := &State{
		Context: c, Slots: make([]types.Value, layout.SlotCount), locals: make([]any, layout.LocalCount), execution: 1,
	}
	s.root, s.joinTables = s, map[*HashJoin]*joinTable{}
	return s
}

// GetLocal returns the variable id of s. It is zero at first and keeps its value between executions.
func GetLocal[T any](s *State, id int) *T {
	local, ok := s.locals[id].(*T)
	if !ok {
		local = new(T)
		s.locals[id] = local
	}
	return local
}

// GetIterator returns the iterator of node, which the variable id of s keeps.
func (s *State) GetIterator(id int, node Node) Iterator {
	iterator := GetLocal[Iterator](s, id)
	if *iterator == nil {
		*iterator = s.NewIterator(node)
	}
	return *iterator
}

// GetExecution returns a positive number that differs between the executions that use s.
func (s *State) GetExecution() uint64 { return s.root.execution }

// Reserve charges byteCount to the statement's memory budget. A negative count is a refund.
func (s *State) Reserve(byteCount int) error {
	root := s.root
	root.memoryUsed += int64(byteCount)
	if root.memoryUsed <= root.memoryPeak {
		return nil
	}
	growth := root.memoryUsed - root.memoryPeak
	root.memoryPeak = root.memoryUsed
	if limit := s.GetMemoryLimit(); root.memoryUsed > limit {
		return pgerror.New(pgerrcode.OutOfMemory, "statement exceeds its memory budget of %d bytes", limit)
	}
	return root.meter.Add(int(growth))
}

// Release refunds byteCount, which Reserve has charged.
func (s *State) Release(byteCount int) { s.root.memoryUsed -= int64(byteCount) }

// minMeteredBytes is the size from which a computed value counts against the node's memory.
const minMeteredBytes = 256

// meterResult passes on the result of a function or cast, unless the node has no memory for it.
func (s *State) meterResult(value types.Value, err error) (types.Value, error) {
	if byteCount := value.GetPayloadSize(); byteCount >= minMeteredBytes && err == nil {
		err = s.root.meter.Add(byteCount)
		if err == nil && s.Ctx != nil && byteCount >= memory.CheckIntervalBytes {
			err = context.Cause(s.Ctx)
		}
	}
	return value, err
}

// SuspendFloatRounding makes all writers derive the same values from a row, whatever their extra_float_digits.
func (s *State) SuspendFloatRounding() (restore func()) {
	digitsDropped := s.FloatDigitsDropped
	s.FloatDigitsDropped = 0
	return func() { s.FloatDigitsDropped = digitsDropped }
}

// HasUsedHalfOfBudget tells an operator to trade time for memory.
func (s *State) HasUsedHalfOfBudget() bool { return s.root.memoryUsed > s.GetMemoryLimit()/2 }

// CheckCancellation is called for each row by every loop that generates rows.
func (s *State) CheckCancellation() error {
	s.rowTicks++
	if s.rowTicks%cancellationInterval != 0 {
		return nil
	}
	eventloop.DetachIfSlow()
	return context.Cause(s.Ctx)
}

// memoryAccount is the part of the budget that one buffer holds. Its owner calls reset before
// the first grow of an execution.
type memoryAccount struct {
	execution uint64
	byteCount int
}

func (a *memoryAccount) grow(s *State, byteCount int) error {
	a.byteCount += byteCount
	s.heldBytes += byteCount
	s.peakHeldBytes = max(s.peakHeldBytes, s.heldBytes)
	return s.Reserve(byteCount)
}

func (a *memoryAccount) shrink(s *State, byteCount int) {
	a.byteCount -= byteCount
	s.heldBytes -= byteCount
	s.root.memoryUsed -= int64(byteCount)
}

func (a *memoryAccount) reset(s *State) {
	if a.execution == s.root.execution {
		a.shrink(s, a.byteCount)
	}
	*a = memoryAccount{execution: s.root.execution}
}

func (s *State) setNull(slots SlotSet) {
	for _, slot := range slots {
		s.Slots[slot] = types.Null
	}
}

// evalInto evaluates expressions into the first elements of values.
func (s *State) evalInto(values []types.Value, expressions []Expr) (err error) {
	for i, expression := range expressions {
		if values[i], err = expression.Eval(s); err != nil {
			return err
		}
	}
	return nil
}

// evalCondition reports whether condition is true. A nil condition is true.
func (s *State) evalCondition(condition Expr) (bool, error) {
	if condition == nil {
		return true, nil
	}
	value, err := condition.Eval(s)
	return value.Bool() && err == nil, err
}

// encodeKey returns the hash key of values, which is valid until the next call.
func (s *State) encodeKey(values ...types.Value) []byte {
	s.key = s.key[:0]
	for _, value := range values {
		s.appendToKey(value)
	}
	return s.key
}

// encodeSlots is encodeKey for the values of slots.
func (s *State) encodeSlots(slots []int) []byte {
	s.key = s.key[:0]
	for _, slot := range slots {
		s.appendToKey(s.Slots[slot])
	}
	return s.key
}

// appendToKey bounds the key, since many columns may share one large value.
func (s *State) appendToKey(value types.Value) {
	types.RaiseIfTooLarge(len(s.key))
	s.key = types.AppendGroupKey(s.key, value)
}

// FindNearestHome returns the index of LocalRegion in homes, or 0 if that region is being added or dropped.
func (c *Context) FindNearestHome(homes []clusterid.RegionID) int {
	return max(slices.Index(homes, c.LocalRegion), 0)
}
