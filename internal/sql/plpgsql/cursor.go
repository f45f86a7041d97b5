package plpgsql

import (
	"math"
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"
)

// parseScrollOption reports whether the option is NO SCROLL.
func (p *parser) parseScrollOption() (isForwardOnly bool) {
	if isForwardOnly = p.accept("no"); isForwardOnly || p.isNext("scroll") {
		p.expect("scroll")
	}
	return isForwardOnly
}

func (p *parser) parseBoundCursor(name string) *BoundCursor {
	cursor := &BoundCursor{IsForwardOnly: p.parseScrollOption()}
	p.expect("cursor")
	p.enterScope(name, false)
	defer p.leaveScope()
	for hasMore := p.accept("("); hasMore; hasMore = p.expectOneOf(",", ")") == "," {
		parameter := p.addVariable(p.parseName())
		parameter.Type = p.parseType(",", ")")
		cursor.Parameters = append(cursor.Parameters, p.declare(parameter.Name, parameter))
	}
	p.expectOneOf("for", "is")
	cursor.Query = p.addQuery(p.getLeadingHint() + p.takeTextUntil())
	return cursor
}

func (p *parser) parseCursorVariable() *Variable {
	variable, fields := p.parseVariable()
	if len(fields) > 0 {
		fail(pgerrcode.DatatypeMismatch, "cursor variable must be a simple variable")
	}
	return variable
}

func (p *parser) parseOpen() *Open {
	open := &Open{Cursor: p.parseCursorVariable()}
	if bound := open.Cursor.Cursor; bound != nil {
		open.Source.Query, open.IsForwardOnly = bound.Query, bound.IsForwardOnly
		open.Arguments = p.parseCursorArguments(open.Cursor.Name, bound.Parameters)
		return open
	}
	open.IsForwardOnly = p.parseScrollOption()
	p.expect("for")
	open.Source = p.parseRowSource()
	return open
}

func (p *parser) parseCursorArguments(cursorName string, parameters []*Variable) []*Query {
	arguments := make([]*Query, len(parameters))
	if hasList := p.accept("("); hasList && len(parameters) == 0 {
		fail(pgerrcode.SyntaxError, `cursor "%s" has no arguments`, cursorName)
	} else if !hasList && len(parameters) > 0 {
		fail(pgerrcode.SyntaxError, `cursor "%s" has arguments`, cursorName)
	}
	for position := range parameters {
		index := position
		if p.peek(1).Is(":=") {
			name := p.parseName()
			p.takeToken()
			if index = slices.IndexFunc(parameters, func(v *Variable) bool { return v.Name == name }); index < 0 {
				fail(pgerrcode.SyntaxError, `cursor "%s" has no argument named "%s"`, cursorName, name)
			}
		}
		if arguments[index] != nil {
			fail(pgerrcode.SyntaxError, `value for parameter "%s" of cursor "%s" specified more than once`,
				parameters[index].Name, cursorName)
		}
		arguments[index] = p.parseExpression(",", ")")
		if hasMore, isLast := p.expectOneOf(",", ")") == ",", position == len(parameters)-1; hasMore && isLast {
			fail(pgerrcode.SyntaxError, `too many arguments for cursor "%s"`, cursorName)
		} else if !hasMore && !isLast {
			fail(pgerrcode.SyntaxError, `not enough arguments for cursor "%s"`, cursorName)
		}
	}
	return arguments
}

var fetchDirections = map[string]Fetch{
	"":         {Direction: pg_query.FetchDirection_FETCH_FORWARD},
	"forward":  {Direction: pg_query.FetchDirection_FETCH_FORWARD},
	"backward": {Direction: pg_query.FetchDirection_FETCH_BACKWARD},
	"absolute": {Direction: pg_query.FetchDirection_FETCH_ABSOLUTE},
	"relative": {Direction: pg_query.FetchDirection_FETCH_RELATIVE},
	"next":     {Direction: pg_query.FetchDirection_FETCH_FORWARD, Count: 1},
	"prior":    {Direction: pg_query.FetchDirection_FETCH_BACKWARD, Count: 1},
	"first":    {Direction: pg_query.FetchDirection_FETCH_ABSOLUTE, Count: 1},
	"last":     {Direction: pg_query.FetchDirection_FETCH_ABSOLUTE, Count: -1},
}

func (p *parser) parseFetch(isMove bool) *Fetch {
	keyword := p.acceptOneOf("forward", "backward", "absolute", "relative", "next", "prior", "first", "last")
	fetch := fetchDirections[keyword]
	offset := p.findTerminator("from", "in")
	switch hasCount := offset > 0 && offset < p.findTerminator(); {
	case fetch.Count != 0:
	case !hasCount:
		fetch.Count = 1
	case !isMove && keyword != "absolute" && keyword != "relative":
		fail(pgerrcode.FeatureNotSupported, "FETCH statement cannot return multiple rows")
	case p.accept("all"):
		fetch.Count = math.MaxInt64
	default:
		fetch.CountValue = p.parseExpression("from", "in")
	}
	p.accept("from", "in")
	if fetch.Cursor = p.parseCursorVariable(); !isMove {
		p.expect("into")
		fetch.Targets = p.parseTargets()
	}
	return &fetch
}
