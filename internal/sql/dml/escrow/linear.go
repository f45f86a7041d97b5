package escrow

import (
	"math"
	"math/bits"
	"slices"

	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

const (
	// maxColumns bounds the distinct columns of an escrow update's changes and conditions.
	maxColumns = 8
	// maxLinearScale is the number of decimal digits that fit in an int64.
	maxLinearScale = 18
)

// linearExpr is an exact-numeric expression that is linear in the columns of one row.
type linearExpr struct {
	// operator is '+', '-' or '*' (with a constant on the left), or 0 for a leaf.
	operator    byte
	left, right *linearExpr
	// A leaf is a value that is independent of the row, or else the variable with that index and scale.
	constant        exec.Expr
	variable, scale int
	// result is the type of an operator that the statement itself applies.
	result types.Type
}

// appendIntegerOperations appends the operators within e whose result can overflow.
func (e *linearExpr) appendIntegerOperations(operations []*linearExpr) []*linearExpr {
	if e == nil {
		return operations
	}
	if e.result.IsInteger() {
		operations = append(operations, e)
	}
	return e.right.appendIntegerOperations(e.left.appendIntegerOperations(operations))
}

// linearComparison is "difference >= 0", or "> 0" if isStrict is set.
type linearComparison struct {
	difference *linearExpr
	isStrict   bool
}

// linearizer recognizes linear expressions, and numbers the columns in them as variables.
type linearizer struct {
	table *Table
	// ordinals has the column of each variable.
	ordinals []int
	// effects are those of all expressions that a request is computed from.
	effects builtin.Effects
}

func isExactNumeric(t types.Type) bool { return t.IsInteger() || t.Is(types.Numeric) }

// stripWidening removes the casts around expression that can neither change its value nor fail.
func stripWidening(expression exec.Expr) exec.Expr {
	for {
		cast, ok := expression.(*exec.Cast)
		if !ok {
			return expression
		}
		from, to := cast.Input.Type(), cast.Type()
		isWider := to.IsInteger() && to.Size() >= from.Size() || to.Is(types.Numeric) && to.Modifier == types.NoModifier
		if cast.Conversion.Eval != nil && !(from.IsInteger() && isWider) {
			return expression
		}
		expression = cast.Input
	}
}

// getVariable returns the leaf for the column at ordinal, or nil unless it is an integer field.
func (l *linearizer) getVariable(ordinal int) *linearExpr {
	if ordinal < 0 || ordinal >= len(l.table.Layout.Table.Columns) ||
		slices.Contains(l.table.Layout.ListPrimaryKeyOrdinals(), ordinal) {
		return nil
	}
	scale, _, _, ok := l.table.getColumn(ordinal).Type.EscrowRange()
	if ok && !slices.Contains(l.ordinals, ordinal) && len(l.ordinals) < maxColumns {
		l.ordinals = append(l.ordinals, ordinal)
	}
	if variable := slices.Index(l.ordinals, ordinal); variable >= 0 {
		return &linearExpr{variable: variable, scale: scale}
	}
	return nil
}

func combineLinear(operator byte, left, right *linearExpr) *linearExpr {
	if left == nil || right == nil {
		return nil
	}
	if operator == '*' && left.constant == nil {
		left, right = right, left
		if left.constant == nil {
			return nil
		}
	}
	return &linearExpr{operator: operator, left: left, right: right}
}

// isIndependent reports whether expression can be evaluated, repeatedly, without the row at firstSlot.
// It adds to l.effects, because each expression of a request passes through it.
func (l *linearizer) isIndependent(expression exec.Expr, firstSlot int) bool {
	l.effects |= exec.GetEffects(expression)
	return !exec.NeedsPlan(expression) && l.table.listReadOrdinals(firstSlot, expression) == nil
}

// convert returns expression over the row at firstSlot as a linearExpr, or nil.
func (l *linearizer) convert(expression exec.Expr, firstSlot int) *linearExpr {
	expression = stripWidening(expression)
	if !isExactNumeric(expression.Type()) {
		return nil
	}
	if l.isIndependent(expression, firstSlot) {
		return &linearExpr{constant: expression}
	}
	switch e := expression.(type) {
	case *exec.ColumnRef:
		return l.getVariable(e.Slot - firstSlot)
	case *exec.Call:
		if name := e.Function.Name; len(e.Arguments) == 2 && (name == "+" || name == "-" || name == "*") {
			operation := combineLinear(name[0], l.convert(e.Arguments[0], firstSlot),
				l.convert(e.Arguments[1], firstSlot))
			if operation != nil {
				operation.result = e.Type()
			}
			return operation
		}
	}
	return nil
}

// convertComparison returns the comparisons whose conjunction is condition, or nil.
func (l *linearizer) convertComparison(condition exec.Expr, firstSlot int) []linearComparison {
	call, ok := condition.(*exec.Call)
	if !ok || !call.Function.IsComparison {
		return nil
	}
	return l.convertOperator(call.Function.Name, call.Arguments, firstSlot)
}

// convertOperator is convertComparison for the comparison name of two arguments.
func (l *linearizer) convertOperator(name string, arguments []exec.Expr, firstSlot int) []linearComparison {
	left, right := l.convert(arguments[0], firstSlot), l.convert(arguments[1], firstSlot)
	if left == nil || right == nil {
		return nil
	}
	excess, shortfall := combineLinear('-', left, right), combineLinear('-', right, left)
	switch name {
	case ">", ">=":
		return []linearComparison{{excess, name == ">"}}
	case "<", "<=":
		return []linearComparison{{shortfall, name == "<"}}
	case "=":
		return []linearComparison{{excess, false}, {shortfall, false}}
	}
	return nil
}

// affineForm is (sum of coefficient * stored field + constant) / 10^scale.
type affineForm struct {
	coefficients [maxColumns]int64
	constant     int64
	scale        int
	// variables has bit i set if the expression reads variable i. A NULL there makes the result NULL,
	// even if the coefficient is zero.
	variables uint
}

// calculator evaluates linear expressions in 64-bit arithmetic.
type calculator struct {
	state         *exec.State
	variableCount int
	// hasFailed is set after an overflow, a NULL or an error. The update then runs under an
	// exclusive lock, which reports errors exactly.
	hasFailed bool
}

func (c *calculator) add(a, b int64) int64 {
	sum := a + b
	c.hasFailed = c.hasFailed || (sum > a) != (b > 0) || sum == math.MinInt64
	return sum
}

func (c *calculator) multiply(a, b int64) int64 {
	high, low := bits.Mul64(uint64(max(a, -a)), uint64(max(b, -b)))
	c.hasFailed = c.hasFailed || high != 0 || low > math.MaxInt64
	return a * b
}

func (c *calculator) multiplyForm(form *affineForm, factor int64) {
	for i := range c.variableCount {
		form.coefficients[i] = c.multiply(form.coefficients[i], factor)
	}
	form.constant = c.multiply(form.constant, factor)
}

// applyDeltas makes form refer to the values before deltas were added, and returns its change.
func (c *calculator) applyDeltas(form *affineForm, deltas []int64) (shift int64) {
	for i, delta := range deltas {
		shift = c.add(shift, c.multiply(form.coefficients[i], delta))
	}
	form.constant = c.add(form.constant, shift)
	return shift
}

func (c *calculator) raiseScale(form *affineForm, scale int) {
	for ; form.scale < scale && !c.hasFailed; form.scale++ {
		c.multiplyForm(form, 10)
	}
}

func (c *calculator) evaluateConstant(expression exec.Expr) (scaled int64, scale int) {
	if value, err := expression.Eval(c.state); err == nil && !value.IsNull() {
		for scale := range maxLinearScale + 1 {
			if scaled, isExact := value.ScaledInt(scale); isExact {
				return scaled, scale
			}
		}
	}
	c.hasFailed = true
	return 0, 0
}

// evaluate stores e in form, which is zero.
func (c *calculator) evaluate(e *linearExpr, form *affineForm) {
	switch {
	case e.constant != nil:
		form.constant, form.scale = c.evaluateConstant(e.constant)
	case e.operator == 0:
		form.coefficients[e.variable], form.scale = 1, e.scale
		form.variables = 1 << e.variable
	case e.operator == '*':
		factor, scale := c.evaluateConstant(e.left.constant)
		c.evaluate(e.right, form)
		c.multiplyForm(form, factor)
		form.scale += scale
	default:
		var right affineForm
		c.evaluate(e.left, form)
		c.evaluate(e.right, &right)
		c.raiseScale(form, right.scale)
		c.raiseScale(&right, form.scale)
		if e.operator == '-' {
			c.multiplyForm(&right, -1)
		}
		for i := range c.variableCount {
			form.coefficients[i] = c.add(form.coefficients[i], right.coefficients[i])
		}
		form.constant = c.add(form.constant, right.constant)
		form.variables |= right.variables
	}
}

// evaluateDelta returns e in units of 10^-scale. It fails unless that is a constant integer.
func (c *calculator) evaluateDelta(e *linearExpr, scale int) int64 {
	var form affineForm
	c.evaluate(e, &form)
	for ; form.scale > scale && form.constant%10 == 0; form.scale-- {
		form.constant /= 10
	}
	c.hasFailed = c.hasFailed || form.scale != scale || form.coefficients != [maxColumns]int64{}
	return form.constant
}

// countVariable returns the number of times that e adds variable, less those that it subtracts it.
// ok is false if e has another variable, or multiplies one.
func (e *linearExpr) countVariable(variable int) (count int, ok bool) {
	switch {
	case e.constant != nil:
		return 0, true
	case e.operator == 0 || e.operator == '*':
		return 1, e.operator == 0 && e.variable == variable
	}
	left, isLeftValid := e.left.countVariable(variable)
	right, isRightValid := e.right.countVariable(variable)
	if e.operator == '-' {
		right = -right
	}
	return left + right, isLeftValid && isRightValid
}
