package plan

import (
	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// requireCurrentLabels makes each execution check the parameter at index, whose type contains an enum. ALTER TYPE may
// have renumbered the labels since the value was parsed.
func (c *compiler) requireCurrentLabels(index int, t types.Type) {
	check := &builtin.Function{Name: "check_labels", Result: types.Bool,
		Eval: func(_ *builtin.Context, arguments []types.Value) (types.Value, error) {
			if types.HasUnknownLabel(t, arguments[0]) {
				return types.Null, pgerror.New(pgerrcode.SerializationFailure,
					"could not serialize access due to a concurrent change of type %s", t)
			}
			return types.True, nil
		}}
	parameter := &exec.Parameter{Operation: exec.NewOperation(t), Index: index}
	c.statement.EagerConstants = append(c.statement.EagerConstants, c.newCall(check, parameter))
}
