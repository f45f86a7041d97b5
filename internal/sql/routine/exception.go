package routine

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/plpgsql"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

const (
	// anonymousName is that of a DO block in messages.
	anonymousName = "inline_code_block"
	// maxContextBytes bounds the context of an error, which grows with each call that it ends.
	maxContextBytes = 16 << 10
)

func (a *activation) describePosition() string {
	if a.routine.Language == schema.SQLLanguage {
		return fmt.Sprintf(`SQL function "%s" statement %d`, a.routine.Name, cmp.Or(a.current, &a.Body).Line)
	}
	name := anonymousName
	if a.routine.Name != "" {
		name = a.executor.Txn.Schema.Resolver.FormatSignature(a.routine)
	}
	if a.current == nil {
		return "PL/pgSQL function " + name
	}
	position := fmt.Sprintf("PL/pgSQL function %s line %d at %s", name, a.current.Line, a.current.Kind)
	if a.query == nil {
		return position
	}
	return `SQL statement "` + a.query.Text + "\"\n" + position
}

func appendContext(context, line string) string {
	if context == "" || line == "" || len(context) > maxContextBytes {
		return cmp.Or(context, line)
	}
	return context + "\n" + line
}

// AppendStack implements executor.Activation.
func (a *activation) AppendStack(context string) string {
	return a.appendCallers(appendContext(context, a.describePosition()))
}

func (a *activation) appendCallers(context string) string {
	if a.caller == nil || len(context) > maxContextBytes {
		return context
	}
	return a.caller.AppendStack(context)
}

// addContext returns err with the position at which it has interrupted a. An error that no handler may catch is
// recognized by its identity, and so stays as it is.
func (a *activation) addContext(err error) error {
	failure, isPlain := err.(*pgerror.Error)
	if !isPlain || failure == a.located || !a.executor.IsCatchable(err) {
		return err
	}
	located := *failure
	located.Position, located.Where = 0, appendContext(failure.Where, a.describePosition())
	a.located, a.query = &located, nil
	return a.located
}

func (a *activation) runWithHandlers(block *plpgsql.Block) (next flow) {
	enclosing := a.current
	caught, err := a.executor.RunInSubtransaction(func() error {
		return pgerror.Catch(func() { next = a.runStatements(block.Body) })
	})
	if pgerror.Raise(err); caught == nil {
		return next
	}
	caught = a.addContext(caught)
	failure, _ := errors.AsType[*pgerror.Error](caught)
	index := slices.IndexFunc(block.Handlers, func(h plpgsql.Handler) bool { return h.Matches(failure.Code) })
	if index < 0 {
		pgerror.Raise(caught)
	}
	a.variables[block.State.Index] = variable{value: types.NewString(failure.Code), valueType: types.Text}
	a.variables[block.Message.Index] = variable{value: types.NewString(failure.Message), valueType: types.Text}
	defer func(outer *pgerror.Error) { a.handled = outer }(a.handled)
	a.current, a.query, a.handled = enclosing, nil, failure
	return a.runStatements(block.Handlers[index].Body)
}

func (a *activation) runRaise(raise *plpgsql.Raise) {
	if raise.Code == "" && raise.Format == nil && raise.Options == nil {
		if a.handled == nil {
			fail(pgerrcode.StackedDiagnosticsAccessedWithoutActiveHandler,
				"RAISE without parameters cannot be used outside an exception handler")
		}
		a.located = a.handled
		pgerror.Raise(a.handled)
	}
	report := &pgerror.Error{Code: raise.Code, Message: a.formatMessage(raise)}
	hasMessage, conditionName := raise.Format != nil, raise.ConditionName
	for _, option := range raise.Options {
		text := a.evaluateNotNull(option.Value, types.Unknown, "RAISE statement option cannot be null").Text()
		field := getErrorField(report, option.Name)
		if *field != "" {
			fail(pgerrcode.SyntaxError, "RAISE option already specified: %s", strings.ToUpper(option.Name))
		}
		if *field, hasMessage = text, hasMessage || field == &report.Message; field == &report.Code {
			if conditionName = text; !plpgsql.IsSQLState(text) {
				report.Code = pgerror.Must(plpgsql.FindCondition(text))[0]
			}
		}
	}
	if report.Code == "" || report.Code == pgerrcode.SuccessfulCompletion {
		report.Code = cmp.Or(defaultCodes[raise.Level], pgerrcode.SuccessfulCompletion)
	}
	if !hasMessage {
		report.Message = cmp.Or(conditionName, report.Code)
	}
	if raise.Level == "EXCEPTION" {
		report.IsRaised = true
		pgerror.Raise(report)
	} else if a.executor.Settings.ShowsMessage(raise.Level) {
		report.Where = a.AppendStack("")
		pgerror.Raise(a.executor.WriteNotice(raise.Level, report))
	}
}

var defaultCodes = map[string]string{"EXCEPTION": pgerrcode.RaiseException, "WARNING": pgerrcode.Warning}

func (a *activation) formatMessage(raise *plpgsql.Raise) string {
	var message strings.Builder
	for i, part := range raise.Format {
		if message.WriteString(part); i == len(raise.Arguments) {
			break
		} else if text := a.evaluateAs(raise.Arguments[i], types.Unknown); text.IsNull() {
			message.WriteString("<NULL>")
		} else {
			types.RaiseIfTooLarge(message.Len() + len(text.Text()))
			message.WriteString(text.Text())
		}
	}
	return message.String()
}

// getErrorField returns the field that an option of RAISE or an item of GET STACKED DIAGNOSTICS names.
func getErrorField(e *pgerror.Error, name string) *string {
	switch name {
	case "errcode", "returned_sqlstate":
		return &e.Code
	case "detail", "pg_exception_detail":
		return &e.Detail
	case "hint", "pg_exception_hint":
		return &e.Hint
	case "column", "column_name":
		return &e.Column
	case "constraint", "constraint_name":
		return &e.Constraint
	case "datatype", "pg_datatype_name":
		return &e.DataType
	case "table", "table_name":
		return &e.Table
	case "schema", "schema_name":
		return &e.Schema
	}
	return &e.Message
}

func (a *activation) runAssert(assert *plpgsql.Assert) {
	setting, err := types.ParseText(nil, types.Bool, cmp.Or(a.executor.Settings.GetText("plpgsql.check_asserts"), "on"))
	if err == nil && !setting.Bool() || a.evaluateCondition(assert.Condition) {
		return
	}
	var message string
	if assert.Message != nil {
		message = a.evaluateAs(assert.Message, types.Unknown).Text()
	}
	fail(pgerrcode.AssertFailure, "%s", cmp.Or(message, "assertion failed"))
}

func (a *activation) runGetDiagnostics(get *plpgsql.GetDiagnostics) {
	if get.IsStacked && a.handled == nil {
		fail(pgerrcode.StackedDiagnosticsAccessedWithoutActiveHandler,
			"GET STACKED DIAGNOSTICS cannot be used outside an exception handler")
	}
	for i, target := range get.Targets {
		switch item := get.Items[i]; item {
		case "row_count":
			a.assign(target, types.NewInt(a.rowCount), types.Int8)
		case "pg_context":
			a.assign(target, types.NewString(a.AppendStack("")), types.Text)
		case "pg_exception_context":
			a.assign(target, types.NewString(a.appendCallers(a.handled.Where)), types.Text)
		default:
			a.assign(target, types.NewString(*getErrorField(a.handled, item)), types.Text)
		}
	}
}
