package exec

import "slices"

// The mutations of a statement are its steps. As in PostgreSQL, the mutation of a WITH query writes a row when that
// row is first read, and the rows that nothing reads after the statement's own work, from the last query to the first:
//
//	WITH added AS (INSERT INTO pets VALUES (1), (2) RETURNING id) DELETE FROM owners WHERE EXISTS (TABLE added)
//
// inserts pet 1, deletes the owners, and inserts pet 2. A step whose position in that order cannot be observed
// instead runs whole at the start. Parents then usually precede their children, whose regions they determine.

// Mutation is an INSERT, UPDATE, DELETE or MERGE.
type Mutation interface {
	// Start precedes the first Advance of an execution.
	Start(s *State, step *MutationStep) error
	// Advance writes the next row, if any, the few rows of one escrow update, or all of a MERGE. It calls emit for each,
	// with the slots that RETURNING reads set. Other mutations may advance while it evaluates an expression or calls emit.
	Advance(s *State, emit func() error) (rowCount int64, isDone bool, err error)
	// Finish runs the events that all mutations of the statement have queued.
	Finish(s *State) error
	// CommutesWith reports whether no result depends on the order of its rows and those of other.
	CommutesWith(other Mutation) bool
	Describe() Description
}

// MutationStep runs Operation and stores the values of Returning, if any, in Output.
type MutationStep struct {
	Operation Mutation
	Returning []Expr
	Output    *CommonTable
	// InputWrites and ReturningWrites are set if reading the step's input, or evaluating Returning, can make
	// another step write a row.
	InputWrites, ReturningWrites bool
	// isOnDemand is set if the step writes its rows only as they are read.
	isOnDemand bool
}

// ScheduleMutations decides which steps run on demand. It completes the compilation of st.
func (st *Statement) ScheduleMutations() {
	if len(st.Mutations) < 2 {
		return
	}
	finder := demandFinder{results: map[Node]bool{}}
	for i := range st.Mutations {
		step := &st.Mutations[i]
		step.InputWrites = finder.searchDescription(step.Operation.Describe())
		step.ReturningWrites = finder.searchExpressions(step.Returning)
		step.isOnDemand = step.InputWrites || step.ReturningWrites ||
			slices.ContainsFunc(st.Mutations, func(other MutationStep) bool {
				return other.Operation != step.Operation && !step.Operation.CommutesWith(other.Operation)
			})
		if step.isOnDemand && step.Output != nil {
			step.Output.stepNumber = i + 1
		}
	}
	if st.Command == "SELECT" && finder.searchDescription(Description{Inputs: []Node{st.Root}, Expressions: st.Outputs}) {
		st.buffersResult, st.resultSlots = true, NewSlotRange(st.Layout.SlotCount, len(st.Outputs))
		st.Layout.SlotCount += len(st.Outputs)
	}
}

// demandFinder finds the plans and expressions that read the output of a step that runs on demand.
type demandFinder struct {
	results map[Node]bool
}

func (f demandFinder) searchNode(node Node) bool {
	isFound, isKnown := f.results[node]
	if !isKnown {
		scan, isScan := node.(*CommonTableScan)
		isFound = isScan && scan.Table.stepNumber > 0 || f.searchDescription(node.Describe())
		f.results[node] = isFound
	}
	return isFound
}

func (f demandFinder) searchDescription(description Description) bool {
	isFound := f.searchExpressions(description.Expressions)
	for _, input := range description.Inputs {
		isFound = f.searchNode(input) || isFound
	}
	return isFound
}

// searchExpressions also makes each ANY over such a step stop at the row that decides it, unless it is hashed.
func (f demandFinder) searchExpressions(expressions []Expr) (isFound bool) {
	for _, expression := range expressions {
		Walk(expression, func(e Expr) bool {
			subquery, ok := e.(*Subquery)
			if ok && f.searchDescription(Description{Inputs: []Node{subquery.Plan}, Expressions: subquery.Outputs}) {
				isFound = true
				if subquery.Kind == AnySubquery && subquery.Strategy != KeepHashedRows && !subquery.IsVolatile {
					subquery.RunsOnce = false
				}
			}
			return true
		})
	}
	return isFound
}

// stepRun is the progress of a step in one execution.
type stepRun struct {
	*MutationStep
	state             *State
	isStarted, isDone bool
	rowCount          int64
	// err has ended the step. It fails the statement even if the reader of Output has dropped it.
	err error
	// emit is the method value of saveReturning.
	emit func() error
}

func newStepRuns(s *State, steps []MutationStep) []stepRun {
	runs := make([]stepRun, len(steps))
	for i := range runs {
		runs[i] = stepRun{MutationStep: &steps[i], state: s, emit: runs[i].saveReturning}
	}
	return runs
}

func (r *stepRun) reset() {
	r.isStarted, r.isDone, r.rowCount, r.err = false, false, 0, nil
	if r.Output != nil {
		r.Output.reset(r.state)
	}
}

func (r *stepRun) advance() error {
	if !r.isStarted {
		r.isStarted = true
		r.err = r.Operation.Start(r.state, r.MutationStep)
	}
	if r.isDone || r.err != nil {
		return r.err
	}
	rowCount, isDone, err := r.Operation.Advance(r.state, r.emit)
	r.rowCount, r.isDone, r.err = r.rowCount+rowCount, isDone, err
	return err
}

func (r *stepRun) runToEnd() error {
	for r.err == nil && !r.isDone {
		r.err = r.advance()
	}
	return r.err
}

func (r *stepRun) saveReturning() error {
	s := r.state
	if r.Output == nil {
		return nil
	}
	if err := s.evalInto(s.Slots[r.Output.Slots[0]:], r.Returning); err != nil {
		return err
	}
	return GetLocal[commonTableState](s, r.Output.Local).rows.save(s)
}

// runMutations runs all steps, and then their events.
func (c *Cursor) runMutations() (err error) {
	runs := c.state.stepRuns
	defer func() { c.state.Writes = nil }() // Another session may reuse the state.
	for i := range runs {
		runs[i].reset()
	}
	for i := 0; i < len(runs) && err == nil; i++ {
		if isOwnMutation := !c.countsRows && i == len(runs)-1; isOwnMutation {
			err = runs[i].runToEnd()
			c.rowCount = runs[i].rowCount
		} else if !runs[i].isOnDemand {
			err = runs[i].runToEnd()
		}
	}
	if err == nil && c.statement.buffersResult {
		err = c.bufferResult()
	}
	for i := len(runs) - 1; i >= 0 && err == nil; i-- {
		err = runs[i].runToEnd()
	}
	if err != nil {
		return err
	}
	return runs[0].Operation.Finish(c.state)
}

// bufferResult runs the query to its end, because its reads decide the order of the steps.
func (c *Cursor) bufferResult() error {
	s, slots := c.state, c.statement.resultSlots
	s.isIncremental = false
	c.result.reset(s, slots)
	err := forEachRow(c.root, func() error {
		if err := s.evalInto(s.Slots[len(s.Slots)-len(slots):], c.statement.Outputs); err != nil {
			return err
		}
		return c.result.add(s)
	})
	if err != nil {
		return err
	}
	return c.result.finishAdding()
}
