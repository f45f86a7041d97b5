package plan

import (
	"slices"
	"strings"
	"unicode"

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

// mergeCollations returns the explicit collation of the operands of expression, or "". They must agree.
func (c *compiler) mergeCollations(expression exec.Expr) (merged string) {
	if c.collations == nil || expression.Type().Is(types.Record) {
		return ""
	}
	for _, operand := range exec.GetArguments(expression) {
		name := c.collations[operand]
		if merged == "" {
			merged = name
		} else if name != "" && name != merged {
			pgerror.Raise(pgerror.New(pgerrcode.CollationMismatch,
				`collation mismatch between explicit collations "%s" and "%s"`, merged, name))
		}
	}
	return merged
}

func (c *compiler) inheritCollation(expression exec.Expr) exec.Expr {
	return c.setCollation(expression, c.mergeCollations(expression))
}

var caseFoldingFunctions = []string{"lower", "upper", "initcap", "~~*", "!~~*", "~*", "!~*"}

// restrictToCollation makes a call that folds case refuse the letters that have no case in collation.
func restrictToCollation(expression exec.Expr, collation string) {
	call, ok := expression.(*exec.Call)
	if !ok || !slices.Contains(asciiCollations, collation) || !slices.Contains(caseFoldingFunctions, call.Function.Name) {
		return
	}
	call.Arguments = mapSlice(call.Arguments, func(argument exec.Expr) exec.Expr {
		return &exec.Call{Operation: exec.NewOperation(argument.Type(), argument), Function: requireASCIIFunction}
	})
}

var requireASCIIFunction = &builtin.Function{Name: "require_ascii", Eval: requireASCIILetters}

func requireASCIILetters(_ *builtin.Context, arguments []types.Value) (types.Value, error) {
	isOtherLetter := func(character rune) bool {
		return character > unicode.MaxASCII && unicode.ToLower(character) != unicode.ToUpper(character)
	}
	if strings.ContainsFunc(arguments[0].Text(), isOtherLetter) {
		return types.Null, pgerror.Unsupported(`case conversion of a non-ASCII letter under COLLATE "C"`)
	}
	return arguments[0], nil
}
