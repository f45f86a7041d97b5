package plan

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
)

// getNullableSides reports which inputs of join may be absent from its rows.
func getNullableSides(join *pg_query.JoinExpr) (isLeftNullable, isRightNullable bool) {
	isFull := join.Jointype == pg_query.JoinType_JOIN_FULL
	return isFull || join.Jointype == pg_query.JoinType_JOIN_RIGHT, isFull ||
		join.Jointype == pg_query.JoinType_JOIN_LEFT
}

func (s *Scope) bindJoin(join *pg_query.JoinExpr, isNullable bool) fromItem {
	isLeftNullable, isRightNullable := getNullableSides(join)
	left := s.bindFromItem(join.Larg, isNullable || isLeftNullable)
	right := s.withItems(slices.Concat(s.items, left.items)).bindFromItem(join.Rarg, isNullable || isRightNullable)
	if isLeftNullable && right.readsAny(left.graph.listSlots()) {
		s.raiseAt(noLocation, pgerrcode.InvalidColumnReference,
			"a LATERAL reference to the left side of a join requires an INNER or LEFT join")
	}
	inputs := s.concatenateItems(left.items, right.items)

	usingNames := listUsingNames(join, left.listColumns(), right.listColumns())
	columns, condition := s.bindUsing(join.Jointype, usingNames, left.listColumns(), right.listColumns())
	s.reportBinding(join, columns[:len(usingNames)]...)
	if join.Quals != nil {
		condition = s.withItems(inputs).inClause("JOIN conditions", 0).bindCondition(join.Quals, "JOIN/ON")
	}
	s.reportAliasedJoin(join, columns)
	bound := s.newItem(combineGraphs(join.Jointype, left.graph, right.graph, condition), "", join.Alias, columns)
	if join.JoinUsingAlias != nil {
		inputs = s.concatenateItems(inputs, []*rangeItem{
			{alias: join.JoinUsingAlias.Aliasname, columns: columns[:len(usingNames)]},
		})
	}
	for _, item := range inputs {
		item.needsQualifier = true
		if join.Alias != nil {
			item.alias = "" // No name reaches the item any more, but a locking clause does.
		}
	}
	bound.items = append(inputs, bound.items...)
	return bound
}

func combineGraphs(joinType pg_query.JoinType, left, right *joinGraph, condition exec.Expr) *joinGraph {
	switch joinType {
	case pg_query.JoinType_JOIN_FULL:
		return newFullJoin(left, right, condition)
	case pg_query.JoinType_JOIN_RIGHT:
		right.join(exec.LeftJoin, left, condition)
		return right
	case pg_query.JoinType_JOIN_LEFT:
		left.join(exec.LeftJoin, right, condition)
	default:
		left.join(exec.InnerJoin, right, condition)
	}
	return left
}

func listUsingNames(join *pg_query.JoinExpr, left, right []column) (names []string) {
	if !join.IsNatural {
		return listNames(join.UsingClause)
	}
	for _, candidate := range left {
		if slices.ContainsFunc(right, func(other column) bool { return other.name == candidate.name }) {
			names = append(names, candidate.name)
		}
	}
	return names
}

// bindUsing returns the columns of a join, in which each pair of columns in names is merged into
// one, and the condition that those pairs are equal.
func (s *Scope) bindUsing(joinType pg_query.JoinType, names []string, left, right []column) ([]column, exec.Expr) {
	var merged []column
	var equalities []exec.Expr
	for i, name := range names {
		if slices.Contains(names[:i], name) {
			s.raiseAt(noLocation, pgerrcode.DuplicateColumn, `column name "%s" appears more than once in USING clause`,
				name)
		}
		pair := []exec.Expr{s.takeUsingColumn(&left, name, "left"), s.takeUsingColumn(&right, name, "right")}
		values := slices.Clone(pair)
		commonType := s.unifyTypes("JOIN/USING", values)
		equalities = append(equalities, s.applyOperator("=", pair[0], pair[1], noLocation))
		value := values[0]
		switch {
		case joinType == pg_query.JoinType_JOIN_FULL:
			value = &exec.Coalesce{Operation: exec.NewOperation(commonType, values...)}
		case joinType == pg_query.JoinType_JOIN_RIGHT,
			joinType == pg_query.JoinType_JOIN_INNER && values[0] != pair[0] && values[1] == pair[1]:
			value = values[1]
		}
		merged = append(merged, column{name: name, value: value})
	}
	return slices.Concat(merged, left, right), exec.NewAnd(equalities...)
}

// takeUsingColumn removes the column name from columns and returns its value.
func (s *Scope) takeUsingColumn(columns *[]column, name, side string) exec.Expr {
	matching, others := partitionSlice(*columns, func(c column) bool { return c.name == name })
	if len(matching) == 0 {
		pgerror.Raise(pgerror.New(pgerrcode.UndefinedColumn,
			`column "%s" specified in USING clause does not exist in %s table`, name, side))
	}
	if len(matching) > 1 {
		pgerror.Raise(pgerror.New(pgerrcode.AmbiguousColumn,
			`common column name "%s" appears more than once in %s table`, name, side))
	}
	*columns = others
	return s.useColumns(matching...)[0].value
}
