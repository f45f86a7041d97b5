package plan

import (
	"math"
	"slices"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/tablestats"
	"regionsql/internal/sql/types"
)

// Statistics is what one compilation knows about the data and the arguments.
type Statistics struct {
	// GetTable returns nil for a table that has not been sampled. It affects the speed of a plan, never its result.
	GetTable    func(*schema.Table) *tablestats.Table
	LocalRegion clusterid.RegionID
	// Arguments, unless zero, are those of an execution for which to plan.
	Arguments Arguments

	// AreRelevant is a result. It is false if the plan would be the same for any data.
	AreRelevant bool
	// Classifier and Assumptions are results too. There are no assumptions without Arguments.
	Classifier  Classifier
	Assumptions Assumptions
}

// Arguments are what the constants of a statement depend on.
type Arguments struct {
	Context    *exec.Context
	Parameters []types.Value
	// BoundCalls, unless nil, lets the estimate of a range call the routines in its bounds, although they may read tables.
	BoundCalls *BoundCalls
}

// BoundCalls records the outcome of such calls.
type BoundCalls struct {
	// Err is the first error that the statement has not caused, such as a restart or a timeout. The statement must report it.
	Err error
}

// evaluator computes the expressions that are constant within one execution. Without Context it knows only literals.
type evaluator struct {
	Arguments
	layout exec.Layout
}

func (c *compiler) newEvaluator() evaluator {
	return evaluator{c.statistics.Arguments, c.statement.Layout}
}

// evaluate leaves errors to the execution, which may never evaluate the expression.
func (e evaluator) evaluate(expression exec.Expr) (value types.Value, isKnown bool) {
	switch leaf := stripCasts(expression).(type) {
	case *exec.Constant:
		return leaf.Value, true
	case *exec.Parameter:
		if e.Context != nil {
			return e.Parameters[leaf.Index], true
		}
	}
	if e.Context == nil || !exec.CanEvaluateForEstimate(expression) {
		return types.Null, false
	}
	value, err := e.computeValue(expression)
	return value, err == nil
}

// evaluateBound is evaluate for the bound of a range, of which no average gives a useful estimate.
func (e evaluator) evaluateBound(bound exec.Expr) (value types.Value, isKnown bool) {
	if e.BoundCalls == nil || e.BoundCalls.Err != nil || !exec.OnlyReadsThroughRoutines(bound) {
		return e.evaluate(bound)
	}
	value, err := e.computeValue(bound)
	if err != nil && pgerror.GetOrigin(err) != pgerror.FromStatement {
		e.BoundCalls.Err = err
	}
	return value, err == nil
}

func (e evaluator) computeValue(expression exec.Expr) (types.Value, error) {
	state := exec.NewState(e.Context, e.layout)
	state.Parameters = e.Parameters
	return catchError(func() types.Value { return pgerror.Must(expression.Eval(state)) })
}

// rowEstimator returns a number of rows that depends on the arguments.
type rowEstimator func(evaluator) float64

// Classifier divides the executions of a statement into classes, within which the same plan suits. A frequent and a
// rare value are in different classes, and so are a wide and a narrow range. It is immutable after the compilation.
type Classifier struct {
	estimators []rowEstimator
	layout     exec.Layout
	// mayAssume is set if a plan for known arguments has Assumptions.
	mayAssume bool
	// hasBoundCalls is set if an estimator needs Arguments.BoundCalls.
	hasBoundCalls bool
}

// HasBoundCalls reports whether Arguments.BoundCalls may change the class.
func (c *Classifier) HasBoundCalls() bool { return c.hasBoundCalls }

// Class has classBits for each estimate.
type Class uint64

const (
	classBits         = 4
	maxEstimatorCount = 64 / classBits
	// All estimates below smallRowCount are in one class. Each further class spans a factor of four.
	smallRowCount = 64
)

// HasClasses reports whether the plan might be different for some arguments.
func (c *Classifier) HasClasses() bool { return len(c.estimators) > 0 || c.mayAssume }

// Classify returns the class of an execution.
func (c *Classifier) Classify(arguments Arguments) (class Class) {
	for _, estimateRows := range c.estimators {
		_, exponent := math.Frexp(estimateRows(evaluator{arguments, c.layout}) / smallRowCount)
		class = class<<classBits | Class(min(max(0, (exponent+1)/2), 1<<classBits-1))
	}
	return class
}

// estimateKey identifies a rowEstimator by the column, if any, and the expressions that it evaluates.
type estimateKey struct {
	slot     int
	operands [2]exec.Expr
	// isRange is set if operands are the bounds of a range.
	isRange bool
}

// estimateForArguments returns the result of estimateRows, and makes the plan's class depend on it.
func (c *compiler) estimateForArguments(key estimateKey, estimateRows rowEstimator) float64 {
	rowCount, isKnown := c.rowEstimates[key]
	if isKnown {
		return rowCount
	}
	classifier := &c.statistics.Classifier
	classifier.layout = c.statement.Layout
	isVariable := dependsOnArguments(key.operands[0]) || dependsOnArguments(key.operands[1])
	if key.isRange && slices.ContainsFunc(key.operands[:], func(e exec.Expr) bool { return e != nil && exec.OnlyReadsThroughRoutines(e) }) {
		isVariable, classifier.hasBoundCalls = true, true
	}
	if isVariable && len(classifier.estimators) < maxEstimatorCount {
		classifier.estimators = append(classifier.estimators, estimateRows)
	}
	c.rowEstimates[key] = estimateRows(c.newEvaluator())
	return c.rowEstimates[key]
}

func dependsOnArguments(expression exec.Expr) bool {
	return expression != nil && !isConstant(expression) && exec.CanEvaluateForEstimate(expression)
}

// estimateCount returns the value of a LIMIT or OFFSET, which is ifNull for NULL or nil.
func (c *compiler) estimateCount(count exec.Expr, ifNull float64) float64 {
	if count == nil {
		return ifNull
	} else if exec.MayCallRoutine(count) { // The estimate could recurse, since the query may be in that routine.
		return listRowCount
	}
	return c.estimateForArguments(estimateKey{slot: -1, operands: [2]exec.Expr{count}}, func(e evaluator) float64 {
		value, isKnown := e.evaluate(count)
		switch {
		case !isKnown:
			return listRowCount
		case value.IsNull():
			return ifNull
		}
		return float64(max(0, value.Int()))
	})
}
