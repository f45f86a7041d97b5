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

// collation is what an expression derives from its operands. The zero value is the default collation.
type collation struct {
	name string
	// isExplicit is set for a COLLATE clause, which overrides the collation of a column or of type name.
	isExplicit bool
}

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
	return s.setCollation(value, collation{name: name, isExplicit: true})
}

// setCollation records the collation of value, and returns value.
func (c *compiler) setCollation(value exec.Expr, derived collation) exec.Expr {
	if !isCollatable(value.Type()) {
		return value
	}
	if derived.name == "" && value.Type().Is(types.Name) {
		derived.name = "C"
	}
	if c.collations == nil {
		c.collations = map[exec.Expr]collation{}
	}
	c.collations[value] = derived
	return value
}

// setImplicitCollation gives value, which stands for a column, the collation name.
func (c *compiler) setImplicitCollation(value exec.Expr, name string) exec.Expr {
	if name == "" {
		return value
	}
	return c.setCollation(value, collation{name: name})
}

// getCollation returns the recorded collation of value, or else that of its operands.
func (c *compiler) getCollation(value exec.Expr) collation {
	_, isRecorded := c.collations[value]
	if !isRecorded && isCollatable(value.Type()) {
		c.inheritCollation(value)
	}
	return c.collations[value]
}

// mergeCollations returns the collation of the operands of expression.
func (c *compiler) mergeCollations(expression exec.Expr) collation {
	if expression.Type().IsComposite() {
		return collation{}
	}
	return c.mergeOperandCollations(exec.GetArguments(expression))
}

// mergeOperandCollations requires explicit collations to agree.
func (c *compiler) mergeOperandCollations(operands []exec.Expr) (merged collation) {
	for _, operand := range operands {
		derived := c.getCollation(operand)
		switch {
		case merged.isExplicit && derived.isExplicit && merged != derived:
			pgerror.Raise(pgerror.New(pgerrcode.CollationMismatch,
				`collation mismatch between explicit collations "%s" and "%s"`, merged.name, derived.name))
		case merged.isExplicit:
		case derived.isExplicit || merged.name == "" || merged.name == "default":
			merged = derived
		}
	}
	return merged
}

func (c *compiler) inheritCollation(expression exec.Expr) exec.Expr {
	return c.setCollation(expression, c.mergeCollations(expression))
}

// newCollatedTemplate returns the template of a column that takes each of values, which have type t.
func (c *compiler) newCollatedTemplate(name string, t types.Type, values []exec.Expr) column {
	template := newTemplate(types.Field{Name: name, Type: t})
	c.setImplicitCollation(template.value, c.mergeOperandCollations(values).name)
	return template
}

// selectForCollation returns function as it behaves under derived.
func selectForCollation(function *builtin.Function, derived collation) *builtin.Function {
	if slices.Contains(asciiCollations, derived.name) {
		return builtin.ApplyASCIICollation(function)
	}
	return function
}
