package routine

import (
	"bytes"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// builtinTriggers links each built-in trigger function. None runs a statement.
var builtinTriggers = map[string]func(*schema.Table, *schema.Trigger, types.Type) exec.TriggerFunction{
	"suppress_redundant_updates_trigger": linkUpdateSuppression,
	"tsvector_update_trigger":            linkVectorUpdate, "tsvector_update_trigger_column": linkVectorUpdate,
}

func init() {
	for name := range builtinTriggers {
		builtin.Define(name+"() trigger volatile only_varies", func(*builtin.Context, []types.Value) (types.Value, error) {
			return types.Null, newProtocolError(name, "must be called as trigger")
		})
	}
	builtin.Define("pg_trigger_depth() int4 volatile only_varies", func(c *builtin.Context, _ []types.Value) (types.Value, error) {
		return types.NewInt(int64(c.TriggerDepth)), nil
	})
}

func newProtocolError(function, requirement string) error {
	return pgerror.New(pgerrcode.TriggerProtocolViolated, "%s: %s", function, requirement)
}

func linkUpdateSuppression(_ *schema.Table, trigger *schema.Trigger, rowType types.Type) exec.TriggerFunction {
	return func(_ *exec.Context, call exec.TriggerCall) (types.Value, error) {
		if call.Event != schema.Update || !trigger.IsBefore || !trigger.IsRowLevel {
			return types.Null, newProtocolError(trigger.BuiltinFunction, "must be called before update, for each row")
		}
		// The encodings distinguish equal values of different representation, such as 1.5 and 1.50.
		if bytes.Equal(types.AppendValue(nil, rowType, call.Old), types.AppendValue(nil, rowType, call.New)) {
			return types.Null, nil
		}
		return call.New, nil
	}
}

// linkVectorUpdate takes the arguments vector column, configuration or its column, and text columns.
func linkVectorUpdate(_ *schema.Table, trigger *schema.Trigger, rowType types.Type) exec.TriggerFunction {
	findArgument := func(name, noun string, matches func(types.Type) bool) int {
		index := findField(rowType, name)
		if index < 0 {
			fail(pgerrcode.UndefinedColumn, `column "%s" does not exist`, name)
		} else if !matches(rowType.Record.Fields[index].Type.Base()) {
			fail(pgerrcode.DatatypeMismatch, `column "%s" is not of %s type`, name, noun)
		}
		return index
	}
	isText := func(t types.Type) bool { return t.Is(types.Text) || t.Is(types.Varchar) }
	return func(c *exec.Context, call exec.TriggerCall) (_ types.Value, err error) {
		defer pgerror.RecoverRaised(&err)
		if call.New.IsNull() || !trigger.IsBefore || len(trigger.Arguments) < 3 {
			return types.Null, newProtocolError(trigger.BuiltinFunction, "must be called before insert or update, for each row, with three or more arguments")
		}
		values, names := slices.Clone(call.New.Record().Values), trigger.Arguments
		target := findArgument(names[0], "tsvector", types.TSVector.Is)
		var config types.Value
		if strings.HasSuffix(trigger.BuiltinFunction, "_column") {
			if config = values[findArgument(names[1], "regconfig", types.RegConfig.Is)]; config.IsNull() {
				fail(pgerrcode.NullValueNotAllowedDataException, `configuration column "%s" must not be null`, names[1])
			}
		} else if config = pgerror.Must(types.ParseText(&c.Env, types.RegConfig, names[1])); !strings.Contains(names[1], ".") {
			fail(pgerrcode.InvalidParameterValue, `text search configuration name "%s" must be schema-qualified`, names[1])
		}
		var texts []string
		isAssigned := call.Event == schema.Insert
		for _, name := range names[2:] {
			index := findArgument(name, "a character", isText)
			if isAssigned = isAssigned || slices.Contains(call.AssignedFields, index); !values[index].IsNull() {
				texts = append(texts, values[index].Text())
			}
		}
		if isAssigned {
			values[target] = types.NewTextVector(c.NewConverter(config).BuildVector(strings.Join(texts, " ")))
		}
		return newRecord(rowType, values), nil
	}
}
