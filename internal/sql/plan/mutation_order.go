package plan

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/parse"
)

// rankMutations sets the EventRank of the mutations of clause, whose steps stepIndexes has. PostgreSQL runs a WITH
// query when it is read, and the unread mutations after statement, from the last of definitions to the first.
func (s *Scope) rankMutations(
	clause *pg_query.WithClause, definitions []*pg_query.CommonTableExpr, statement proto.Message,
	stepIndexes map[*pg_query.CommonTableExpr]int,
) {
	order := readOrder{isVisited: map[proto.Message]bool{}}
	returning := getReturningList(statement)
	for _, target := range returning {
		order.isVisited[target] = true
	}
	order.visitTree(statement, nil)
	inputCount := len(order.definitions)
	for _, target := range returning {
		order.visitTree(target.GetResTarget(), (*withScope)(nil).addClause(clause))
	}
	readCount, scope := len(order.definitions), (*withScope)(nil).addClause(clause)
	for _, definition := range slices.Backward(definitions) {
		if _, isMutation := stepIndexes[definition]; isMutation {
			order.visitName(definition.Ctename, scope)
		}
	}
	partlyRead, readAhead := listPartlyReadQueries(statement, scope), listReadAheadQueries(statement, scope)
	for position, definition := range order.definitions {
		rank := position - readCount
		if rank >= 0 {
			rank++
		}
		if index, isMutation := stepIndexes[definition]; isMutation {
			s.statement.Mutations[index].EventRank = rank
			s.statement.Mutations[index].IsPartlyRead = slices.Contains(partlyRead, definition)
			s.statement.Mutations[index].IsReadAhead = slices.Contains(readAhead, definition)
			s.statement.Mutations[index].IsReadByReturning = position >= inputCount && position < readCount
		}
	}
}

// getReturningList returns nil unless statement is a mutation with RETURNING.
func getReturningList(statement proto.Message) []*pg_query.Node {
	node, _ := statement.(*pg_query.Node)
	return slices.Concat(node.GetInsertStmt().GetReturningList(), node.GetUpdateStmt().GetReturningList(),
		node.GetDeleteStmt().GetReturningList())
}

// postponeMutations ranks the steps with IsReadByReturning after the last of steps, the statement's own mutation, and
// sorts steps by rank. It returns false, having done nothing, if none of them changes the table of that mutation.
func postponeMutations(steps []exec.MutationStep) bool {
	tableOID, shift, isNeeded := steps[len(steps)-1].TableOID, 0, false
	for _, step := range steps {
		if step.IsReadByReturning {
			shift, isNeeded = max(shift, 1-step.EventRank), isNeeded || step.TableOID == tableOID
		}
	}
	if !isNeeded {
		return false
	}
	for i := range steps {
		if step := &steps[i]; step.IsReadByReturning || step.EventRank > 0 {
			step.EventRank, step.IsPostponed = step.EventRank+shift, step.IsReadByReturning
		}
	}
	slices.SortFunc(steps, func(a, b exec.MutationStep) int { return a.EventRank - b.EventRank })
	return true
}

// listPartlyReadQueries returns the WITH queries of scope that PostgreSQL may not have read to the end when a row
// of their reader is written: those under EXISTS, ANY, ALL, LIMIT or RETURNING.
func listPartlyReadQueries(statement proto.Message, scope *withScope) []*pg_query.CommonTableExpr {
	order := readOrder{isVisited: map[proto.Message]bool{}}
	visit := func(tree proto.Message) bool {
		switch node := tree.(type) {
		case *pg_query.SubLink:
			switch node.SubLinkType {
			case pg_query.SubLinkType_EXISTS_SUBLINK, pg_query.SubLinkType_ANY_SUBLINK, pg_query.SubLinkType_ALL_SUBLINK:
				order.visitTree(node, scope)
			}
		case *pg_query.SelectStmt:
			if node.LimitCount != nil {
				order.visitTree(node, scope)
			}
		case interface{ GetReturningList() []*pg_query.Node }:
			for _, target := range node.GetReturningList() {
				order.visitTree(target, scope)
			}
		}
		return true
	}
	visit(statement)
	parse.WalkChildren(statement, visit)
	return order.definitions
}

// listReadAheadQueries returns the WITH queries of scope under ALL, or under ANY with another operator than =.
// PostgreSQL does not hash those, and stops at the first row that decides the comparison.
func listReadAheadQueries(statement proto.Message, scope *withScope) []*pg_query.CommonTableExpr {
	order := readOrder{isVisited: map[proto.Message]bool{}}
	for _, link := range parse.ListNodes[*pg_query.SubLink](statement) {
		isEquality := len(link.OperName) == 0 || link.OperName[len(link.OperName)-1].GetString_().GetSval() == "="
		if link.SubLinkType == pg_query.SubLinkType_ALL_SUBLINK ||
			link.SubLinkType == pg_query.SubLinkType_ANY_SUBLINK && !isEquality {
			order.visitTree(link, scope)
		}
	}
	return order.definitions
}

// orderMutations returns steps, which are in the order of their definitions, such that those of one table run in
// the order of EventRank. Otherwise earlier steps run first, so that a child with region_from rarely has to move.
func orderMutations(steps []exec.MutationStep) (ordered []exec.MutationStep) {
	if len(steps) < 2 || postponeMutations(steps) {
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
