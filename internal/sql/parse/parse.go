// Package parse turns SQL text into PostgreSQL's own syntax trees.
//
// The grammar runs in C, where a stack overflow ends the process, so all SQL text must pass through
// this package: it validates the encoding, bounds the tree and provides a stack that is large enough.
package parse

import (
	"errors"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"
	"github.com/pganalyze/pg_query_go/v6/parser"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

// Statement is one statement of a query string. Its tree is shared and must not be modified.
type Statement struct {
	Node *pg_query.Node
	// Source is the whole query string. Locations in Node are byte offsets into it.
	Source string
	// Text is this statement's part of Source, with its leading comments.
	Text string
	// MaxStaleness is the argument of the statement's max_staleness hint, or "".
	MaxStaleness string
}

// Parse returns the statements of source. Errors are *pgerror.Error values.
func Parse(source string) ([]Statement, error) {
	if err := types.ValidateText(source); err != nil {
		return nil, err
	}
	tree, err := parseTree(source)
	if err != nil {
		return nil, err
	}
	statements := make([]Statement, len(tree.Stmts))
	for i, raw := range tree.Stmts {
		text := source[raw.StmtLocation:]
		if raw.StmtLen > 0 {
			text = text[:raw.StmtLen]
		}
		statements[i] = Statement{Node: raw.Stmt, Source: source, Text: strings.Trim(text, whitespace)}
		if statements[i].MaxStaleness, err = findStalenessHint(text); err != nil {
			return nil, err
		}
	}
	return statements, nil
}

func parseTree(source string) (tree *pg_query.ParseResult, err error) {
	nestingTokenCount, err := checkLimits(source)
	if err != nil {
		return nil, err
	}
	err = callWithStack(nestingTokenCount*parserStackBytesPerToken, func() (err error) {
		blanked := RestoreGatewayRegionCalls(blankContinuationComments(source), true)
		tree, err = parseWithUnreservedWords(blanked)
		if syntaxError, ok := errors.AsType[*parser.Error](err); ok && syntaxError.Cursorpos > 0 && blanked != source {
			// Cursorpos counts characters, and a blanked comment has one for each of its bytes.
			characters := []rune(blanked)
			prefix := string(characters[:min(syntaxError.Cursorpos-1, len(characters))])
			syntaxError.Cursorpos = GetPosition(source, int32(len(prefix)))
		}
		return convertError(err)
	})
	if err != nil {
		return nil, err
	}
	return tree, respellNumbers(tree, source)
}

// ParseOne parses a source that holds exactly one statement.
func ParseOne(source string) (Statement, error) {
	statements, err := Parse(source)
	if err != nil {
		return Statement{}, err
	}
	if len(statements) != 1 {
		return Statement{}, pgerror.New(pgerrcode.SyntaxError, "expected 1 statement, found %d", len(statements))
	}
	return statements[0], nil
}

// ParseExpression parses a stored scalar expression, as DeparseExpression writes it.
func ParseExpression(source string) (*pg_query.Node, error) {
	statement, err := ParseOne("SELECT " + source)
	if err != nil {
		return nil, err
	}
	targets := statement.Node.GetSelectStmt().GetTargetList()
	if len(targets) != 1 {
		return nil, pgerror.New(pgerrcode.SyntaxError, "expected 1 expression, found %d", len(targets))
	}
	return targets[0].GetResTarget().Val, nil
}

// ListColumnNames returns the distinct columns that a stored expression, which may be empty, names.
func ListColumnNames(source string) (names []string, err error) {
	if source == "" {
		return nil, nil
	}
	expression, err := ParseExpression(source)
	if err != nil {
		return nil, err
	}
	for _, reference := range ListNodes[*pg_query.ColumnRef](expression) {
		names = append(names, reference.Fields[len(reference.Fields)-1].GetString_().GetSval())
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// GetPosition converts a node's location in source to a pgerror.Error position.
func GetPosition(source string, location int32) int {
	if location < 0 || int(location) > len(source) {
		return 0
	}
	return utf8.RuneCountInString(source[:location]) + 1
}

func convertError(err error) error {
	if err == nil {
		return nil
	}
	syntaxError, ok := errors.AsType[*parser.Error](err)
	switch {
	case ok && strings.HasPrefix(syntaxError.Message, "invalid byte sequence"), !ok &&
		strings.Contains(err.Error(), "UTF-8"):
		return pgerror.New(pgerrcode.CharacterNotInRepertoire, `invalid byte sequence for encoding "UTF8"`)
	case ok:
		return &pgerror.Error{
			Code: getErrorCode(syntaxError), Message: syntaxError.Message, Position: syntaxError.Cursorpos,
		}
	}
	return pgerror.New(pgerrcode.StatementTooComplex, "cannot decode the syntax tree: %v", err)
}

var queryKeywords = []string{"select", "with", "values", "table"}

// isStalenessHint reports whether t is a comment /*+ ... */ that names max_staleness.
func (t token) isStalenessHint() bool {
	return t.kind == tokenComment && strings.HasPrefix(t.text, "/*+") &&
		strings.Contains(strings.ToLower(t.text), "max_staleness")
}

// findStalenessHint looks for /*+ max_staleness(...) */ before and directly after the first keyword of the
// query, which may follow a prefix such as EXPLAIN. A later hint is an error unless it repeats that one.
func findStalenessHint(text string) (hint string, err error) {
	if !strings.Contains(text, "/*+") {
		return "", nil
	}
	scanner, tokenCount := lexer{source: text}, 0
	for current := scanner.next(); current.kind != tokenEnd; current = scanner.next() {
		if tokenCount == 1 && current.isWord("hold") {
			tokenCount = 0 // The WITH belongs to DECLARE.
		} else if current.kind != tokenComment && (tokenCount > 0 || slices.ContainsFunc(queryKeywords, current.isWord)) {
			tokenCount++
		}
		if !current.isStalenessHint() {
			continue
		}
		_, rest, _ := strings.Cut(strings.ToLower(current.text), "max_staleness")
		rest, isOpened := strings.CutPrefix(strings.TrimSpace(rest), "(")
		argument, _, isClosed := strings.Cut(rest, ")")
		argument = strings.Trim(argument, whitespace+"'")
		switch {
		case !isOpened || !isClosed || argument == "":
			return "", pgerror.New(pgerrcode.SyntaxError, "malformed hint %s: expected /*+ max_staleness(5s) */",
				current.text)
		case hint == "" && tokenCount < 2:
			hint = argument
		case argument != hint:
			return "", pgerror.New(pgerrcode.SyntaxError,
				"misplaced hint %s: a statement has one, before or directly after its first keyword", current.text)
		}
	}
	return hint, nil
}
