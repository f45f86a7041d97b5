package plan

import (
	"strings"
	"time"

	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// PostgreSQL converts a literal when it parses the statement. Sessions share a plan here, so a literal that depends on
// the session is converted at the start of each execution, under the settings with which its statement was prepared.

// withLiteralEnv returns convert under builtin.Context.LiteralEnv.
func withLiteralEnv(convert builtin.CastFunc) builtin.CastFunc {
	return func(context *builtin.Context, text types.Value) (types.Value, error) {
		if context.LiteralEnv != nil {
			context = &builtin.Context{Env: *context.LiteralEnv}
		}
		return convert(context, text)
	}
}

// requireLiteral makes each execution start with converted, which is the cached conversion of the literal text.
func (c *compiler) requireLiteral(text string, converted exec.Expr) {
	t := converted.Type().Base()
	scalarType := t
	if t.IsArray() {
		scalarType = t.Element()
	}
	switch {
	case scalarType.Category() == types.DateTimeCategory:
		c.statement.HasSessionLiteral = true
		c.statement.HasCurrentTimeLiteral = c.statement.HasCurrentTimeLiteral || IsCurrentTimeLiteral(t, text)
	case scalarType.Is(types.RegClass), scalarType.OID == types.RegNamespaceOID, scalarType.OID == types.RegRoleOID:
		// Catalog queries name system objects that only PostgreSQL has, in conditions that no row reaches.
		if strings.Contains(text, "pg_") {
			return
		}
	default: // The same holds for the names of types, functions and operators.
		return
	}
	c.statement.EagerConstants = append(c.statement.EagerConstants, converted)
}

// IsCurrentTimeLiteral reports whether the value of the date or time literal text depends on the transaction's start.
func IsCurrentTimeLiteral(t types.Type, text string) bool {
	const offset = 25 * time.Hour // It changes both the date and the time of day.
	epoch := time.Unix(0, 0)
	earlier, _ := types.ParseText(&types.Env{TransactionTime: epoch}, t, text)
	later, _ := types.ParseText(&types.Env{TransactionTime: epoch.Add(offset)}, t, text)
	return !types.Equal(earlier, later)
}

// ParseSessionLiteral returns the value of the date or time literal text at compile time. The plan then serves only
// the sessions of one time zone.
func (s *Scope) ParseSessionLiteral(t types.Type, text string) (types.Value, error) {
	s.statement.DependsOnTimeZone = true
	return types.ParseText(&types.Env{IsDayFirst: s.Environment.IsDayFirst, Location: s.Environment.Location}, t, text)
}
