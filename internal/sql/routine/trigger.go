package routine

import (
	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/plpgsql"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// The variables of a trigger function that differ between the calls of one trigger.
const (
	newVariable = plpgsql.FirstParameter + iota
	oldVariable
	operationVariable
)

var operationNames = map[schema.Privileges]types.Value{
	schema.Insert: types.NewString("INSERT"), schema.Update: types.NewString("UPDATE"),
	schema.Delete: types.NewString("DELETE"), schema.Truncate: types.NewString("TRUNCATE"),
}

// LinkTrigger implements plan.RoutineLinker.
func (Linker) LinkTrigger(
	catalog *schema.Catalog, relation *schema.Table, trigger *schema.Trigger, rowType types.Type,
) (exec.TriggerFunction, builtin.Effects) {
	if trigger.Function == 0 {
		return builtinTriggers[trigger.BuiltinFunction](relation, trigger, rowType), 0
	}
	p, err := getTriggerProgram(catalog.GetRoutine(trigger.Function), relation, trigger)
	if err != nil {
		return newFailingTrigger(err), 0
	}
	variables := listTriggerVariables(catalog, relation, trigger, rowType)
	return func(c *exec.Context, call exec.TriggerCall) (result types.Value, err error) {
		outer := c.Transition
		c.Transition, c.TriggerDepth = call.Transition, c.TriggerDepth+1
		defer func() { c.Transition, c.TriggerDepth = outer, c.TriggerDepth-1 }()
		err = p.runCall(&c.Context, relation, func(a *activation) {
			copy(a.variables[plpgsql.FirstParameter:], variables)
			a.variables[newVariable].value, a.variables[oldVariable].value = call.New, call.Old
			a.variables[operationVariable].value, a.resultType = operationNames[call.Event], rowType
			if !a.runBody() {
				fail(pgerrcode.FunctionExecutedNoReturnStatement, "control reached end of trigger procedure without RETURN")
			}
			result = a.result
		})
		return result, err
	}, builtin.AllEffects
}

func newFailingTrigger(err error) exec.TriggerFunction {
	return func(*exec.Context, exec.TriggerCall) (types.Value, error) { return types.Null, err }
}

// getTriggerProgram returns a program of routine that only trigger uses, because its plans depend on the table.
func getTriggerProgram(routine *schema.Routine, relation *schema.Table, trigger *schema.Trigger) (*program, error) {
	if cached, ok := trigger.Program.Load().(*program); ok && cached.routine == routine {
		return cached, nil
	}
	var transition plan.TransitionTables
	if trigger.HasTransitionTables() {
		transition = plan.TransitionTables{Table: relation.OID, OldName: trigger.OldTable, NewName: trigger.NewTable}
	}
	p, err := parseProgram(routine, transition)
	if err == nil {
		p.ignoresResult = !trigger.IsRowLevel
		trigger.Program.Store(p)
	}
	return p, err
}

// listTriggerVariables returns the initial values of plpgsql.TriggerVariableNames.
func listTriggerVariables(catalog *schema.Catalog, relation *schema.Table, trigger *schema.Trigger, rowType types.Type) []variable {
	timing, level, arguments := "AFTER", "STATEMENT", variable{valueType: pgerror.Must(types.ArrayOf(types.Text))}
	if trigger.IsBefore {
		timing = "BEFORE"
	}
	if trigger.IsRowLevel {
		level = "ROW"
	}
	if len(trigger.Arguments) > 0 {
		elements := make([]types.Value, len(trigger.Arguments))
		for i, argument := range trigger.Arguments {
			elements[i] = types.NewString(argument)
		}
		arguments.value = types.NewArrayFrom(0, elements)
	}
	newText := func(text string, t types.Type) variable { return variable{value: types.NewString(text), valueType: t} }
	row := variable{valueType: rowType, isRecord: true}
	return []variable{
		row, row, {valueType: types.Text}, newText(trigger.Name, types.Name), newText(timing, types.Text), newText(level, types.Text),
		{value: types.NewInt(int64(relation.OID)), valueType: types.Oid},
		newText(relation.Name, types.Name), newText(relation.Name, types.Name),
		newText(catalog.GetNamespace(relation.Namespace).Name, types.Name),
		{value: types.NewInt(int64(len(trigger.Arguments))), valueType: types.Int4}, arguments,
	}
}
