package plpgsql

import (
	"cmp"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/types"
)

func (p *parser) isAssignmentNext() bool {
	return p.isNameNext() && slices.ContainsFunc([]string{":=", "=", "[", "."}, p.peek(1).Is)
}

// parseStatements stops before a keyword that ends a list of statements.
func (p *parser) parseStatements() (statements []Statement) {
	if p.depth++; p.depth > maxHeight {
		fail(pgerrcode.StatementTooComplex, "statements are nested more than %d deep", maxHeight)
	}
	p.program.Height = max(p.program.Height, p.depth)
	for p.isAssignmentNext() || !p.isNext("end", "else", "elsif", "elseif", "when", "exception") {
		if !p.accept("null") {
			statements = append(statements, p.parseStatement())
		}
		p.expect(";")
	}
	p.depth--
	return statements
}

func (p *parser) parseStatement() (s Statement) {
	label := p.parseLabel()
	s.Line = p.getLine()
	switch {
	case p.isNext("declare", "begin"):
		return p.parseBlock(label)
	case label != "", p.isNext("loop", "while", "for", "foreach"):
		s.Kind, s.Action = p.parseLoop(label)
	case p.isAssignmentNext():
		s.Kind, s.Action = "assignment", p.parseAssignment()
	default:
		s.Kind, s.Action = p.parseKeywordStatement()
	}
	return s
}

var statementKeywords = strings.Fields(`if case exit continue return raise assert perform execute get open fetch move close
	commit rollback`)

func (p *parser) parseKeywordStatement() (kind string, action Action) {
	switch kind = strings.ToUpper(p.acceptOneOf(statementKeywords...)); kind {
	case "IF":
		return kind, p.parseIf()
	case "CASE":
		return kind, p.parseCase()
	case "EXIT", "CONTINUE":
		return kind, p.parseJump(kind == "CONTINUE")
	case "RETURN":
		return p.parseReturn()
	case "RAISE":
		return kind, p.parseRaise()
	case "ASSERT":
		assert := &Assert{Condition: p.parseExpression(",")}
		if p.accept(",") {
			assert.Message = p.parseExpression()
		}
		return kind, assert
	case "PERFORM":
		return kind, &Command{Source: RowSource{Query: p.addQuery(ExpressionPrefix + p.takeTextUntil())}, DiscardsRows: true}
	case "EXECUTE":
		return kind, p.parseExecute()
	case "GET":
		return "GET DIAGNOSTICS", p.parseGetDiagnostics()
	case "OPEN":
		return kind, p.parseOpen()
	case "FETCH", "MOVE":
		return kind, p.parseFetch(kind == "MOVE")
	case "CLOSE":
		return kind, &Close{p.parseCursorVariable()}
	case "COMMIT", "ROLLBACK":
		end := &EndTransaction{Commits: kind == "COMMIT"}
		if p.program.MayEndTransaction = true; p.accept("and") {
			end.Chains = !p.accept("no")
			p.expect("chain")
		}
		return kind, end
	}
	if kind = "SQL statement"; p.isNext("call", "do") {
		kind, p.program.MayEndTransaction = strings.ToUpper(p.peek(0).Text), true
	}
	return kind, p.parseSQLStatement()
}

func (p *parser) parseAssignment() *Assignment {
	target, fields := p.parseAssignable()
	var part string
	for _, field := range fields {
		part += "." + types.QuoteIdentifier(field)
	}
	if p.isNext("[") {
		part += p.takeTextUntil(":=", "=")
	}
	if p.expectOneOf(":=", "="); part == "" {
		return &Assignment{target, p.parseExpression()}
	}
	hasClauses := p.findTerminator("from", "where") < p.findTerminator()
	value := p.takeTextUntil()
	if hasClauses {
		value = ExpressionPrefix + value
	}
	name := types.QuoteIdentifier(cmp.Or(target.Field, target.Name, "parameter"))
	query := p.addQuery("UPDATE variable SET "+name+part+" = ("+value+")", target)
	query.Node.GetUpdateStmt().Relation = nil
	return &Assignment{target, query}
}

// parseSQLStatement cuts the INTO clause out of the statement.
func (p *parser) parseSQLStatement() *Command {
	command, start, hint := &Command{}, p.peek(0).Start, p.getLeadingHint()
	text, _, _ := parse.CutStatement(p.source[start:])
	if p.isNext(";") {
		p.failNear("syntax error")
	}
	for previous, end := p.takeToken(), start+len(text); p.peek(0).Start < end; {
		token := p.takeToken()
		isClause := token.Is("into") && !slices.ContainsFunc([]string{"insert", "merge", "as", "."}, previous.Is)
		if previous = token; isClause {
			p.parseInto(command)
			text = strings.TrimSpace(p.source[start:token.Start] + p.source[min(p.peek(0).Start, end):end])
		}
	}
	command.Source.Query = p.addQuery(hint + text)
	return command
}

func (p *parser) parseInto(command *Command) {
	if command.Targets != nil {
		fail(pgerrcode.SyntaxError, `INTO specified more than once at or near "INTO"`)
	}
	command.IsStrict = p.accept("strict")
	command.Targets = p.parseTargets()
}

func (p *parser) parseExecute() *Command {
	command := &Command{Source: RowSource{Text: p.parseExpression("into", "using")}, DiscardsRows: true}
	for {
		if p.accept("into") {
			p.parseInto(command)
		} else if command.Source.Arguments == nil && p.accept("using") {
			command.Source.Arguments = p.parseExpressionList("into")
		} else {
			return command
		}
	}
}

func (p *parser) parseRowSource(terminators ...string) (source RowSource) {
	if !p.accept("execute") {
		return RowSource{Query: p.addQuery(p.getLeadingHint() + p.takeTextUntil(terminators...))}
	}
	if source.Text = p.parseExpression(append(terminators, "using")...); p.accept("using") {
		source.Arguments = p.parseExpressionList(terminators...)
	}
	return source
}

func (p *parser) parseReturn() (kind string, action Action) {
	signature, variant := p.signature, p.acceptOneOf("next", "query")
	kind = strings.TrimSpace("RETURN " + strings.ToUpper(variant))
	if variant != "" && !signature.ReturnsSet {
		fail(pgerrcode.DatatypeMismatch, "cannot use %s in a non-SETOF function", kind)
	} else if variant == "query" {
		return kind, &ReturnQuery{p.parseRowSource()}
	}
	result := &Return{IsNext: variant == "next"}
	endsSet := signature.ReturnsSet && !result.IsNext
	switch {
	case !endsSet && !signature.HasOutputs && (!signature.ReturnsVoid || result.IsNext):
		result.Value = p.parseExpression()
	case p.isNext(";"):
	case signature.IsProcedure:
		fail(pgerrcode.SyntaxError, "RETURN cannot have a parameter in a procedure")
	case endsSet:
		fail(pgerrcode.DatatypeMismatch, "RETURN cannot have a parameter in function returning set")
	case signature.HasOutputs:
		fail(pgerrcode.DatatypeMismatch, "%s cannot have a parameter in function with OUT parameters", kind)
	default:
		fail(pgerrcode.DatatypeMismatch, "RETURN cannot have a parameter in function returning void")
	}
	return kind, result
}

var raiseOptions = strings.Fields("errcode message detail hint column constraint datatype table schema")

func (p *parser) parseRaise() *Raise {
	raise := &Raise{Level: "EXCEPTION"}
	if p.isNext(";") {
		return raise
	}
	raise.Level = cmp.Or(strings.ToUpper(p.acceptOneOf("exception", "warning", "notice", "info", "log", "debug")), raise.Level)
	if p.peek(0).IsString {
		if raise.Format = splitFormat(p.parseString()); p.accept(",") {
			raise.Arguments = p.parseExpressionList("using")
		}
		if len(raise.Arguments) >= len(raise.Format) {
			fail(pgerrcode.SyntaxError, "too many parameters specified for RAISE")
		} else if len(raise.Arguments) < len(raise.Format)-1 {
			fail(pgerrcode.SyntaxError, "too few parameters specified for RAISE")
		}
	} else if !p.isNext("using") {
		name, codes := p.parseCondition()
		raise.ConditionName, raise.Code = name, codes[0]
	}
	for hasMore := p.accept("using"); hasMore; hasMore = p.accept(",") {
		name := p.acceptOneOf(raiseOptions...)
		if name == "" {
			p.failNear("unrecognized RAISE statement option")
		}
		p.expectOneOf("=", ":=")
		raise.Options = append(raise.Options, RaiseOption{name, p.parseExpression(",")})
	}
	return raise
}

// splitFormat returns the texts around each % of format, in which %% stands for a percent sign.
func splitFormat(format string) []string {
	const escapedSign = "\x00" // No text has a NUL.
	parts := strings.Split(strings.ReplaceAll(format, "%%", escapedSign), "%")
	for i, part := range parts {
		parts[i] = strings.ReplaceAll(part, escapedSign, "%")
	}
	return parts
}

var stackedItems = strings.Fields(`returned_sqlstate message_text pg_exception_detail pg_exception_hint pg_exception_context
	column_name constraint_name pg_datatype_name table_name schema_name`)

func (p *parser) parseGetDiagnostics() *GetDiagnostics {
	area := cmp.Or(p.acceptOneOf("current", "stacked"), "current")
	get := &GetDiagnostics{IsStacked: area == "stacked"}
	p.expect("diagnostics")
	for hasMore := true; hasMore; hasMore = p.accept(",") {
		target, fields := p.parseAssignable()
		if len(fields) > 0 {
			p.failNear("syntax error")
		}
		p.expectOneOf("=", ":=")
		item := p.acceptOneOf(append([]string{"row_count", "pg_context"}, stackedItems...)...)
		if item == "" {
			p.failNear("unrecognized GET DIAGNOSTICS item")
		} else if item != "pg_context" && slices.Contains(stackedItems, item) != get.IsStacked {
			fail(pgerrcode.SyntaxError, "diagnostics item %s is not allowed in GET %s DIAGNOSTICS",
				strings.ToUpper(item), strings.ToUpper(area))
		}
		get.Targets, get.Items = append(get.Targets, target), append(get.Items, item)
	}
	return get
}
