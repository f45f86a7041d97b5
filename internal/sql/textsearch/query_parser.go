package textsearch

import (
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"
)

const operatorCharacters = "!&|()<"

type queryParser struct {
	scanner
	// expand returns the query for one term as it was written.
	expand func(term Query) *Query
	depth  int
}

// ParseQuery parses the text format of tsquery.
func ParseQuery(text string) *Query {
	return parseQuery(text, func(term Query) *Query {
		checkLexeme(term.Lexeme)
		return &term
	})
}

func parseQuery(text string, expand func(Query) *Query) *Query {
	p := queryParser{scanner: scanner{"tsquery", text, text}, expand: expand}
	if p.skipSpace(); p.rest == "" {
		return nil
	}
	query := p.parseExpression(0)
	p.require(p.rest == "")
	return query
}

// parseExpression stops at an operator whose precedence is not above outerPrecedence.
func (p *queryParser) parseExpression(outerPrecedence int) *Query {
	for left := p.parseOperand(); ; {
		p.skipSpace()
		start := p.rest
		operator, distance := p.readOperator()
		if operator == Term || precedences[operator] <= outerPrecedence {
			p.rest = start
			return left
		}
		left = Combine(operator, distance, left, p.parseExpression(precedences[operator]))
	}
}

// readOperator returns Term if no binary operator follows.
func (p *queryParser) readOperator() (_ Operator, distance int) {
	switch {
	case p.consume("&"):
		return And, 0
	case p.consume("|"):
		return Or, 0
	case p.consume("<->"):
		return Phrase, 1
	case p.consume("<"):
		distance = p.readNumber()
		p.require(distance >= 0)
		checkDistance(distance)
		p.require(p.consume(">"))
		return Phrase, distance
	}
	return Term, 0
}

func (p *queryParser) parseOperand() *Query {
	p.depth++
	defer func() { p.depth-- }()
	checkNodeCount(p.depth)
	switch p.skipSpace(); {
	case p.rest == "":
		fail(pgerrcode.SyntaxError, `no operand in tsquery: "%s"`, p.input)
	case p.consume("!"):
		return p.parseOperand().Negate()
	case p.consume("("):
		inner := p.parseExpression(0)
		p.require(p.consume(")"))
		return inner
	}
	p.require(strings.IndexByte(operatorCharacters+":", p.rest[0]) < 0)
	term := Query{Lexeme: p.readLexeme(operatorCharacters + ":"), nodeCount: 1}
	for hasModifiers := p.consume(":"); hasModifiers; {
		if weight, isFound := p.readWeight(); isFound {
			term.weightMask |= 1 << weight
		} else if hasModifiers = p.consume("*"); hasModifiers {
			term.IsPrefix = true
		}
	}
	return p.expand(term)
}

// webAlternative matches the word "or" if something follows it.
var webAlternative = regexp.MustCompile(`^(?i:or)[^-_\pL\pN]\s*\S`)

// parseWebQuery implements the syntax of websearch_to_tsquery, in which no input is an error.
func parseWebQuery(text string, expand func(Query) *Query) *Query {
	var alternatives, conjunction *Query
	isIgnored := func(character rune) bool {
		return isSpace(character) || strings.ContainsRune(operatorCharacters, character)
	}
	isTerminator := func(character rune) bool { return isIgnored(character) || character == '"' || character == ':' }
	for s := (scanner{rest: text}); ; {
		if s.rest = strings.TrimLeftFunc(s.rest, isIgnored); s.rest == "" {
			return Combine(Or, 0, alternatives, conjunction)
		}
		if conjunction != nil && webAlternative.MatchString(s.rest) {
			alternatives, conjunction, s.rest = Combine(Or, 0, alternatives, conjunction), nil, s.rest[len("or"):]
		}
		start := s.rest
		s.rest = strings.TrimLeftFunc(s.rest, func(character rune) bool { return isIgnored(character) || character == '-' })
		negationCount, term := strings.Count(start[:len(start)-len(s.rest)], "-"), Query{nodeCount: 1}
		if s.consume(`"`) {
			term.Lexeme, s.rest, _ = strings.Cut(s.rest, `"`)
		} else {
			_, end := utf8.DecodeRuneInString(s.rest)
			end = len(s.rest) - len(strings.TrimLeftFunc(s.rest[end:], func(character rune) bool { return !isTerminator(character) }))
			term.Lexeme, s.rest = s.rest[:end], s.rest[end:]
		}
		operand := expand(term)
		for range negationCount {
			operand = operand.Negate()
		}
		conjunction = Combine(And, 0, conjunction, operand)
	}
}
