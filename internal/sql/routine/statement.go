package routine

import (
	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/plpgsql"
	"regionsql/internal/sql/types"
)

// flow says where execution continues after a statement.
type flow uint8

const (
	proceeding flow = iota
	// exiting and continuing lead to activation.jumpTarget.
	exiting
	continuing
	returning
)

func (a *activation) runStatements(statements []plpgsql.Statement) flow {
	enclosing := a.current
	for i := range statements {
		if next := a.runStatement(&statements[i]); next != proceeding {
			a.current = enclosing
			return next
		}
	}
	a.current = enclosing
	return proceeding
}

func (a *activation) runStatement(statement *plpgsql.Statement) flow {
	a.current = statement
	switch s := statement.Action.(type) {
	case *plpgsql.Assignment:
		value, t := a.evaluate(s.Value)
		a.assign(s.Target, value, t)
	case *plpgsql.Block:
		return a.runBlock(s)
	case *plpgsql.Conditional:
		return a.runConditional(s)
	case *plpgsql.While:
		return a.runWhile(s)
	case *plpgsql.ForRange:
		return a.runForRange(s)
	case *plpgsql.ForRows:
		return a.runForRows(s)
	case *plpgsql.ForCursor:
		return a.runForCursor(s)
	case *plpgsql.ForEach:
		return a.runForEach(s)
	case *plpgsql.Jump:
		return a.runJump(s)
	case *plpgsql.Return:
		return a.runReturn(s)
	case *plpgsql.ReturnQuery:
		a.runReturnQuery(s)
	case *plpgsql.FinalQuery:
		a.runFinalQuery(s)
	case *plpgsql.Command:
		a.runCommand(s)
	case *plpgsql.Raise:
		a.runRaise(s)
	case *plpgsql.Assert:
		a.runAssert(s)
	case *plpgsql.GetDiagnostics:
		a.runGetDiagnostics(s)
	case *plpgsql.Open:
		a.openCursor(s, false)
	case *plpgsql.Fetch:
		a.runFetch(s)
	case *plpgsql.Close:
		a.closeCursor(s.Cursor)
	case *plpgsql.EndTransaction:
		a.endTransaction(s)
	}
	return proceeding
}

func (a *activation) runBlock(block *plpgsql.Block) (next flow) {
	for _, declared := range block.Variables {
		a.initializeVariable(declared)
	}
	if len(block.Handlers) == 0 {
		next = a.runStatements(block.Body)
	} else {
		next = a.runWithHandlers(block)
	}
	if next == exiting && a.jumpTarget == block.Label {
		return proceeding
	}
	return next
}

func (a *activation) initializeVariable(declared *plpgsql.Variable) {
	v, t := &a.variables[declared.Index], a.getDeclaredType(declared)
	switch v.declare(t); {
	case declared.Cursor != nil:
		v.value = types.NewString(declared.Name)
	case declared.Default != nil:
		value, valueType := a.evaluate(declared.Default)
		a.assign(plpgsql.Reference{Variable: declared}, value, valueType)
	case t.IsDomain():
		a.convert(types.Null, t.Base(), t)
	}
}

func (a *activation) runConditional(conditional *plpgsql.Conditional) flow {
	if conditional.Subject != nil {
		value, t := a.evaluate(conditional.Subject)
		a.variables[conditional.SubjectVariable.Index] = variable{value: value, valueType: t}
	}
	for i := range conditional.Branches {
		if branch := &conditional.Branches[i]; a.evaluateCondition(branch.Condition) {
			return a.runStatements(branch.Body)
		}
	}
	if conditional.NeedsMatch {
		pgerror.Raise(&pgerror.Error{
			Code: pgerrcode.CaseNotFound, Message: "case not found", Hint: "CASE statement is missing ELSE part.",
		})
	}
	return proceeding
}

func (a *activation) runJump(jump *plpgsql.Jump) flow {
	if !a.evaluateCondition(jump.Condition) {
		return proceeding
	} else if a.jumpTarget = jump.Target; jump.IsContinue {
		return continuing
	}
	return exiting
}

func (a *activation) runCommand(command *plpgsql.Command) {
	query := command.Source.Query
	if query != nil && query.Node.GetCallStmt() != nil {
		a.runProcedureCall(query)
		return
	}
	var result outcome
	if command.Targets != nil {
		result = a.runInto(command)
	} else if result = a.runSource(&command.Source, discardRow); result.returnsRows() && !command.DiscardsRows {
		pgerror.Raise(&pgerror.Error{
			Code: pgerrcode.SyntaxError, Message: "query has no destination for result data",
			Hint: "If you want to discard the results of a SELECT, use PERFORM instead.",
		})
	}
	if a.rowCount = result.rowCount; query != nil && result.plan != nil && result.plan.Command != "DO" {
		a.setFound(result.rowCount > 0)
	}
}

func (a *activation) runInto(command *plpgsql.Command) outcome {
	query := command.Source.Query
	isMutation := query != nil && query.Node.GetSelectStmt() == nil && query.Node.GetExplainStmt() == nil
	first := firstRow{isStrict: command.IsStrict || isMutation, readsAll: query == nil}
	result := a.runSource(&command.Source, first.addRow)
	if a.rowCount = int64(first.rowCount); query != nil && result.plan != nil { // A handler of the errors below sees both.
		a.setFound(first.rowCount > 0)
	}
	switch {
	case !result.returnsRows():
		fail(pgerrcode.SyntaxError, "INTO used with a command that cannot return data")
	case first.rowCount == 0 && command.IsStrict:
		fail(pgerrcode.NoDataFound, "query returned no rows")
	case first.rowCount > 1 && first.isStrict:
		pgerror.Raise(&pgerror.Error{
			Code: pgerrcode.TooManyRows, Message: "query returned more than one row",
			Hint: "Make sure the query returns a single row, or use LIMIT 1.",
		})
	}
	a.assignRow(command.Targets, first.row, result.rowType)
	return result
}

// runProcedureCall stores the outputs of the procedure in the variables that are their arguments.
func (a *activation) runProcedureCall(query *plpgsql.Query) {
	s := a.bindVariables(query)
	a.updatePlan(s)
	var targets []plpgsql.Reference
	for i, argument := range s.plan.OutputArguments {
		if argument == nil {
			fail(pgerrcode.SyntaxError, `procedure parameter "%s" is an output parameter but corresponding argument is not writable`,
				s.plan.Columns[i].Name)
		}
		targets = append(targets, query.References[argument.Index])
		pgerror.Raise(targets[i].CheckAssignable())
	}
	a.runSite(s, func(row []types.Value, rowType types.Type) bool {
		for i, target := range targets {
			a.assign(target, row[i], rowType.Record.Fields[i].Type)
		}
		return true
	})
}

func (a *activation) endTransaction(end *plpgsql.EndTransaction) {
	switch {
	case !a.executor.CanEndTransaction():
		fail(pgerrcode.InvalidTransactionTermination, "invalid transaction termination")
	case a.executor.Call.IsInSubtransaction && end.Commits:
		fail(pgerrcode.InvalidTransactionTermination, "cannot commit while a subtransaction is active")
	case a.executor.Call.IsInSubtransaction:
		fail(pgerrcode.InvalidTransactionTermination, "cannot roll back while a subtransaction is active")
	}
	pgerror.Raise(a.executor.EndTransaction(end.Commits, end.Chains))
}
