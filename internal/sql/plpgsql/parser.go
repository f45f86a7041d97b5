package plpgsql

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/memory"
	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/parse"
)

// maxHeight bounds the nesting of statements, and so the stack of the parser and of the interpreter.
const maxHeight = 1000

// parser reports errors by pgerror.Raise.
type parser struct {
	signature Signature
	source    string
	// tokens is the end of allTokens that has not been consumed.
	tokens, allTokens []parse.Token
	program           *Program
	scope             *scope
	depth             int
	meter             memory.Meter
	// line is the number of the line that has the byte at lineOffset.
	line, lineOffset int
}

func runParser(signature Signature, source string, parseBody func(*parser)) (*Program, error) {
	if parse.CountTokens(source) >= parse.MaxTokens {
		return nil, pgerror.New(pgerrcode.StatementTooComplex, "the body of %s has more than %d tokens",
			signature.Name, parse.MaxTokens)
	}
	p := &parser{signature: signature, source: source, program: &Program{}, line: 1}
	p.enterScope(signature.Name, false)
	p.addVariable("found")
	p.addVariable("$0")
	for i, name := range signature.ParameterNames {
		parameter := p.addVariable(name)
		p.scope.variables["$"+strconv.Itoa(i+1)] = parameter
		if name != "" {
			p.scope.variables[name] = parameter
		}
	}
	err := pgerror.Catch(func() { parseBody(p) })
	if failure, ok := errors.AsType[*pgerror.Error](err); ok {
		located := *failure
		located.Position, located.Where = 0, fmt.Sprintf(`compilation of function "%s" near line %d`, signature.Name, p.line)
		return nil, &located
	}
	return p.program, err
}

// Parse parses a body in PL/pgSQL.
func Parse(signature Signature, source string) (*Program, error) {
	return runParser(signature, source, func(p *parser) {
		p.tokens = parse.ListTokens(source)
		p.allTokens = p.tokens
		for _, predefined := range p.program.Variables[:FirstParameter] {
			p.scope.variables[predefined.Name] = predefined
		}
		if signature.IsTrigger {
			for _, name := range TriggerVariableNames {
				p.declare(name, p.addVariable(name))
			}
		}
		for p.accept("#") {
			p.parseCompilerOption()
		}
		label := p.parseLabel()
		p.program.Body = p.parseBlock(label)
		if p.accept(";"); len(p.tokens) > 0 {
			p.failNear("syntax error")
		}
	})
}

// ParseSQL parses a body in SQL.
func ParseSQL(signature Signature, source string) (*Program, error) {
	return runParser(signature, source, func(p *parser) {
		block := &Block{}
		var parameters []Reference // They keep their numbers, so the trees can be stored.
		for _, parameter := range p.program.Variables[FirstParameter:] {
			parameters = append(parameters, Reference{Variable: parameter})
		}
		for text, _, rest := parse.CutStatement(source); text != ""; text, _, rest = parse.CutStatement(rest) {
			command := &Command{Source: RowSource{Query: p.addQuery(text, slices.Clone(parameters)...)}, DiscardsRows: true}
			block.Body = append(block.Body, Statement{Line: len(block.Body) + 1, Action: command})
		}
		if last := len(block.Body) - 1; last >= 0 && !signature.ReturnsVoid {
			block.Body[last].Action = &FinalQuery{p.program.Queries[last]}
		}
		p.program.Body, p.program.VariableConflict = Statement{Action: block}, "use_column"
	})
}

func (p *parser) parseCompilerOption() {
	switch p.expectOneOf("variable_conflict", "print_strict_params", "option") {
	case "variable_conflict":
		p.program.VariableConflict = p.expectOneOf("error", "use_variable", "use_column")
	case "print_strict_params":
		p.expectOneOf("on", "off")
	default:
		p.expect("dump")
	}
}

func fail(code, format string, arguments ...any) {
	pgerror.Raise(pgerror.New(code, format, arguments...))
}

func (p *parser) failNear(message string) {
	if p.getLine(); len(p.tokens) == 0 {
		fail(pgerrcode.SyntaxError, "%s at end of input", message)
	}
	fail(pgerrcode.SyntaxError, `%s at or near "%s"`, message, p.peek(0).Text)
}

// peek returns the token at offset from the next one. Past the end it has no text.
func (p *parser) peek(offset int) parse.Token {
	if offset < len(p.tokens) {
		return p.tokens[offset]
	}
	return parse.Token{Start: len(p.source)}
}

func (p *parser) takeToken() parse.Token {
	if len(p.tokens) == 0 {
		p.failNear("syntax error")
	}
	token := p.tokens[0]
	p.tokens = p.tokens[1:]
	return token
}

// getLine returns the line of the next token.
func (p *parser) getLine() int {
	offset := p.peek(0).Start
	p.line, p.lineOffset = p.line+strings.Count(p.source[p.lineOffset:offset], "\n"), offset
	return p.line
}

func (p *parser) isNext(texts ...string) bool { return slices.ContainsFunc(texts, p.peek(0).Is) }

// acceptOneOf consumes and returns the next token if it is one of texts. Otherwise it returns "".
func (p *parser) acceptOneOf(texts ...string) string {
	index := slices.IndexFunc(texts, p.peek(0).Is)
	if index < 0 {
		return ""
	}
	p.takeToken()
	return texts[index]
}

func (p *parser) accept(texts ...string) bool { return p.acceptOneOf(texts...) != "" }

func (p *parser) expectOneOf(texts ...string) string {
	text := p.acceptOneOf(texts...)
	if text == "" {
		p.failNear("syntax error")
	}
	return text
}

// expect consumes a sequence of tokens.
func (p *parser) expect(sequence ...string) {
	for _, text := range sequence {
		p.expectOneOf(text)
	}
}

var reservedWords = strings.Fields(`all begin by case declare else end execute for foreach from if in into loop not null or
	strict then to using when while`)

func (p *parser) isNameNext() bool { return p.peek(0).Name != "" && !p.isNext(reservedWords...) }

func (p *parser) parseName() string {
	if !p.isNameNext() {
		p.failNear("syntax error")
	}
	return p.takeToken().Name
}

func (p *parser) parseQualifiedName() []string {
	names := []string{p.parseName()}
	for p.isNext(".") && p.peek(1).Name != "" {
		p.takeToken()
		names = append(names, p.takeToken().Name)
	}
	return names
}

func (p *parser) parseString() string {
	if !p.peek(0).IsString {
		p.failNear("syntax error")
	}
	return pgerror.Must(parse.ParseExpression(p.takeToken().Text)).GetAConst().GetSval().GetSval()
}

// findTerminator returns the offset of the first of terminators that is outside all brackets, or else that of the
// end of the statement.
func (p *parser) findTerminator(terminators ...string) int {
	depth := 0
	for offset, token := range p.tokens {
		switch {
		case token.Is(";"), depth == 0 && slices.ContainsFunc(terminators, token.Is):
			return offset
		case token.Is("("), token.Is("["):
			depth++
		case token.Is(")"), token.Is("]"):
			depth--
		}
	}
	return len(p.tokens)
}

// takeText consumes tokenCount tokens, which must be positive, and returns their text.
func (p *parser) takeText(tokenCount int) string {
	if tokenCount == 0 {
		p.failNear("missing expression")
	}
	text := p.source[p.tokens[0].Start:p.tokens[tokenCount-1].GetEnd()]
	p.tokens = p.tokens[tokenCount:]
	return text
}

// getLeadingHint returns the comments before the next token, if that starts a query and they have a hint.
func (p *parser) getLeadingHint() string {
	next, consumedCount := p.peek(0), len(p.allTokens)-len(p.tokens)
	comments := p.source[p.allTokens[consumedCount-1].GetEnd():next.Start]
	if strings.Contains(comments, "/*+") && (next.Is("select") || next.Is("with")) {
		return comments
	}
	return ""
}

func (p *parser) takeTextUntil(terminators ...string) string {
	return p.takeText(p.findTerminator(terminators...))
}
