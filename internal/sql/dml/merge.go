package dml

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// merge is a compiled MERGE. Each action is an insertion or a modification without a source of its own.
type merge struct {
	*writer
	source     rowSource
	clauseSlot int
	// actions is parallel to the WHEN clauses, and nil for DO NOTHING.
	actions []mergeAction
	// routers are those of the actions, if the table is partitioned.
	routers []*router
}

// mergeAction is the INSERT, UPDATE or DELETE of one WHEN clause.
type mergeAction interface {
	Start(s *exec.State, step *exec.MutationStep) error
	Describe() exec.Description
	// mergeRow applies the action to the row in the slots. It calls emit unless a trigger skips the row.
	mergeRow(s *exec.State, emit func() error) error
}

var mergeCommands = map[pg_query.CmdType]string{
	pg_query.CmdType_CMD_INSERT: "INSERT", pg_query.CmdType_CMD_UPDATE: "UPDATE", pg_query.CmdType_CMD_DELETE: "DELETE",
	pg_query.CmdType_CMD_NOTHING: "SELECT",
}

var errRowMergedTwice = &pgerror.Error{Code: pgerrcode.CardinalityViolation, Message: "MERGE command cannot affect row a second time",
	Hint: "Ensure that not more than one source row matches any one target row."}

func compileMerge(scope *plan.Scope, statement *pg_query.MergeStmt) (*plan.Mutation, error) {
	w, err := resolveTarget(scope, statement.Relation, mergeCommands[statement.MergeWhenClauses[0].GetMergeWhenClause().CommandType])
	if err != nil {
		return nil, err
	}
	source, err := scope.BindMergeSource(w.table, statement)
	if err != nil {
		return nil, err
	}
	m := &merge{writer: w, clauseSlot: source.ClauseSlot, actions: make([]mergeAction, len(statement.MergeWhenClauses))}
	// As in PostgreSQL, a trigger on UPDATE OF a column fires for each action if any of them assigns that column.
	var assignedOrdinals []int
	for _, node := range statement.MergeWhenClauses {
		if clause := node.GetMergeWhenClause(); clause.CommandType == pg_query.CmdType_CMD_UPDATE {
			for _, target := range clause.TargetList {
				ordinal, err := resolveColumn(w.table, target.GetResTarget())
				if err != nil {
					return nil, err
				}
				assignedOrdinals = append(assignedOrdinals, ordinal)
			}
		}
	}
	triggers := map[pg_query.CmdType]*triggerSet{}
	for i, node := range statement.MergeWhenClauses {
		clause := node.GetMergeWhenClause()
		scope.RequirePrivilege(w.table, mergeCommands[clause.CommandType])
		switch clause.CommandType {
		case pg_query.CmdType_CMD_INSERT:
			m.actions[i], triggers[clause.CommandType], err = m.compileInsertion(source.GetScope(clause), clause)
		case pg_query.CmdType_CMD_UPDATE, pg_query.CmdType_CMD_DELETE:
			m.actions[i], triggers[clause.CommandType], err = m.compileModification(source, clause, assignedOrdinals)
		}
		if err != nil {
			return nil, err
		}
	}
	if source.IsTargetRead() {
		scope.RequirePrivilege(w.table, "SELECT")
	}
	node, err := source.Plan()
	m.source = newRowSource(scope, node)
	return &plan.Mutation{Operation: addStatementTriggers(m,
		triggers[pg_query.CmdType_CMD_INSERT], triggers[pg_query.CmdType_CMD_UPDATE], triggers[pg_query.CmdType_CMD_DELETE])}, err
}

func (m *merge) compileInsertion(scope *plan.Scope, clause *pg_query.MergeWhenClause) (_ mergeAction, _ *triggerSet, err error) {
	n := newInsertion(m.writer, clause.Override)
	if err := n.compileValueLists(scope, clause.TargetList, []*pg_query.Node{pg_query.MakeListNode(clause.Values)}); err != nil {
		return nil, nil, err
	}
	m.group.addInsertion(scope, n)
	scope = scope.NewSibling()
	n.firstSlot, n.xmaxSlot = scope.AddRow(m.table, m.table.Name), scope.AllocateSlots(2)
	if n.triggers, err = m.compileTriggers(scope, schema.Insert, nil); err != nil {
		return nil, nil, err
	}
	if n.findFreshKeys(); m.table.PartitionKey == nil {
		return n, n.triggers, nil
	}
	err = n.compileRouting(scope, m.table.Name, nil)
	m.routers = append(m.routers, n.router)
	return routedInsertion{n}, n.triggers, err
}

func (m *merge) compileModification(
	source *plan.MergeSource, clause *pg_query.MergeWhenClause, assignedOrdinals []int,
) (mergeAction, *triggerSet, error) {
	scope := source.GetScope(clause)
	change, err := newModification(scope, m.writer, source.FirstSlot, clause.TargetList)
	if err != nil {
		return nil, nil, err
	} else if clause.CommandType == pg_query.CmdType_CMD_DELETE {
		assignedOrdinals = nil
	}
	m.tracksRows = true
	if change.triggers, err = m.compileTriggers(scope, change.getEvent(), assignedOrdinals); err != nil || source.Partition == nil {
		return change, change.triggers, err
	}
	routed, err := change.compileRouting(scope, *source.Partition, assignedOrdinals)
	if err != nil {
		return nil, nil, err
	}
	for _, l := range routed.router.leaves {
		l.tracksRows = true
	}
	m.routers = append(m.routers, routed.router)
	return routed, change.triggers, nil
}

// Start implements exec.Mutation.
func (m *merge) Start(s *exec.State, step *exec.MutationStep) error {
	for _, action := range m.actions {
		if action == nil {
			continue
		} else if err := action.Start(s, step); err != nil {
			return err
		}
	}
	return m.source.getIterator(s).Open()
}

// Advance implements exec.Mutation.
func (m *merge) Advance(s *exec.State, _ func() error) (rowCount int64, isDone bool, err error) {
	countRow := func() error {
		rowCount++
		return nil
	}
	for hasRow := true; hasRow && err == nil; {
		if hasRow, err = m.source.getIterator(s).Next(); hasRow {
			err = m.actions[s.Slots[m.clauseSlot].Int()].mergeRow(s, countRow)
		}
	}
	for _, r := range m.routers {
		err = r.endMutation(s, err)
	}
	return rowCount, true, m.getBatch(s).endMutation(err)
}

func (n *insertion) mergeRow(s *exec.State, emit func() error) error {
	run := n.getRun(s)
	origins, err := n.evaluateRow(run, n.rows[0])
	if err != nil {
		return err
	}
	return n.insertRow(run, run.newRow, origins, emit)
}

func (n routedInsertion) mergeRow(s *exec.State, emit func() error) error {
	run := n.getRun(s)
	if _, err := n.evaluateRow(run, n.rows[0]); err != nil {
		return err
	}
	copy(n.getSlots(s, n.router.rowSlot), run.newRow)
	return n.router.insertRow(s, func(types.Value) error { return emit() })
}

func (m *modification) mergeRow(s *exec.State, emit func() error) error {
	w := &exec.GetLocal[modificationRun](s, m.runLocal).rowWriter
	if err := w.checkMergedOnce(m.getSlots(s, m.firstSlot)); err != nil {
		return err
	} else if err := m.changeRow(w, emit); err != nil {
		return err
	}
	return w.flushIfFull()
}

func (m routedModification) mergeRow(s *exec.State, emit func() error) error {
	w, l, err := m.readRow(s)
	if err != nil {
		return err
	} else if err := w.checkMergedOnce(w.oldRow); err != nil {
		return err
	}
	return m.changeRow(w, l, emit)
}

// checkMergedOnce fails if the statement has changed row. The duplicate key of an earlier row takes precedence.
func (b *batch) checkMergedOnce(row []types.Value) error {
	if !b.hasWritten(row) {
		return nil
	}
	return cmp.Or(b.lockKeys(), error(errRowMergedTwice))
}

// Describe implements exec.Mutation.
func (m *merge) Describe() exec.Description {
	description := exec.Description{Title: "Merge on " + m.table.Name, Inputs: []exec.Node{m.source.node}}
	for _, action := range m.actions {
		if action == nil {
			continue
		}
		part := action.Describe()
		description.Expressions = append(description.Expressions, part.Expressions...)
		description.GlobalCommitReason = cmp.Or(description.GlobalCommitReason, part.GlobalCommitReason)
		for _, detail := range part.Details {
			if !slices.Contains(description.Details, detail) {
				description.Details = append(description.Details, detail)
			}
		}
	}
	return description
}
