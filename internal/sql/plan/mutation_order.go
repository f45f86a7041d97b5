package plan

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/sql/exec"
)

// rankMutations sets the EventRank of the mutations of clause, whose steps stepIndexes has. PostgreSQL runs a WITH
// query when it is read, and the unread mutations after statement, from the last of definitions to the first.
func (s *Scope) rankMutations(
	clause *pg_query.WithClause, definitions []*pg_query.CommonTableExpr, statement proto.Message,
	stepIndexes map[*pg_query.CommonTableExpr]int,
) {
	order := readOrder{isVisited: map[proto.Message]bool{}}
	order.visitTree(statement, nil)
	readCount, scope := len(order.definitions), (*withScope)(nil).addClause(clause)
	for _, definition := range slices.Backward(definitions) {
		if _, isMutation := stepIndexes[definition]; isMutation {
			order.visitName(definition.Ctename, scope)
		}
	}
	for position, definition := range order.definitions {
		rank := position - readCount
		if rank >= 0 {
			rank++
		}
		if index, isMutation := stepIndexes[definition]; isMutation {
			s.statement.Mutations[index].EventRank = rank
		}
	}
}

// orderMutations returns steps, which are in the order of their definitions, such that those of one table run in
// the order of EventRank. Otherwise earlier steps run first, so that a child with region_from rarely has to move.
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
