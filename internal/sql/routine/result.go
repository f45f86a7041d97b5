package routine

import (
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/executor"
	"regionsql/internal/sql/plpgsql"
	"regionsql/internal/sql/types"
)

func (a *activation) addResult(value types.Value) {
	if !a.routine.ReturnsSet {
		a.result = value
		return
	}
	a.resultBudget.charge(value.MemorySize(), a.executor.Context.GetMemoryLimit())
	a.results = append(a.results, value)
}

func (a *activation) runReturn(statement *plpgsql.Return) flow {
	if statement.Value != nil {
		value := a.convertResult(a.evaluate(statement.Value))
		if statement.IsNext && value.IsNull() && a.resultType.IsComposite() && a.resultType.Record != nil && !a.resultType.IsDomain() {
			value = newRecord(a.resultType, make([]types.Value, len(a.resultType.Record.Fields)))
		}
		a.addResult(value)
	} else if statement.IsNext {
		a.addResult(a.collectOutputs())
	}
	if statement.IsNext {
		return proceeding
	}
	return returning
}

// convertResult converts the value of RETURN. Unlike an assignment, it does not convert the fields of a record.
func (a *activation) convertResult(value types.Value, t types.Type) types.Value {
	if t == a.resultType && !t.Is(types.Record) || t.IsNamedComposite() && t.IsExactly(a.resultType) || !a.resultType.IsComposite() {
		return a.convert(value, t, a.resultType)
	}
	if record := value.Record(); record == nil && !value.IsNull() {
		fail(pgerrcode.DatatypeMismatch, "cannot return non-composite value from function returning composite type")
	} else if record != nil && a.resultType.Record != nil && !a.ignoresResult {
		message := "returned record type does not match expected record type"
		if a.routine.Result == types.TriggerOID {
			message = "returned row structure does not match the structure of the triggering table"
		}
		requireSameTypes(record.Fields, a.resultType.Record.Fields, message)
		value = a.convertFields(record.Values, record.Fields, a.resultType)
	}
	return a.convert(value, a.resultType.Base(), a.resultType)
}

func requireSameTypes(returned, expected []types.Field, message string) {
	var detail string
	if len(returned) != len(expected) {
		detail = fmt.Sprintf("Number of returned columns (%d) does not match expected column count (%d).", len(returned), len(expected))
	}
	for i := min(len(returned), len(expected)) - 1; i >= 0; i-- {
		if !returned[i].Type.Is(expected[i].Type) {
			detail = fmt.Sprintf("Returned type %s does not match expected type %s in column %d.", returned[i].Type, expected[i].Type, i+1)
		}
	}
	if detail != "" {
		pgerror.Raise(&pgerror.Error{Code: pgerrcode.DatatypeMismatch, Message: message, Detail: detail})
	}
}

// convertColumns returns the result whose fields, or whose only value, are the columns of row.
func (a *activation) convertColumns(row []types.Value, rowType types.Type) types.Value {
	if !a.resultType.IsComposite() {
		return a.convert(row[0], rowType.Record.Fields[0].Type, a.resultType)
	} else if a.resultType.Record == nil {
		return newRecord(rowType, slices.Clone(row))
	}
	return a.convert(a.convertFields(row, rowType.Record.Fields, a.resultType), a.resultType.Base(), a.resultType)
}

func (a *activation) runReturnQuery(statement *plpgsql.ReturnQuery) {
	isChecked := a.resultType.IsComposite() && a.resultType.Record == nil
	checkOnce := func(rowType types.Type) {
		if !isChecked {
			isChecked = true
			requireSameTypes(rowType.Record.Fields, listResultFields(a.resultType), "structure of query does not match function result type")
		}
	}
	result := a.runSource(&statement.Source, func(row []types.Value, rowType types.Type) bool {
		checkOnce(rowType)
		a.addResult(a.convertColumns(row, rowType))
		return true
	})
	checkOnce(requireRows(result))
	a.rowCount = result.rowCount
	a.setFound(result.rowCount > 0)
}

func listResultFields(result types.Type) []types.Field {
	if result.IsComposite() {
		return result.Record.Fields
	}
	return []types.Field{{Type: result}}
}

// runFinalQuery computes the result of a routine in SQL.
func (a *activation) runFinalQuery(statement *plpgsql.FinalQuery) {
	s := a.bindVariables(statement.Query)
	if !executor.IsPlanned(s.statement.Node) {
		matchFinalQuery(&exec.Statement{}, a.resultType, false)
	}
	if s.plan == nil || s.scalar == nil || s.validity != a.getPlanValidity() {
		a.updatePlan(s)
	}
	if a.finalPlan != s.plan || a.finalType != a.resultType {
		a.isFinalColumnWhole = matchFinalQuery(s.plan.Statement, a.resultType, a.routine.IsProcedure)
		a.finalPlan, a.finalType = s.plan, a.resultType
	}
	if s.scalar != nil && !a.resultType.IsComposite() {
		a.addResult(a.convert(a.evaluateWithCalls(s), s.plan.Columns[0].Type, a.resultType))
		return
	}
	a.runSite(s, func(row []types.Value, rowType types.Type) bool {
		if record := row[0].Record(); !a.isFinalColumnWhole {
			a.addResult(a.convertColumns(row, rowType))
		} else if record != nil {
			a.addResult(a.convertColumns(record.Values, getRecordType(row[0], rowType.Record.Fields[0].Type)))
		} else {
			a.addResult(types.Null)
		}
		return a.routine.ReturnsSet
	})
}

// finalQueryCache holds the latest arguments and result of matchFinalQuery.
type finalQueryCache struct {
	finalPlan          *executor.Plan
	finalType          types.Type
	isFinalColumnWhole bool
}

// matchFinalQuery checks that the last statement of a routine in SQL yields result. It reports whether the statement's
// only column is the whole composite result, rather than its first field.
func matchFinalQuery(final *exec.Statement, result types.Type, isProcedure bool) (isColumnWhole bool) {
	reject := func(format string, arguments ...any) {
		err := pgerror.New(pgerrcode.InvalidFunctionDefinition, "return type mismatch in function declared to return %s", result)
		err.Detail = fmt.Sprintf(format, arguments...)
		pgerror.Raise(err)
	}
	isAssignable := func(from, to types.Type) bool {
		_, exists := builtin.FindCast(from.Base(), to.Base(), builtin.Assignment)
		return exists
	}
	columns := final.Columns
	if len(columns) == 0 {
		reject("Function's final statement must be SELECT or INSERT/UPDATE/DELETE RETURNING.")
	}
	if first := columns[0].Type; len(columns) == 1 && first.IsComposite() && result.IsComposite() && !isProcedure &&
		isAssignable(first, result) {
		return true
	} else if result.IsComposite() && result.Record == nil {
		return false
	}
	fields := listResultFields(result)
	if len(columns) != len(fields) {
		reject("Final statement returns %d columns instead of %d.", len(columns), len(fields))
	}
	for i, field := range fields {
		if !isAssignable(columns[i].Type, field.Type) {
			reject("Final statement returns %s instead of %s at column %d.", columns[i].Type.Base(), field.Type, i+1)
		}
	}
	return false
}
