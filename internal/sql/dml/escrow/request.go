package escrow

import (
	"math"
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// requestBuffers is the memory that executions reuse.
type requestBuffers struct {
	request kv.Escrow
	terms   []kv.Term
	// The rest is used by assignments.
	assignedValues         []types.Value
	field, assigned, spare kvrow.Row
}

func (e *update) assignKey(s *exec.State, row []types.Value) (err error) {
	for i := 0; i < len(e.key) && err == nil; i++ {
		row[e.key[i].Ordinal], err = e.key[i].Value.Eval(s)
	}
	return err
}

// buildKey sets the key columns of row, and the key of request. It returns false unless a row can have them.
func (e *update) buildKey(s *exec.State, row []types.Value, request *kv.Escrow) bool {
	if err := e.assignKey(s, row); err != nil {
		return false
	}
	if slices.ContainsFunc(e.key, func(a Assignment) bool { return row[a.Ordinal].IsNull() }) {
		return false
	}
	home, err := e.table.Layout.GetHome(row)
	request.Key = e.table.Layout.Primary().AppendKey(request.Key[:0], home, row)
	return err == nil
}

// buildGuards starts the conditions of the request with its guards.
func (e *update) buildGuards(s *exec.State, buffers *requestBuffers) bool {
	c := calculator{state: s, variableCount: len(e.ordinals)}
	request := &buffers.request
	request.Guards, buffers.terms = request.Guards[:0], buffers.terms[:0]
	for _, guard := range e.guards {
		request.Guards = append(request.Guards, e.buildComparison(&c, buffers, guard))
	}
	return !c.hasFailed
}

func (e *update) buildComparison(c *calculator, buffers *requestBuffers, source linearComparison) kv.Condition {
	var form affineForm
	c.evaluate(source.difference, &form)
	return e.buildCondition(c, buffers, &form, source.isStrict)
}

// buildChanges fills the increments, the constraints and the thresholds of the request, after buildGuards.
func (e *update) buildChanges(s *exec.State, buffers *requestBuffers) bool {
	c := calculator{state: s, variableCount: len(e.ordinals)}
	request := &buffers.request
	request.Delta = kvrow.NewRow(request.Delta)
	request.Constraints, request.Thresholds = request.Constraints[:0], request.Thresholds[:0]
	for _, threshold := range e.thresholds {
		request.Thresholds = append(request.Thresholds, e.buildComparison(&c, buffers, threshold))
	}
	var deltas [maxColumns]int64
	for i, change := range e.increments {
		deltas[i] = c.evaluateDelta(change.amount, change.scale)
		request.Delta = request.Delta.AppendInt(e.table.getColumn(e.ordinals[i]).ID, deltas[i])
		if change.maximum == math.MaxInt64 {
			continue
		}
		headroom := affineForm{variables: 1 << i}
		if deltas[i] > 0 {
			headroom.coefficients[i], headroom.constant = -1, c.add(change.maximum, -deltas[i])
		} else {
			headroom.coefficients[i], headroom.constant = 1, c.add(deltas[i], -change.minimum)
		}
		buffers.addConstraint(e.buildCondition(&c, buffers, &headroom, false))
	}
	for _, check := range e.checks {
		var form affineForm
		c.evaluate(check.difference, &form)
		if shift := c.applyDeltas(&form, deltas[:len(e.increments)]); shift < 0 || !check.isInvariant {
			buffers.addConstraint(e.buildCondition(&c, buffers, &form, check.isStrict))
		}
	}
	e.excludeOverflow(&c, buffers, e.oldOperations, nil)
	e.excludeOverflow(&c, buffers, e.newOperations, deltas[:len(e.increments)])
	return !c.hasFailed
}

// excludeOverflow constrains the results of operations, on the row plus deltas, to their types. It
// omits the bounds that follow from the ranges of the columns.
func (e *update) excludeOverflow(
	c *calculator, buffers *requestBuffers, operations []*linearExpr, deltas []int64,
) {
	for _, operation := range operations {
		_, _, maximum, _ := operation.result.EscrowRange()
		for _, sign := range [...]int64{1, -1} {
			var headroom affineForm
			c.evaluate(operation, &headroom)
			c.applyDeltas(&headroom, deltas)
			c.multiplyForm(&headroom, sign)
			// A narrower range is safe: outside it, the update runs under an exclusive lock.
			headroom.constant = c.add(headroom.constant, min(maximum, math.MaxInt64/2))
			if e.canBeNegative(&headroom) {
				buffers.addConstraint(e.buildCondition(c, buffers, &headroom, false))
			}
		}
	}
}

// canBeNegative reports whether form is negative for some values within the ranges of its columns.
func (e *update) canBeNegative(form *affineForm) bool {
	lowest := float64(form.constant)
	for i, ordinal := range e.ordinals {
		_, minimum, maximum, _ := e.table.getColumn(ordinal).Type.EscrowRange()
		coefficient := float64(form.coefficients[i])
		lowest += min(coefficient*float64(minimum), coefficient*float64(maximum))
	}
	return lowest < 0
}

// buildCondition converts "form >= 0", or "form > 0" if isStrict is set.
func (e *update) buildCondition(
	c *calculator, buffers *requestBuffers, form *affineForm, isStrict bool,
) kv.Condition {
	start := len(buffers.terms)
	for i, ordinal := range e.ordinals {
		if form.variables&(1<<i) != 0 {
			term := kv.Term{Column: e.table.getColumn(ordinal).ID, Coefficient: form.coefficients[i]}
			buffers.terms = append(buffers.terms, term)
		}
	}
	condition := kv.Condition{Terms: buffers.terms[start:], Minimum: c.multiply(form.constant, -1)}
	if isStrict {
		condition.Minimum = c.add(condition.Minimum, 1)
	}
	c.hasFailed = c.hasFailed || len(condition.Terms) == 0
	return condition
}

// addConstraint adds constraint unless a guard implies it.
func (b *requestBuffers) addConstraint(constraint kv.Condition) {
	for _, guard := range b.request.Guards {
		if guard.Minimum >= constraint.Minimum && slices.Equal(guard.Terms, constraint.Terms) {
			return
		}
	}
	b.request.Constraints = append(b.request.Constraints, constraint)
}
