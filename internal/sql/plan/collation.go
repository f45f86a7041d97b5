package plan

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/types"
)

// The supported collations all order by code point. They differ in the letters that have a case.
var (
	asciiCollations   = []string{"C", "POSIX", "ucs_basic"}
	unicodeCollations = []string{"default", "C.utf8"}
)

// nameCollation is "C" as a value of type name carries it: an explicit collation overrides it.
const nameCollation = "implicit C"

func isCollatable(t types.Type) bool {
	if t.IsArray() {
		t = t.Element()
	}
	return t.Category() == types.StringCategory || t.Is(types.Unknown)
}

func (s *Scope) bindCollation(clause *pg_query.CollateClause) exec.Expr {
	// Other references to the same column share the expression, and must not get the collation.
	value := exec.Clone(s.bindExpression(clause.Arg))
	if !isCollatable(value.Type()) {
		s.raiseAt(clause.Location, pgerrcode.DatatypeMismatch,
			"collations are not supported by type %s", value.Type().Base())
	}
	name := getBuiltinName(clause.Collname)
	if !slices.Contains(asciiCollations, name) && !slices.Contains(unicodeCollations, name) {
		s.checkAt(clause.Location, pgerror.Unsupported(`collation "%s"`, name))
	}
	return s.setCollation(value, name)
}

// setCollation records that value has the explicit collation name, unless that is empty, and returns value.
func (c *compiler) setCollation(value exec.Expr, name string) exec.Expr {
	if name == "" || !isCollatable(value.Type()) {
		return value
	}
	if c.collations == nil {
		c.collations = map[exec.Expr]string{}
	}
	c.collations[value] = name
	return value
}

// mergeCollations returns the collation of the operands of expression, or "" for the default.
func (c *compiler) mergeCollations(expression exec.Expr) string {
	if expression.Type().Is(types.Record) {
		return ""
	}
	return c.mergeOperandCollations(exec.GetArguments(expression))
}

// mergeOperandCollations requires explicit collations to agree.
func (c *compiler) mergeOperandCollations(operands []exec.Expr) string {
	var explicit, implicit string
	for _, operand := range operands {
		switch name := c.collations[operand]; {
		case name == nameCollation || name == "" && operand.Type().Is(types.Name):
			implicit = nameCollation
		case explicit == "":
			explicit = name
		case name != "" && name != explicit:
			pgerror.Raise(pgerror.New(pgerrcode.CollationMismatch,
				`collation mismatch between explicit collations "%s" and "%s"`, explicit, name))
		}
	}
	if explicit == "" {
		return implicit
	}
	return explicit
}

func (c *compiler) inheritCollation(expression exec.Expr) exec.Expr {
	return c.setCollation(expression, c.mergeCollations(expression))
}

// selectForCollation returns function as it behaves under collation.
func selectForCollation(function *builtin.Function, collation string) *builtin.Function {
	if collation == nameCollation || slices.Contains(asciiCollations, collation) {
		return builtin.ApplyASCIICollation(function)
	}
	return function
}
