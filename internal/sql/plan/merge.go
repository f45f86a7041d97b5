package plan

import (
	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// MergeSource is the join of a MERGE. It selects the WHEN clause of each row, and then locks the target rows that will change.
type MergeSource struct {
	// Source describes the target. Its Plan does not apply.
	Source
	// ClauseSlot has the index of the row's WHEN clause.
	ClauseSlot int

	matchedScope, unmatchedScope *Scope
	// presence is NULL in a row without a match.
	presence *exec.ColumnRef
	clause   exec.Expr
}

// Unlike IS NULL, these do not test the fields of a composite key.
var (
	isMatchedFunction   = newPrimitive("matched", types.Bool, func(key []types.Value) types.Value { return types.NewBool(!key[0].IsNull()) })
	isUnmatchedFunction = newPrimitive("unmatched", types.Bool, func(key []types.Value) types.Value { return types.NewBool(key[0].IsNull()) })
)

func checkMergeSyntax(statement *pg_query.MergeStmt) {
	if statement.ReturningList != nil {
		pgerror.Raise(pgerror.Unsupported("MERGE with RETURNING"))
	} else if statement.WithClause.GetRecursive() {
		pgerror.Raise(pgerror.New(pgerrcode.SyntaxError, "WITH RECURSIVE is not supported for MERGE statement"))
	}
	isExhausted := map[pg_query.MergeMatchKind]bool{}
	for _, clause := range mapSlice(statement.MergeWhenClauses, (*pg_query.Node).GetMergeWhenClause) {
		if clause.MatchKind == pg_query.MergeMatchKind_MERGE_WHEN_NOT_MATCHED_BY_SOURCE {
			pgerror.Raise(pgerror.Unsupported("WHEN NOT MATCHED BY SOURCE"))
		} else if isExhausted[clause.MatchKind] {
			pgerror.Raise(pgerror.New(pgerrcode.SyntaxError, "unreachable WHEN clause specified after unconditional WHEN clause"))
		}
		isExhausted[clause.MatchKind] = clause.Condition == nil
	}
}

// BindMergeSource binds the target, the USING item, the join condition and the conditions of the WHEN clauses.
func (s *Scope) BindMergeSource(target *schema.Table, statement *pg_query.MergeStmt) (*MergeSource, error) {
	return catchError(func() *MergeSource {
		input := s.bindFromItem(statement.SourceRelation, false)
		bound, table := s.bindTable(target, statement.Relation)
		m := &MergeSource{
			Source:       Source{FirstSlot: table.firstSlot, compiler: s.compiler, target: table, query: &query{from: input.graph}},
			ClauseSlot:   s.allocateSlots(1),
			matchedScope: s.withItems(s.concatenateItems(bound.items, input.items)), unmatchedScope: s.withItems(input.items),
		}
		keyOrdinal := table.layout.Primary().KeyColumns[0].Ordinal
		m.presence = newNamedRef(target.Columns[keyOrdinal].Type, table.firstSlot+keyOrdinal, table.alias+"."+target.Columns[keyOrdinal].Name)
		if partitioned, ok := bound.graph.relations[0].source.(*partitionedSource); ok {
			m.Partition, m.presence = &PartitionSlots{*table.storedRow, partitioned.oidSlot}, newNamedRef(types.Oid, partitioned.oidSlot, "tableoid")
		}
		condition := m.matchedScope.inClause("JOIN conditions", 0).bindCondition(statement.JoinCondition, "JOIN/ON")
		input.graph.join(m.bindClauses(statement.MergeWhenClauses), bound.graph, condition)
		return m
	})
}

// bindClauses sets m.clause, which is NULL for a row that changes nothing, and returns the kind of join that they need.
func (m *MergeSource) bindClauses(nodes []*pg_query.Node) exec.JoinKind {
	kind, noClause := exec.InnerJoin, exec.NewConstant(types.Int4, types.Null)
	var arguments []exec.Expr
	for index, clause := range mapSlice(nodes, (*pg_query.Node).GetMergeWhenClause) {
		scope, test := m.GetScope(clause), isMatchedFunction
		if scope == m.unmatchedScope {
			kind, test = exec.LeftJoin, isUnmatchedFunction
		}
		conditions := []exec.Expr{scope.newCall(test, m.presence)}
		if clause.Condition != nil {
			conditions = append(conditions, scope.inClause("MERGE WHEN conditions", 0).bindCondition(clause.Condition, "WHEN"))
		}
		result := noClause
		if clause.CommandType != pg_query.CmdType_CMD_NOTHING {
			result = exec.NewConstant(types.Int4, types.NewInt(int64(index)))
		}
		arguments = append(arguments, exec.NewAnd(conditions...), result)
	}
	m.clause = &exec.Case{Operation: exec.NewOperation(types.Int4, append(arguments, noClause)...)}
	return kind
}

// GetScope returns the scope of the expressions of clause. That of WHEN NOT MATCHED lacks the target.
func (m *MergeSource) GetScope(clause *pg_query.MergeWhenClause) *Scope {
	if clause.MatchKind == pg_query.MergeMatchKind_MERGE_WHEN_MATCHED {
		return m.matchedScope
	}
	return m.unmatchedScope
}

// Plan returns the operator that yields the rows for which a clause has an action. Call it after compiling all actions.
func (m *MergeSource) Plan() (exec.Node, error) {
	return catchError(func() exec.Node {
		selected := &exec.Filter{
			Input: &exec.Project{
				Input: m.query.plan(m.compiler, request{}).node, Assignments: []exec.Assignment{{Slot: m.ClauseSlot, Value: m.clause}},
			},
			Condition: m.matchedScope.newCall(isNotNullFunction, newNamedRef(types.Int4, m.ClauseSlot, "clause")),
		}
		node := &exec.LockRows{
			Input: selected, Layout: m.target.layout, FirstSlot: m.FirstSlot, Policy: kv.LockWait, StoredRow: m.target.storedRow,
			Presence: m.presence,
		}
		node.Prepare(m.listNeededSlots().Union([]int{m.ClauseSlot}))
		return node
	})
}
