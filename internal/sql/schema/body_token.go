package schema

import (
	"slices"
	"strings"

	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/types"
)

// tokenList holds the tokens of a routine's body.
type tokenList []parse.Token

// get returns the zero token for an index outside l.
func (l tokenList) get(index int) parse.Token {
	if index < 0 || index >= len(l) {
		return parse.Token{}
	}
	return l[index]
}

// getQualifier returns the name that precedes the token at index and a period, or "".
func (l tokenList) getQualifier(index int) string {
	if l.get(index - 1).Is(".") {
		return l.get(index - 2).Name
	}
	return ""
}

// findNameStart returns the index of the first part of the qualified name that ends at index.
func (l tokenList) findNameStart(index int) int {
	for l.getQualifier(index) != "" {
		index -= 2
	}
	return index
}

// findArgumentEnd returns the index of the comma or parenthesis that ends the argument at start, or else len(l).
func (l tokenList) findArgumentEnd(start int) int {
	for i, depth := start, 0; i < len(l); i++ {
		switch token := l[i]; {
		case depth == 0 && (token.Is(")") || token.Is(",")):
			return i
		case token.Is("("), token.Is("["):
			depth++
		case token.Is(")"), token.Is("]"):
			depth--
		}
	}
	return len(l)
}

// countArguments takes the index of the opening parenthesis of a call.
func (l tokenList) countArguments(start int) (count int) {
	if l.get(start + 1).Is(")") {
		return 0
	}
	for ; count == 0 || l.get(start).Is(","); count++ {
		start = l.findArgumentEnd(start + 1)
	}
	return count
}

// isInDeclarations reports whether the token at index is in a DECLARE section.
func (l tokenList) isInDeclarations(index int) bool {
	for index >= 0 && !l[index].Is("declare") && !l[index].Is("begin") {
		index--
	}
	return l.get(index).Is("declare")
}

// findDeclaredVariable returns the index of the variable whose type starts at index, or -1.
func (l tokenList) findDeclaredVariable(index int) int {
	if index--; l.get(index).Is("constant") {
		index--
	}
	if previous := l.get(index - 1); (previous.Is("declare") || previous.Is(";")) && l.isInDeclarations(index) {
		return index
	}
	return -1
}

// isInCast reports whether the innermost parentheses around the token at index may be those of CAST. In a part of a
// dynamic statement, the opening one can be missing.
func (l tokenList) isInCast(index int) bool {
	isClosed := l.get(l.findArgumentEnd(index)).Is(")")
	for depth := 0; index >= 0; index-- {
		if l[index].Is(")") {
			depth++
		} else if l[index].Is("(") {
			if depth--; depth < 0 {
				break
			}
		}
	}
	return l.get(index-1).Is("cast") || index < 0 && isClosed
}

// typeName is the name of a type, name%ROWTYPE or name.column%TYPE.
type typeName struct {
	qualifier, name, column string
	// start and end delimit its tokens.
	start, end int
	// mayBeRelation is false if the name cannot stand for the row type of a relation.
	mayBeRelation bool
}

// parseTypeName returns the typeName whose name is at index in the body of caller, unless the neighboring tokens rule out a type.
func (l tokenList) parseTypeName(index int, caller *Routine) (name typeName, mayBeType bool) {
	name = typeName{qualifier: l.getQualifier(index), name: l[index].Name, start: l.findNameStart(index), end: index + 1, mayBeRelation: true}
	switch {
	case name.name == "":
		return name, false
	case l.get(index+1).Is("%") && l.get(index+2).Is("rowtype"):
		name.end += 2
	case l.get(index+1).Is(".") && l.get(index+3).Is("%") && l.get(index+4).Is("type"):
		name.column, name.end = l[index+2].Name, name.end+4
	default:
		name.mayBeRelation = l.isRowTypePosition(name)
		return name, name.mayBeRelation || name.qualifier != "" || l.isTypePosition(name, caller)
	}
	return name, true
}

// parseDynamicTypeName is parseTypeName for the tokens of a literal that EXECUTE may run, or that may be a part of its statement.
func (l tokenList) parseDynamicTypeName(index int, caller *Routine) (name typeName, mayBeType bool) {
	name, mayBeType = l.parseTypeName(index, caller)
	// What precedes the literal is unknown, and a typed literal within it has lost its quotes.
	next := l.get(index + 1)
	name.mayBeRelation = name.mayBeRelation || name.start == 0 && !next.Is(".") || next.Is("(") && next.Start > l[index].GetEnd()
	return name, name.name != "" && (mayBeType || name.mayBeRelation)
}

func isReservedKeyword(token parse.Token) bool {
	return token.Is(token.Name) && types.Keywords[token.Name] == 'R'
}

// expressionKeywords are the words, besides the reserved keywords of SQL, that precede an expression or a variable in PL/pgSQL.
var expressionKeywords = strings.Fields("begin between by declare elsif foreach if loop return while")

// isTypePosition reports whether name, in the body of caller, is where the grammar allows a type: in a cast, before a literal
// or modifiers, or after the name of a declared variable or column.
func (l tokenList) isTypePosition(name typeName, caller *Routine) bool {
	previous, next := l.get(name.start-1), l.get(name.end)
	switch {
	case previous.Is(":") || next.IsString || next.Is("("):
		return true
	case previous.Is("as"):
		return next.Is(")") || next.Is("[") || next.Is("array")
	}
	isParameter := slices.ContainsFunc(caller.Parameters, func(p RoutineParameter) bool { return p.Name == name.name })
	followsKeyword := isReservedKeyword(previous) || slices.ContainsFunc(expressionKeywords, previous.Is)
	return previous.Name != "" && !followsKeyword && !isParameter
}

// isRowTypePosition is a stricter isTypePosition, because a body often has the name of a table as an alias, or to read its rows.
func (l tokenList) isRowTypePosition(name typeName) bool {
	earlier, previous, next := l.get(name.start-2), l.get(name.start-1), l.get(name.end)
	switch {
	case next.Is("."):
		return false
	case previous.Is(":"):
		return earlier.Is(":")
	case previous.Is("as"):
		return l.isInCast(name.start)
	case next.Is("u") && l.get(name.end+1).Is("&") && l.get(name.end+2).IsString:
		return true
	case next.IsString:
		return strings.IndexAny(strings.TrimLeft(unquoteLiteral(next.Text), "Ee \t\n"), `({\`) == 0
	}
	isColumnDefinition := (earlier.Is("(") || earlier.Is(",")) && previous.Name != "" && !isReservedKeyword(previous) &&
		slices.ContainsFunc([]string{",", ")", "[", "array"}, next.Is)
	return isColumnDefinition || l.findDeclaredVariable(name.start) >= 0
}
