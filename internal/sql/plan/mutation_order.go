package plan

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/sql/parse"
)

// rankMutations sets the EventRank of the mutations of clause, whose steps stepIndexes has by name. PostgreSQL runs
// a WITH query when it is read, and the unread mutations after statement, from the last to the first.
func (s *Scope) rankMutations(clause *pg_query.WithClause, statement proto.Message, stepIndexes map[string]int) {
	unvisited, isInClause := map[string]*pg_query.Node{}, map[*pg_query.RangeVar]bool{}
	for _, node := range clause.Ctes {
		unvisited[node.GetCommonTableExpr().Ctename] = node
	}
	for _, reference := range parse.ListNodes[*pg_query.RangeVar](clause) {
		isInClause[reference] = true
	}
	var orderedSteps []int
	var visitQuery func(schemaName, name string)
	visitQuery = func(schemaName, name string) {
		definition := unvisited[name]
		if definition == nil || schemaName != "" {
			return
		}
		delete(unvisited, name)
		for _, reference := range parse.ListNodes[*pg_query.RangeVar](definition) {
			visitQuery(reference.Schemaname, reference.Relname)
		}
		if index, isMutation := stepIndexes[name]; isMutation {
			orderedSteps = append(orderedSteps, index)
		}
	}
	// The target of a mutation is no Node, and never names a WITH query.
	for _, node := range parse.ListNodes[*pg_query.Node](statement) {
		if reference := node.GetRangeVar(); reference != nil && !isInClause[reference] {
			visitQuery(reference.Schemaname, reference.Relname)
		}
	}
	readCount := len(orderedSteps)
	for _, node := range slices.Backward(clause.Ctes) {
		visitQuery("", node.GetCommonTableExpr().Ctename)
	}
	for position, index := range orderedSteps {
		rank := position - readCount
		if rank >= 0 {
			rank++
		}
		s.statement.Mutations[index].EventRank = rank
	}
}
