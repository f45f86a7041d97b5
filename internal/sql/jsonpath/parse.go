package jsonpath

import (
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/regex"
)

// maxNodeCount bounds the recursion of parsing, printing and evaluation.
const maxNodeCount = 10_000

var methodNames = []string{"type", "size", "double", "ceiling", "floor", "abs", "datetime", "keyvalue"}

type parser struct {
	lexer
	normalizeNumber func(string) (string, error)
	// nodeCount counts the operands and accessors so far.
	nodeCount int
	// filterDepth and subscriptDepth count the enclosing constructs that define @ and last.
	filterDepth, subscriptDepth int
}

// Parse parses text. normalizeNumber converts a number literal to the text format of type numeric.
func Parse(text string, normalizeNumber func(string) (string, error)) (path *Path, err error) {
	p := parser{lexer: lexer{rest: text}, normalizeNumber: normalizeNumber}
	err = pgerror.Catch(func() {
		if p.readToken(); p.kind == endToken {
			pgerror.Raise(pgerror.New(pgerrcode.InvalidTextRepresentation, `invalid input syntax for type jsonpath: "%s"`, text))
		}
		isStrict := !p.consume("lax") && p.consume("strict")
		path = &Path{IsStrict: isStrict, Root: p.parseBinary(orPrecedence)}
		p.require(p.kind == endToken)
	})
	return path, err
}

func (p *parser) require(condition bool) {
	if !condition {
		p.raiseSyntaxError()
	}
}

// getKeyword returns the current symbol, or the current word in lower case, or "".
func (p *parser) getKeyword() string {
	if p.kind != symbolToken && (p.kind != wordToken || strings.ContainsAny(p.text, wordTerminators)) {
		return ""
	}
	return strings.ToLower(p.text)
}

func (p *parser) consume(keyword string) bool {
	isCurrent := p.getKeyword() == keyword
	if isCurrent {
		p.readToken()
	}
	return isCurrent
}

// takeText consumes a token of one of kinds.
func (p *parser) takeText(kinds ...tokenKind) string {
	p.require(slices.Contains(kinds, p.kind))
	text := p.text
	p.readToken()
	return text
}

func (p *parser) countNode() {
	if p.nodeCount++; p.nodeCount > maxNodeCount {
		pgerror.Raise(pgerror.New(pgerrcode.StatementTooComplex, "jsonpath has more than %d operands and accessors", maxNodeCount))
	}
}

// isCondition reports whether n is a predicate in the grammar. Accessors make it an expression.
func isCondition(n *Node) bool { return n.IsPredicate() && n.Accessors == nil }

func (p *parser) parseExpression() *Node {
	n := p.parseBinary(sumPrecedence)
	p.require(!isCondition(n))
	return n
}

func (p *parser) parseEnclosed() *Node {
	p.require(p.consume("("))
	n := p.parseBinary(orPrecedence)
	p.require(p.consume(")"))
	return n
}

func (p *parser) parseEnclosedOperand(kind Kind, expectsCondition bool) *Node {
	operand := p.parseEnclosed()
	p.require(isCondition(operand) == expectsCondition)
	return &Node{Kind: kind, Operands: []*Node{operand}}
}

func (p *parser) parseBinary(minPrecedence int) *Node {
	left := p.parseUnary()
	for binaryPrecedences[p.getKeyword()] >= minPrecedence {
		n := &Node{Text: p.getKeyword(), Operands: []*Node{left}}
		precedence := binaryPrecedences[n.Text]
		p.require(isCondition(left) == (precedence <= andPrecedence))
		switch p.readToken(); n.Text {
		case "starts":
			p.require(p.consume("with") && (p.kind == stringToken || p.kind == variableToken))
			n.Kind, n.Text, n.Operands = StartsWith, "starts with", append(n.Operands, p.parsePrimary())
		case "like_regex":
			p.parseRegex(n)
		default:
			right := p.parseBinary(precedence + 1)
			p.require(isCondition(right) == isCondition(left))
			n.Kind, n.Operands = Arithmetic, append(n.Operands, right)
			if isCondition(left) {
				n.Kind = Connective
			} else if precedence == comparisonPrecedence {
				n.Kind = Comparison
			}
		}
		left = n
	}
	return left
}

func (p *parser) parseRegex(n *Node) {
	n.Kind, n.Text = LikeRegex, p.takeText(stringToken)
	if p.consume("flag") {
		p.require(strings.Trim(p.text, regexFlags) == "")
		flags := p.takeText(stringToken)
		for _, flag := range regexFlags {
			if strings.ContainsRune(flags, flag) {
				n.Flags += string(flag)
			}
		}
	}
	if strings.HasSuffix(n.Flags, "x") {
		pgerror.Raise(pgerror.Unsupported(`the flag "x" of like_regex`))
	}
	pgerror.Must(regex.Compile(n.Text, n.GetRegexFlags(), regex.Unicode))
}

func (p *parser) parseUnary() *Node {
	p.countNode()
	switch operator := p.getKeyword(); {
	case p.consume("+") || p.consume("-"):
		operand := p.parseUnary()
		p.require(!isCondition(operand))
		if operand.Kind != Number || operand.Accessors != nil {
			return &Node{Kind: Sign, Text: operator, Operands: []*Node{operand}}
		} else if operator == "-" {
			operand.Text = pgerror.Must(p.normalizeNumber(strings.TrimPrefix("-"+operand.Text, "--")))
		}
		return operand
	case p.consume("!"):
		if p.getKeyword() == "exists" {
			return &Node{Kind: Not, Operands: []*Node{p.parseUnary()}}
		}
		return p.parseEnclosedOperand(Not, true)
	case p.consume("exists"):
		return p.parseEnclosedOperand(Exists, false)
	}
	n := p.parsePrimary()
	if isCondition(n) && p.consume("is") {
		p.require(p.consume("unknown"))
		return &Node{Kind: IsUnknown, Operands: []*Node{n}}
	}
	for accessor := p.parseAccessor(); accessor != nil; accessor = p.parseAccessor() {
		p.countNode()
		n.Accessors = append(n.Accessors, accessor)
	}
	return n
}

func (p *parser) parsePrimary() *Node {
	switch {
	case p.kind == stringToken:
		return &Node{Kind: String, Text: p.takeText(stringToken)}
	case p.kind == variableToken:
		return &Node{Kind: Variable, Text: p.takeText(variableToken)}
	case p.kind == numberToken:
		return &Node{Kind: Number, Text: pgerror.Must(p.normalizeNumber(p.takeText(numberToken)))}
	case p.text == "null" || p.text == "true" || p.text == "false":
		return &Node{Kind: Keyword, Text: p.takeText(wordToken)}
	case p.consume("$"):
		return &Node{Kind: Document}
	case p.consume("@"):
		if p.filterDepth == 0 {
			pgerror.Raise(pgerror.New(pgerrcode.SyntaxError, "@ is not allowed in root expressions"))
		}
		return &Node{Kind: Current}
	case p.consume("last"):
		if p.subscriptDepth == 0 {
			pgerror.Raise(pgerror.New(pgerrcode.SyntaxError, "LAST is allowed only in array subscripts"))
		}
		return &Node{Kind: Last}
	}
	return p.parseEnclosed()
}

// parseAccessor returns nil if none follows.
func (p *parser) parseAccessor() *Node {
	switch {
	case p.consume("?"):
		p.filterDepth++
		defer func() { p.filterDepth-- }()
		return p.parseEnclosedOperand(Filter, true)
	case p.consume("["):
		n := p.parseSubscripts()
		p.require(p.consume("]"))
		return n
	case !p.consume("."):
		return nil
	case p.consume("*"):
		return &Node{Kind: AllMembers}
	case p.consume("**"):
		return p.parseLevels()
	}
	method, name := p.getKeyword(), p.takeText(wordToken, stringToken)
	if !slices.Contains(methodNames, method) || !p.consume("(") {
		return &Node{Kind: Member, Text: name}
	}
	n := &Node{Kind: Method, Text: method}
	if method == "datetime" && p.kind == stringToken {
		n.Operands = []*Node{p.parsePrimary()}
	}
	p.require(p.consume(")"))
	return n
}

func (p *parser) parseSubscripts() *Node {
	if p.consume("*") {
		return &Node{Kind: AllElements}
	}
	n := &Node{Kind: Elements}
	for p.subscriptDepth++; n.Operands == nil || p.consume(","); {
		if n.Operands = append(n.Operands, p.parseExpression(), nil); p.consume("to") {
			n.Operands[len(n.Operands)-1] = p.parseExpression()
		}
	}
	p.subscriptDepth--
	return n
}

func (p *parser) parseLevels() *Node {
	n := &Node{Kind: Descendants, MaxLevel: LastLevel}
	if p.consume("{") {
		n.MinLevel = p.parseLevel()
		if n.MaxLevel = n.MinLevel; p.consume("to") {
			n.MaxLevel = p.parseLevel()
		}
		p.require(p.consume("}"))
	}
	return n
}

func (p *parser) parseLevel() int {
	if p.consume("last") {
		return LastLevel
	}
	level, err := strconv.ParseInt(p.takeText(numberToken), 10, 32)
	p.require(err == nil)
	return int(level)
}
