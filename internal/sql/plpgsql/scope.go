package plpgsql

import (
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/eventloop"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/parse"
)

// scope holds the names that a routine, a block or a loop declares.
type scope struct {
	parent    *scope
	label     *Label
	variables map[string]*Variable
}

func (p *parser) enterScope(labelName string, isLoop bool) *Label {
	p.scope = &scope{p.scope, &Label{labelName, isLoop}, map[string]*Variable{}}
	return p.scope.label
}

func (p *parser) leaveScope() { p.scope = p.scope.parent }

// addVariable returns a new variable that no name refers to yet.
func (p *parser) addVariable(name string) *Variable {
	variable := &Variable{Index: len(p.program.Variables), Name: name, Line: p.line}
	p.program.Variables = append(p.program.Variables, variable)
	return variable
}

func (p *parser) declare(name string, variable *Variable) *Variable {
	if p.scope.variables[name] != nil {
		fail(pgerrcode.SyntaxError, `duplicate declaration at or near "%s"`, name)
	}
	p.scope.variables[name] = variable
	return variable
}

// findVariable resolves the start of names, which is variable or label.variable. It returns nil if that fails.
func (p *parser) findVariable(names []string) (variable *Variable, fields []string) {
	for s := p.scope; s != nil && names[0] != ""; s = s.parent {
		isQualified := len(names) > 1 && s.label.Name == names[0] && s.variables[names[1]] != nil
		if isQualified {
			return s.variables[names[1]], names[2:]
		} else if variable := s.variables[names[0]]; variable != nil {
			return variable, names[1:]
		}
	}
	return nil, nil
}

func (p *parser) parseVariable() (variable *Variable, fields []string) {
	names := p.parseQualifiedName()
	if variable, fields = p.findVariable(names); variable == nil {
		fail(pgerrcode.SyntaxError, `"%s" is not a known variable`, strings.Join(names, "."))
	}
	return variable, fields
}

// parseAssignable returns a variable or its field, and the further fields that follow.
func (p *parser) parseAssignable() (Reference, []string) {
	variable, fields := p.parseVariable()
	pgerror.Raise(variable.CheckAssignable())
	if len(fields) == 0 {
		return Reference{Variable: variable}, nil
	}
	return Reference{variable, fields[0]}, fields[1:]
}

// CheckAssignable returns 22005 for a constant.
func (v *Variable) CheckAssignable() error {
	if v.IsConstant {
		return pgerror.New(pgerrcode.ErrorInAssignment, `variable "%s" is declared CONSTANT`, v.Name)
	}
	return nil
}

func (p *parser) parseTargets() (targets []Reference) {
	for hasMore := true; hasMore; hasMore = p.accept(",") {
		target, fields := p.parseAssignable()
		if len(fields) > 0 {
			fail(pgerrcode.SyntaxError, `"%s.%s.%s" is not a known variable`, target.Name, target.Field, fields[0])
		}
		targets = append(targets, target)
	}
	return targets
}

// treeBytesPerTextByte approximates the memory of a syntax tree.
const treeBytesPerTextByte = 100

// addQuery parses the SQL statement text. Its parameters start with leading.
func (p *parser) addQuery(text string, leading ...Reference) *Query {
	eventloop.DetachIfSlow()
	pgerror.Raise(p.meter.Add(len(text) * treeBytesPerTextByte))
	query := &Query{
		Statement: pgerror.Must(parse.ParseOne(text)), Index: len(p.program.Queries), References: leading,
		Names: map[*pg_query.ColumnRef]int{},
	}
	p.program.Queries = append(p.program.Queries, query)
	if AcceptsVariables(query.Node) {
		p.resolveVariables(query)
	}
	return query
}

// AcceptsVariables reports whether names and parameters in statement can refer to variables.
func AcceptsVariables(statement *pg_query.Node) bool {
	switch statement.Node.(type) {
	case *pg_query.Node_SelectStmt, *pg_query.Node_InsertStmt, *pg_query.Node_UpdateStmt, *pg_query.Node_DeleteStmt,
		*pg_query.Node_MergeStmt, *pg_query.Node_CallStmt, *pg_query.Node_ExplainStmt, *pg_query.Node_CreateTableAsStmt:
		return true
	}
	return false
}

func (p *parser) resolveVariables(query *Query) {
	addReference := func(reference Reference) int {
		if index := slices.Index(query.References, reference); index >= 0 {
			return index
		}
		query.References = append(query.References, reference)
		return len(query.References) - 1
	}
	for _, parameter := range parse.ListNodes[*pg_query.ParamRef](query.Node) {
		variable, _ := p.findVariable([]string{"$" + strconv.Itoa(int(parameter.Number))})
		if variable == nil {
			fail(pgerrcode.UndefinedParameter, "there is no parameter $%d", parameter.Number)
		}
		parameter.Number = int32(addReference(Reference{Variable: variable}) + 1)
	}
	for _, column := range parse.ListNodes[*pg_query.ColumnRef](query.Node) {
		names := make([]string, len(column.Fields)) // That of * is empty.
		for i, field := range column.Fields {
			names[i] = field.GetString_().GetSval()
		}
		if variable, fields := p.findVariable(names); variable != nil && len(fields) <= 1 {
			query.Names[column] = addReference(Reference{variable, strings.Join(fields, "")})
		}
	}
}

// ExpressionPrefix turns an expression into a Query.
const ExpressionPrefix = "SELECT "

func (p *parser) addExpression(text string) *Query {
	query := p.addQuery(ExpressionPrefix + text)
	if query.IsExpression = true; query.Node.GetSelectStmt().GetIntoClause() != nil {
		fail(pgerrcode.SyntaxError, `syntax error at or near "INTO"`)
	}
	return query
}

// parseExpression stops before a semicolon or one of terminators.
func (p *parser) parseExpression(terminators ...string) *Query {
	return p.addExpression(p.takeTextUntil(terminators...))
}

func (p *parser) parseExpressionList(terminators ...string) (expressions []*Query) {
	for hasMore := true; hasMore; hasMore = p.accept(",") {
		expressions = append(expressions, p.parseExpression(append(terminators, ",")...))
	}
	return expressions
}
