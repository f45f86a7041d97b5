// Package pgnames lists the functions, operators, types, settings and system relations of PostgreSQL 15. A statement that uses one
// which regionsql lacks is valid, so it gets 0A000 instead of the error for a misspelled name.
package pgnames

import (
	_ "embed"
	"strings"
	"sync"
)

// Kind is the first word of a line of names.txt.
type Kind string

// The kinds of name.
const (
	Function Kind = "function"
	Operator Kind = "operator"
	Type     Kind = "type"
	Setting  Kind = "setting"
	// Relation has qualified names.
	Relation Kind = "relation"
)

// namesText has the output of a query of PostgreSQL's catalog, which TestNamesEqualPostgreSQL repeats.
//
//go:embed names.txt
var namesText string

type entry struct {
	kind Kind
	name string
}

var getSignaturesByEntry = sync.OnceValue(func() map[entry][]string {
	signatures := map[entry][]string{}
	for line := range strings.Lines(namesText) {
		fields := strings.Fields(line)
		signatures[entry{Kind(fields[0]), fields[1]}] = fields[2:]
	}
	return signatures
})

// HasName reports whether PostgreSQL has name.
func HasName(kind Kind, name string) bool {
	_, exists := getSignaturesByEntry()[entry{kind, name}]
	return exists
}

// Signature describes one overload. Parameters holds type names as in pg_type.
type Signature struct {
	Parameters []string
	// IsVariadic lets the last parameter repeat.
	IsVariadic bool
}

// ListSignatures returns the overloads of a function or operator.
func ListSignatures(kind Kind, name string) (signatures []Signature) {
	for _, text := range getSignaturesByEntry()[entry{kind, name}] {
		parameters := strings.FieldsFunc(text, func(r rune) bool { return strings.ContainsRune("(,.)", r) })
		signatures = append(signatures, Signature{parameters, strings.HasSuffix(text, "...)")})
	}
	return signatures
}
