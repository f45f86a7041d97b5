package sqlhistory

import (
	"strings"

	"regionsql/internal/tools/workload/client"
)

type statementKind int

const (
	plainRead statementKind = iota
	// staleRead has a staleness bound. A transaction that writes must not commit on its stale result.
	staleRead
	lockingRead
	mutation
	setSavepoint
	rollBackToSavepoint
	// control has no effect on the model.
	control
)

type statement struct {
	kind      statementKind
	sql       string
	arguments []any
	// rows are those that the statement may read or write.
	rows rowSet
	// readsWholeRows means that it returns every column of each of rows that exists.
	readsWholeRows bool
	// readsLines means that it returns the children of rows.
	readsLines bool
	// isWriteReported, unless nil, replaces the row count as the sign that a mutation has changed a row.
	isWriteReported func(result) bool
	// apply runs the statement on the model. After a failure the caller discards the database.
	apply func(*database) result
}

var (
	beginBlock         = statement{kind: control, sql: "BEGIN"}
	beginReadOnlyBlock = statement{kind: control, sql: "BEGIN READ ONLY"}
	commitBlock        = statement{kind: control, sql: "COMMIT"}
	rollBackBlock      = statement{kind: control, sql: "ROLLBACK"}

	savepointStatement = statement{kind: setSavepoint, sql: "SAVEPOINT s"}
	rollbackStatement  = statement{kind: rollBackToSavepoint, sql: "ROLLBACK TO s"}

	// A client continues after the failure of a statement that directly follows setRecoveryPoint.
	setRecoveryPoint        = statement{kind: control, sql: "SAVEPOINT recovery"}
	rollBackToRecoveryPoint = statement{kind: control, sql: "ROLLBACK TO recovery"}
)

func (s *statement) hasWritten(answer result) bool {
	return answer.rowCount > 0 && (s.isWriteReported == nil || s.isWriteReported(answer))
}

func (s *statement) accessesRows() bool { return s.rows != 0 }

func (s *statement) inlineArguments() string { return client.InlineArguments(s.sql, s.arguments...) }

// selection is a table and a WHERE clause.
type selection struct {
	table table
	sql   string
	// rows are those whose keys match.
	rows rowSet
	// matches, unless nil, is the condition on the other columns.
	matches func(row) bool
}

type condition struct {
	sql     string
	matches func(row) bool
}

func (s selection) addCondition(added condition) selection {
	earlier := s.matches
	s.sql += " AND " + added.sql
	s.matches = func(r row) bool { return (earlier == nil || earlier(r)) && added.matches(r) }
	return s
}

func (s selection) findRows(d *database) (found rowSet) {
	for id := range s.rows.iterateIDs() {
		if d[id].exists && (s.matches == nil || s.matches(d[id])) {
			found |= id.toSet()
		}
	}
	return found
}

// assignment is a SET list. No part of it reads a column that another part changes.
type assignment struct {
	sql   string
	apply func(*row)
}

func joinAssignments(first, second assignment) assignment {
	return assignment{first.sql + ", " + second.sql, func(r *row) {
		first.apply(r)
		second.apply(r)
	}}
}

// projection is a select list or a RETURNING list. The zero value returns nothing.
type projection struct {
	hasKey  bool
	columns []column
}

var wholeRow = projection{hasKey: true, columns: allColumns}

func (p projection) isEmpty() bool { return !p.hasKey && len(p.columns) == 0 }

func (p projection) String() string {
	var names []string
	if p.hasKey {
		names = append(names, "region, shard, item")
	}
	for _, projected := range p.columns {
		names = append(names, projected.String())
	}
	return strings.Join(names, ", ")
}

func (p projection) formatReturning() string {
	if p.isEmpty() {
		return ""
	}
	return " RETURNING " + p.String()
}
