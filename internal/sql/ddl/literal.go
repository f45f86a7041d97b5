package ddl

import (
	"time"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/types"
)

// nonDefaultEnv differs from the zero Env in everything on which the input of a date or time depends.
var nonDefaultEnv = types.Env{Location: time.FixedZone("", int(time.Hour.Seconds())), TransactionTime: time.Unix(1, 0), IsDayFirst: true}

// newFreezingEnvironment returns an environment in which compiling a syntax tree rewrites its date
// and time literals, so that they mean in every session what they mean in this one now.
func (s *statement) newFreezingEnvironment() *plan.Environment {
	environment := *s.Environment
	environment.OnLiteralUse = func(literal *pg_query.String, t types.Type) {
		if t.Category() != types.DateTimeCategory && (!t.IsArray() || t.Element().Category() != types.DateTimeCategory) {
			return
		}
		value := pgerror.Must(types.ParseText(&s.Context.Env, t, literal.Sval))
		for _, other := range [...]*types.Env{nil, &nonDefaultEnv} {
			if otherValue, err := types.ParseText(other, t, literal.Sval); err != nil || !types.Equal(value, otherValue) {
				literal.Sval = types.FormatText(&s.Context.Env, t, value)
			}
		}
	}
	return &environment
}
