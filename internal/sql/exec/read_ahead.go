package exec

import (
	"slices"
	"sync"

	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/types"
)

// readAheadAnalysis describes what Cursor.Next evaluates after DeferOutputs. Only cursors and portals need it.
type readAheadAnalysis struct {
	once sync.Once
	// These omit the operators that have read all of their input before the first row.
	readsSettings, isVolatile bool
	isAllowed                 bool
	// visited keeps the scans of one WITH query from repeating its analysis.
	visited map[Node]bool
}

// CanReadAhead reports whether a cursor may call DeferOutputs and compute rows before their fetch: no client could
// observe that, and a second execution could replace them if a setting changes.
func (st *Statement) CanReadAhead() bool { return st.analyzeReadAhead().isAllowed }

// ReadsSettingsAfterFirstRow reports whether a change of a setting after the first fetch can invalidate the rows
// that a cursor has read ahead.
func (st *Statement) ReadsSettingsAfterFirstRow() bool { return st.analyzeReadAhead().readsSettings }

func (st *Statement) analyzeReadAhead() *readAheadAnalysis {
	a := &st.readAhead
	a.once.Do(func() {
		a.visited = map[Node]bool{}
		defer func() { a.visited = nil }()
		a.addExpressions(splitOutputs(st.Outputs).inputs)
		if st.Root != nil {
			a.addRoot(st.Root)
		}
		a.isAllowed = st.canDeferSideEffects() && !(a.readsSettings && (a.isVolatile || st.UnrepeatableCallCount > 0))
	})
	return a
}

func (a *readAheadAnalysis) addRoot(root Node) {
	switch node := root.(type) {
	case *Project, *Filter, *Limit:
		description := node.Describe()
		a.addExpressions(description.Expressions)
		a.addRoot(description.Inputs[0])
		return
	case *Sort:
		if node.SortedKeyCount == 0 {
			return
		}
	case *Aggregate:
		if !node.IsSorted {
			return
		}
	}
	a.addPlan(root)
}

func (a *readAheadAnalysis) addPlan(node Node) {
	if a.visited[node] {
		return
	}
	a.visited[node] = true
	description := node.Describe()
	a.addExpressions(description.Expressions)
	for _, input := range description.Inputs {
		a.addPlan(input)
	}
}

func (a *readAheadAnalysis) addExpressions(expressions []Expr) {
	for _, expression := range expressions {
		Walk(expression, func(e Expr) bool {
			if subquery, isSubquery := e.(*Subquery); isSubquery {
				a.addPlan(subquery.Plan)
				a.addExpressions(append(slices.Clip(subquery.Outputs), subquery.Test))
				return true
			}
			volatility := GetOwnVolatility(e)
			a.isVolatile = a.isVolatile || volatility == builtin.Volatile
			a.readsSettings = a.readsSettings || volatility == builtin.Stable && FollowsSettings(e) && !isClockCall(e)
			return true
		})
	}
}

// isClockCall recognizes now() and its synonyms, which are stable but read no setting.
func isClockCall(expression Expr) bool {
	call, isCall := expression.(*Call)
	return isCall && len(call.Arguments) == 0 && call.Type().Is(types.TimestampTZ)
}
