package plan

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/parse"
)

// rankMutations sets the EventRank of the mutations of clause, whose steps stepIndexes has by name. PostgreSQL runs
// a WITH query when it is read, and the unread mutations after statement, from the last to the first.
// Each of definitions can read only those before it.
func (s *Scope) rankMutations(
	clause *pg_query.WithClause, definitions []*pg_query.CommonTableExpr, statement proto.Message,
	stepIndexes map[string]int,
) {
	unvisited, isInClause := map[string]int{}, map[*pg_query.RangeVar]bool{}
	for position, definition := range definitions {
		unvisited[definition.Ctename] = position
	}
	for _, reference := range parse.ListNodes[*pg_query.RangeVar](clause) {
		isInClause[reference] = true
	}
	var orderedSteps []int
	var visitQuery func(schemaName, name string, visibleCount int)
	visitQuery = func(schemaName, name string, visibleCount int) {
		position, isUnvisited := unvisited[name]
		if !isUnvisited || schemaName != "" || position >= visibleCount {
			return
		}
		delete(unvisited, name)
		for _, reference := range parse.ListNodes[*pg_query.RangeVar](definitions[position]) {
			visitQuery(reference.Schemaname, reference.Relname, position)
		}
		if index, isMutation := stepIndexes[name]; isMutation {
			orderedSteps = append(orderedSteps, index)
		}
	}
	// The target of a mutation is no Node, and never names a WITH query.
	for _, node := range parse.ListNodes[*pg_query.Node](statement) {
		if reference := node.GetRangeVar(); reference != nil && !isInClause[reference] {
			visitQuery(reference.Schemaname, reference.Relname, len(definitions))
		}
	}
	readCount := len(orderedSteps)
	for _, definition := range slices.Backward(definitions) {
		visitQuery("", definition.Ctename, len(definitions))
	}
	for position, index := range orderedSteps {
		rank := position - readCount
		if rank >= 0 {
			rank++
		}
		s.statement.Mutations[index].EventRank = rank
	}
}

// orderMutations returns steps, which are in the order of their definitions, such that those of one table run in
// the order of EventRank. Otherwise earlier steps run first, so that a child with region_from finds its new parent.
func orderMutations(steps []exec.MutationStep) (ordered []exec.MutationStep) {
	if len(steps) < 2 {
		return steps
	}
	// A step can read only the output of a step with both a lower index and a lower rank.
	mustPrecede := func(first, second int) bool {
		return steps[first].EventRank < steps[second].EventRank &&
			(first < second || steps[first].TableOID == steps[second].TableOID)
	}
	predecessorCounts := make([]int, len(steps))
	countAsPredecessor := func(first, delta int) {
		for second := range steps {
			if mustPrecede(first, second) {
				predecessorCounts[second] += delta
			}
		}
	}
	for index := range steps {
		countAsPredecessor(index, 1)
	}
	for range steps {
		index := slices.Index(predecessorCounts, 0)
		ordered, predecessorCounts[index] = append(ordered, steps[index]), -1
		countAsPredecessor(index, -1)
	}
	return ordered
}
