package plan

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/sql/parse"
)

// listFreeRelationNames returns the unqualified relation names in tree that no WITH clause in tree defines.
func listFreeRelationNames(tree proto.Message) map[string][]*pg_query.RangeVar {
	isBound := map[*pg_query.RangeVar]bool{}
	for _, statement := range parse.ListNodes[*pg_query.SelectStmt](tree) {
		if statement.WithClause != nil {
			markBoundNames(statement, isBound)
		}
	}
	free := map[string][]*pg_query.RangeVar{}
	for _, name := range parse.ListNodes[*pg_query.RangeVar](tree) {
		if name.Schemaname == "" && !isBound[name] {
			free[name.Relname] = append(free[name.Relname], name)
		}
	}
	return free
}

// markBoundNames adds to isBound the names in statement that its own WITH clause defines.
func markBoundNames(statement *pg_query.SelectStmt, isBound map[*pg_query.RangeVar]bool) {
	definitionIndexes, enclosingIndexes := map[string]int{}, map[*pg_query.RangeVar]int{}
	for i, node := range statement.WithClause.Ctes {
		definitionIndexes[node.GetCommonTableExpr().Ctename] = i
		for _, name := range parse.ListNodes[*pg_query.RangeVar](node) {
			enclosingIndexes[name] = i
		}
	}
	for _, name := range parse.ListNodes[*pg_query.RangeVar](statement) {
		definitionIndex, isDefined := definitionIndexes[name.Relname]
		enclosingIndex, isInClause := enclosingIndexes[name]
		// Without RECURSIVE, a WITH query sees only those before it.
		isVisible := !isInClause || statement.WithClause.Recursive || definitionIndex < enclosingIndex
		if isDefined && isVisible {
			isBound[name] = true
		}
	}
}

// checkRecursiveReferences requires that the UNION statement refers to itself once, and only where more rows
// in the reference cannot remove a row from the result.
func (s *Scope) checkRecursiveReferences(statement *pg_query.SelectStmt, name string) {
	references := listFreeRelationNames(statement)[name]
	reject := func(position string) {
		s.raiseAt(references[0].Location, pgerrcode.InvalidRecursion,
			`recursive reference to query "%s" must not appear %s`, name, position)
	}
	rejectWithin := func(tree proto.Message, construct string) {
		if slices.Contains(parse.ListNodes[*pg_query.RangeVar](tree), references[0]) {
			reject("within " + construct)
		}
	}
	rejectWithin(statement.Larg, "its non-recursive term")
	if len(references) > 1 {
		reject("more than once")
	}
	if statement.WithClause != nil {
		rejectWithin(statement.WithClause, "a subquery")
	}
	for _, link := range parse.ListNodes[*pg_query.SubLink](statement) {
		rejectWithin(link, "a subquery")
	}
	for _, join := range parse.ListNodes[*pg_query.JoinExpr](statement) {
		isLeftNullable, isRightNullable := getNullableSides(join)
		if isLeftNullable {
			rejectWithin(join.Larg, "an outer join")
		}
		if isRightNullable {
			rejectWithin(join.Rarg, "an outer join")
		}
	}
	for _, operation := range parse.ListNodes[*pg_query.SelectStmt](statement) {
		switch {
		case operation.All && operation.Op != pg_query.SetOperation_SETOP_UNION:
			rejectWithin(operation.Larg, "INTERSECT ALL or EXCEPT ALL")
			rejectWithin(operation.Rarg, "INTERSECT ALL or EXCEPT ALL")
		case operation.Op == pg_query.SetOperation_SETOP_EXCEPT:
			rejectWithin(operation.Rarg, "EXCEPT")
		}
	}
}
