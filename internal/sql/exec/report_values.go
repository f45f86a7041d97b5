package exec

import (
	"github.com/cespare/xxhash/v2"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/types"
)

// An uncorrelated subquery has one value in a statement, but each part of a report computes it again. With ties under a
// LIMIT, nodes may disagree. So a part runs only if the hash of all such values is that of its gateway.
// The hash omits the values that no row of the gateway has needed, and its lowest bits say which. A part that needs one of
// those declines, and is asked again with all values.

// skipBits is the number of values that a hash can omit, and skipMask selects their bits.
const skipBits, skipMask = 16, uint64(1<<skipBits - 1)

// errSharedQueryInReport keeps a report at its gateway. No client gets it.
var errSharedQueryInReport = pgerror.Unsupported("a WITH query in a correlated subquery of a report")

// sharedValueHasher evaluates and hashes the values that depend on tables, and are the same for all rows of a plan.
type sharedValueHasher struct {
	state *State
	hash  uint64
	key   []byte
	// skippable and skipped have one bit for each value, and nextBit is that of the next.
	skippable, skipped, nextBit uint64
}

// hashSharedValues returns 0 if the aggregate of r uses no such value. It omits the values in skippable that s has not evaluated.
func (r *reportRun) hashSharedValues(s *State, skippable uint64) (uint64, error) {
	hasher := sharedValueHasher{state: s, skippable: skippable & skipMask, nextBit: 1}
	err := pgerror.Catch(func() { hasher.addPlan(r.aggregate) })
	return hasher.hash<<skipBits | hasher.skipped, err
}

// skipValue reports whether the hash omits the next value. execution is the latest one that has evaluated it.
func (h *sharedValueHasher) skipValue(execution uint64) bool {
	bit := h.nextBit & h.skippable
	if h.nextBit <<= 1; execution == h.state.root.execution {
		return false
	}
	h.skipped |= bit
	return bit != 0
}

func (h *sharedValueHasher) addPlan(node Node) {
	if _, isShared := node.(*CommonTableScan); isShared {
		pgerror.Raise(errSharedQueryInReport)
	}
	description := node.Describe()
	h.addExpressions(description.Expressions)
	for _, input := range description.Inputs {
		h.addPlan(input)
	}
}

func (h *sharedValueHasher) addExpressions(expressions []Expr) {
	for _, expression := range expressions {
		Walk(expression, h.addOperation)
	}
}

// addOperation reports whether the operands of expression remain to be added.
func (h *sharedValueHasher) addOperation(expression Expr) bool {
	const multiplier = 0x9e3779b97f4a7c15
	switch e := expression.(type) {
	case *Once:
		if GetEffects(e).HasAny(builtin.ReadsTables) && !h.skipValue(GetLocal[cachedValue](h.state.root, e.Local).execution) {
			h.hash = h.hash*multiplier + h.hashRow([]types.Value{pgerror.Must(e.Eval(h.state))})
		}
		return false
	case *Subquery:
		if e.Kind != AnySubquery || !e.RunsOnce {
			h.addPlan(e.Plan)
			h.addExpressions(e.Outputs)
			break
		} else if h.skipValue(GetLocal[subqueryState](h.state.root, e.Local).execution) {
			break
		}
		kept := pgerror.Must(e.getKeptRows(h.state))
		h.hash *= multiplier
		for _, rows := range []*rowBuffer{&kept.rows, &kept.rowsWithNulls} {
			for i := range rows.rowCount {
				h.hash += h.hashRow(rows.getRow(i)) // Their order does not matter.
			}
		}
	}
	return true
}

func (h *sharedValueHasher) hashRow(row []types.Value) uint64 {
	h.key = h.key[:0]
	for _, value := range row {
		h.key = types.AppendGroupKey(h.key, value)
	}
	return xxhash.Sum64(h.key)
}
