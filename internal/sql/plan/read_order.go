package plan

import (
	"cmp"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/sql/parse"
)

// readOrder lists the WITH queries that a statement reads, in the order in which PostgreSQL usually starts them.
type readOrder struct {
	// definitions has each query after those that it reads.
	definitions []*pg_query.CommonTableExpr
	isVisited   map[proto.Message]bool
}

// withScope makes definition visible, along with those of parent. The query itself sees those of inner.
type withScope struct {
	definition    *pg_query.CommonTableExpr
	parent, inner *withScope
}

func (w *withScope) addClause(clause *pg_query.WithClause) *withScope {
	outer := w
	for _, node := range clause.GetCtes() {
		w = &withScope{definition: node.GetCommonTableExpr(), parent: w, inner: w}
	}
	for scope := w; clause.GetRecursive() && scope != outer; scope = scope.parent {
		scope.inner = w
	}
	return w
}

// visitName visits the query that name means in scope, if there is one.
func (o *readOrder) visitName(name string, scope *withScope) {
	for scope != nil && scope.definition.Ctename != name {
		scope = scope.parent
	}
	if scope != nil && !o.isVisited[scope.definition] {
		o.visitTree(scope.definition, scope.inner)
		o.definitions = append(o.definitions, scope.definition)
	}
}

func (o *readOrder) visitTree(tree proto.Message, scope *withScope) {
	if !tree.ProtoReflect().IsValid() || o.isVisited[tree] {
		return
	}
	o.isVisited[tree] = true
	switch node := tree.(type) {
	case *pg_query.WithClause, *pg_query.LockingClause:
		return
	case *pg_query.Node:
		// The target of a mutation is no Node, and never names a WITH query.
		if name := node.GetRangeVar(); name != nil && name.Schemaname == "" {
			o.visitName(name.Relname, scope)
		}
	case interface{ GetWithClause() *pg_query.WithClause }:
		scope = scope.addClause(node.GetWithClause())
	}
	for _, child := range listEarlyClauses(tree) {
		o.visitTree(child, scope)
	}
	parse.WalkChildren(tree, func(child proto.Message) bool {
		o.visitTree(child, scope)
		return false
	})
}

// listEarlyClauses returns the parts of tree that PostgreSQL evaluates before its other fields, in that order.
func listEarlyClauses(tree proto.Message) []*pg_query.Node {
	listInputs := func(from []*pg_query.Node, where *pg_query.Node) []*pg_query.Node {
		return slices.Concat(listUncorrelatedConjuncts(where), from, []*pg_query.Node{where})
	}
	switch node := tree.(type) {
	case *pg_query.SelectStmt:
		return slices.Concat([]*pg_query.Node{node.LimitOffset, node.LimitCount}, listUncorrelatedConjuncts(node.HavingClause),
			listInputs(node.FromClause, node.WhereClause), node.GroupClause, []*pg_query.Node{node.HavingClause})
	case *pg_query.UpdateStmt:
		return listInputs(node.FromClause, node.WhereClause)
	case *pg_query.DeleteStmt:
		return listInputs(node.UsingClause, node.WhereClause)
	case *pg_query.JoinExpr:
		if node.Jointype == pg_query.JoinType_JOIN_RIGHT {
			return []*pg_query.Node{node.Rarg}
		}
	}
	return nil
}

// listUncorrelatedConjuncts returns the conjuncts of condition, which may be nil, that use no column of its query.
func listUncorrelatedConjuncts(condition *pg_query.Node) (conjuncts []*pg_query.Node) {
	if e := condition.GetBoolExpr(); e.GetBoolop() == pg_query.BoolExprType_AND_EXPR {
		for _, argument := range e.Args {
			conjuncts = append(conjuncts, listUncorrelatedConjuncts(argument)...)
		}
	} else if condition != nil && !usesOuterColumn(condition) {
		conjuncts = append(conjuncts, condition)
	}
	return conjuncts
}

// usesOuterColumn reports whether condition has a column that is outside its subqueries, or qualified by a relation
// that is. It takes an unqualified column of a subquery for that subquery's own.
func usesOuterColumn(condition *pg_query.Node) (isUsed bool) {
	parse.WalkChildren(condition, func(message proto.Message) bool {
		_, isColumn := message.(*pg_query.ColumnRef)
		_, isSubquery := message.(*pg_query.SelectStmt)
		call, _ := message.(*pg_query.FuncCall)
		isUsed = isUsed || isColumn || call.GetAggStar()
		return !isSubquery
	})
	isInner := map[string]bool{}
	for _, name := range parse.ListNodes[*pg_query.RangeVar](condition) {
		isInner[cmp.Or(name.Alias.GetAliasname(), name.Relname)] = true
	}
	for _, alias := range parse.ListNodes[*pg_query.Alias](condition) {
		isInner[alias.Aliasname] = true
	}
	return isUsed || slices.ContainsFunc(parse.ListNodes[*pg_query.ColumnRef](condition), func(c *pg_query.ColumnRef) bool {
		return len(c.Fields) > 1 && !isInner[c.Fields[len(c.Fields)-2].GetString_().GetSval()]
	})
}
