package schema

import (
	"slices"
	"strings"

	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/types"
)

// NameBinding states that a name in the quoted body of Caller can denote Object, a routine, a type or a text search
// configuration, while SearchPath is in effect.
type NameBinding struct {
	Caller     *Routine
	SearchPath []string
	Object     OID
}

// ListNameBindings returns those of all routines that expressions over the row of relation may call. A routine without
// a SET search_path clause counts with the clauses of all others, and with its own namespace followed by public.
func (c *Catalog) ListNameBindings(relation *Table, expressions []string) (bindings []NameBinding) {
	search := c.searchDependencies(relation, nil, expressions)
	var callers []*Routine
	var inheritedPaths [][]string
	for _, oid := range search.found {
		if routine := c.GetRoutine(oid); routine != nil {
			callers, inheritedPaths = append(callers, routine), append(inheritedPaths, search.listDeclaredPaths(routine)...)
		}
	}
	slices.SortFunc(inheritedPaths, slices.Compare)
	inheritedPaths = slices.CompactFunc(inheritedPaths, slices.Equal)
	for _, caller := range callers {
		if caller.BodyForm != StringBody {
			continue
		}
		paths := search.listDeclaredPaths(caller)
		if paths == nil {
			paths = append([][]string{{c.GetNamespace(caller.Namespace).Name, "public"}}, inheritedPaths...)
		}
		for _, path := range paths {
			resolver := &Resolver{Catalog: c, Database: search.database, User: RootRoleOID, SearchPath: path}
			body := dependencySearch{Catalog: c, database: search.database, hasExecute: search.hasExecute, resolver: resolver}
			body.visitQuotedText(caller, caller.Body, false)
			body.visitTypeNames(caller)
			for _, oid := range body.found {
				bindings = append(bindings, NameBinding{caller, path, oid})
			}
		}
	}
	return bindings
}

// listDeclaredPaths returns the path of the SET search_path clause of routine without "$user", and its variant for
// each role that has a namespace.
func (s *dependencySearch) listDeclaredPaths(routine *Routine) (paths [][]string) {
	for _, setting := range routine.Settings {
		if setting.Name != "search_path" {
			continue
		}
		names, _ := types.ParseSearchPath(setting.Value) // A routine with an invalid value cannot run.
		index := slices.Index(names, "$user")
		common := slices.DeleteFunc(names, func(name string) bool { return name == "$user" })
		paths = append(paths, common)
		for _, namespace := range s.ListNamespaces(s.database) {
			if index >= 0 && s.FindRole(namespace.Name) != nil {
				paths = append(paths, slices.Insert(slices.Clone(common), index, namespace.Name))
			}
		}
	}
	return paths
}

// visitTypeNames finds the types that the quoted body of caller may name.
func (s *dependencySearch) visitTypeNames(caller *Routine) {
	tokens := parse.ListTokens(caller.Body)
	for i, token := range tokens {
		qualifier := ""
		if i >= 2 && tokens[i-1].Is(".") {
			qualifier = tokens[i-2].Name
		}
		if token.Name == "" || qualifier == "" && !mayNameType(tokens, i, caller) {
			continue
		}
		s.addMatches(caller, qualifier, func(namespace OID) []OID {
			if found, isUserType := s.FindTypeDescriptor(namespace, token.Name).(*UserType); isUserType {
				return []OID{found.OID}
			}
			return nil
		})
	}
}

// expressionKeywords are the words, besides the reserved keywords of SQL, that precede an expression or a variable in PL/pgSQL.
var expressionKeywords = strings.Fields("begin between by declare elsif foreach if loop return while")

// mayNameType reports whether tokens[index], an unqualified identifier in the body of caller, is where the grammar allows a
// type: in a cast, before a literal or modifiers, or after the name of a declared variable or column.
func mayNameType(tokens []parse.Token, index int, caller *Routine) bool {
	var previous, next parse.Token
	if index > 0 {
		previous = tokens[index-1]
	}
	if index+1 < len(tokens) {
		next = tokens[index+1]
	}
	switch {
	case previous.Is(":") || next.IsString || next.Is("("):
		return true
	case previous.Is("as"):
		return next.Is(")") || next.Is("[") || next.Is("array")
	}
	isParameter := slices.ContainsFunc(caller.Parameters, func(p RoutineParameter) bool { return p.Name == tokens[index].Name })
	followsKeyword := previous.Is(previous.Name) && (types.Keywords[previous.Name] == 'R' || slices.Contains(expressionKeywords, previous.Name))
	return previous.Name != "" && !followsKeyword && !isParameter
}

// GetBindingNamespace returns the namespace of a possible NameBinding.Object, and zero for any other descriptor.
func GetBindingNamespace(descriptor Descriptor) OID {
	switch d := descriptor.(type) {
	case *UserType:
		return d.Namespace
	case *Routine:
		return d.Namespace
	case *SearchConfiguration:
		return d.Namespace
	}
	return 0
}

// listVisibleMatches returns the results of find in the search path of resolver that no earlier one hides.
func (s *dependencySearch) listVisibleMatches(find func(namespace OID) []OID) (matches []OID) {
	for _, namespace := range s.resolver.ListSearchedNamespaces() {
		for _, oid := range find(namespace.OID) {
			if routine := s.GetRoutine(oid); routine == nil {
				return []OID{oid}
			} else if s.resolver.IsRoutineVisible(routine) {
				matches = append(matches, oid)
			}
		}
	}
	return matches
}
