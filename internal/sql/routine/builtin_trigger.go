package routine

import (
	"bytes"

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
