package plpgsql

import (
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/parse"
)

func (p *parser) parseLabel() (name string) {
	if p.accept("<<") {
		name = p.parseName()
		p.expect(">>")
	}
	return name
}

func (p *parser) parseEndLabel(label *Label) {
	if !p.isNameNext() {
		return
	}
	if name := p.parseName(); label.Name == "" {
		fail(pgerrcode.SyntaxError, `end label "%s" specified for unlabeled block`, name)
	} else if name != label.Name {
		fail(pgerrcode.SyntaxError, `end label "%s" differs from block's label "%s"`, name, label.Name)
	}
}

func (p *parser) parseBlock(labelName string) Statement {
	block := &Block{Label: p.enterScope(labelName, false)}
	defer p.leaveScope()
	for hasSection := p.isNext("declare"); hasSection && !p.isNext("begin"); {
		if !p.accept("declare") {
			p.parseDeclaration(block)
			p.expect(";")
		}
	}
	line := p.getLine()
	p.expect("begin")
	block.Body = p.parseStatements()
	if p.accept("exception") {
		p.parseHandlers(block)
	}
	p.expect("end")
	p.parseEndLabel(block.Label)
	return Statement{line, "statement block", block}
}

func (p *parser) parseDeclaration(block *Block) {
	p.getLine()
	name := p.parseName()
	if p.accept("alias") {
		p.expect("for")
		names := p.parseQualifiedName()
		original, fields := p.findVariable(names)
		if original == nil || len(fields) > 0 {
			fail(pgerrcode.UndefinedObject, `variable "%s" does not exist`, strings.Join(names, "."))
		}
		p.declare(name, original)
		return
	}
	variable := p.addVariable(name)
	if p.isNext("no", "scroll", "cursor") {
		variable.Type, variable.Cursor = TypeReference{Name: parseTypeName("refcursor")}, p.parseBoundCursor(name)
	} else {
		variable.IsConstant = p.accept("constant")
		variable.Type = p.parseType("collate", "not", "default", ":=", "=")
		if p.isNext("collate") {
			pgerror.Raise(pgerror.Unsupported("COLLATE in the declaration of a variable"))
		}
		if variable.IsNotNull = p.accept("not"); variable.IsNotNull {
			p.expect("null")
		}
		if p.accept("default", ":=", "=") {
			variable.Default = p.parseExpression()
		} else if variable.IsNotNull {
			fail(pgerrcode.NullValueNotAllowedDataException,
				`variable "%s" must have a default value, since it's declared NOT NULL`, name)
		}
	}
	block.Variables = append(block.Variables, p.declare(name, variable))
}

func (p *parser) parseType(terminators ...string) TypeReference {
	tokenCount := p.findTerminator(terminators...)
	if tokenCount == 0 {
		p.failNear("missing data type declaration")
	} else if p.findTerminator("%") >= tokenCount {
		return TypeReference{Name: parseTypeName(p.takeText(tokenCount))}
	}
	names := p.parseQualifiedName()
	if p.expect("%"); p.expectOneOf("type", "rowtype") == "rowtype" {
		return TypeReference{Relation: names}
	} else if variable, fields := p.findVariable(names); variable != nil && len(fields) == 0 {
		return TypeReference{Variable: variable}
	} else if len(names) == 1 {
		return TypeReference{Name: &pg_query.TypeName{Names: []*pg_query.Node{pg_query.MakeStrNode(names[0])}}}
	}
	return TypeReference{Column: names}
}

func parseTypeName(text string) *pg_query.TypeName {
	name := pgerror.Must(parse.ParseExpression("CAST(NULL AS " + text + ")")).GetTypeCast().GetTypeName()
	if name == nil {
		fail(pgerrcode.SyntaxError, `invalid type name "%s"`, text)
	}
	return name
}

func (p *parser) parseHandlers(block *Block) {
	block.State, block.Message = p.addVariable("sqlstate"), p.addVariable("sqlerrm")
	for _, variable := range []*Variable{block.State, block.Message} {
		p.scope.variables[variable.Name], variable.IsConstant = variable, true
	}
	for len(block.Handlers) == 0 || p.isNext("when") {
		var handler Handler
		p.expect("when")
		for hasMore := true; hasMore; hasMore = p.accept("or") {
			if p.accept("others") {
				handler.Codes = append(handler.Codes, "")
			} else {
				_, codes := p.parseCondition()
				handler.Codes = append(handler.Codes, codes...)
			}
		}
		p.expect("then")
		handler.Body = p.parseStatements()
		block.Handlers = append(block.Handlers, handler)
	}
}

// parseCondition parses a condition name, or SQLSTATE 'code'.
func (p *parser) parseCondition() (name string, codes []string) {
	if !p.accept("sqlstate") {
		name = p.parseName()
		return name, pgerror.Must(FindCondition(name))
	}
	code := p.parseString()
	if !IsSQLState(code) {
		fail(pgerrcode.SyntaxError, `invalid SQLSTATE code at or near "'%s'"`, code)
	}
	return code, []string{code}
}
