package exec

import (
	"math"

	"regionsql/internal/sql/builtin"
)

// Other statements run between the fetches of a portal. So its operators must not read ahead of the client where
// that would take an advisory lock, or pass a row through LockRows that the transaction may still change.
// Nor may the source of a mutation call a volatile routine for a row before the previous row has been written,
// unless that routine uses no table.

// planEffect is the strongest effect of producing a row. The zero value means that it is not known yet.
type planEffect uint8

const (
	noEffect planEffect = iota + 1
	rowLockEffect
	advisoryLockEffect
	statementEffect
)

func findPlanEffect(node Node) planEffect {
	description := node.Describe()
	effect := findExpressionEffect(description.Expressions)
	if _, locksRows := node.(*LockRows); locksRows {
		effect = max(effect, rowLockEffect)
	}
	for _, input := range description.Inputs {
		effect = max(effect, findPlanEffect(input))
	}
	return effect
}

func findExpressionEffect(expressions []Expr) planEffect {
	effect := noEffect
	for _, expression := range expressions {
		Walk(expression, func(e Expr) bool {
			if call, isCall := e.(*Call); isCall && call.Function.Effects.HasAny(builtin.RunsStatements) && !call.Function.UsesNoTable {
				effect = statementEffect
			} else if isCall && call.Function.Effects.HasAny(builtin.UsesAdvisoryLocks) {
				effect = max(effect, advisoryLockEffect)
			} else if subquery, ok := e.(*Subquery); ok {
				effect = max(effect, findPlanEffect(subquery.Plan), findExpressionEffect(subquery.Outputs))
			}
			return true
		})
	}
	return effect
}

// SetFetchCount announces that the client has asked for the next rowCount rows, or for all if that is zero.
func (c *Cursor) SetFetchCount(rowCount int64) { c.state.fetchCount = rowCount }

// FollowSettings keeps joins and subqueries from computing the rows of a later fetch, if those depend on a setting.
func (c *Cursor) FollowSettings() { c.state.followsSettings = c.statement.ReadsSettingsAfterFirstRow() }

// getEffect returns the effect of reading b's source ahead, as far as a client could observe it.
func (b *inputBatch) getEffect(s *State) planEffect {
	if !s.isIncremental && !s.interleavesWrites() {
		return noEffect
	}
	if b.effect == 0 {
		b.effect = findPlanEffect(b.source)
	}
	return b.effect
}

// interleavesWrites reports whether nested statements can observe how far the statement's mutations have got.
func (s *State) interleavesWrites() bool {
	return s.Statement != nil && len(s.Statement.Mutations) > 0 && s.Statement.CallEffects.HasAny(builtin.RunsStatements)
}

// getFetchLimit returns the number of rows that b may read for the current fetch.
func (b *inputBatch) getFetchLimit(s *State) int {
	switch effect := b.getEffect(s); {
	case effect == statementEffect && s.interleavesWrites():
		return 1
	case s.fetchCount <= 0 || effect == noEffect && !s.followsSettings:
		return math.MaxInt
	case effect >= advisoryLockEffect || s.followsSettings:
		return 1
	}
	return int(min(s.fetchCount, maxBatchRows))
}
