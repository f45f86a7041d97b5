package schema

import (
	"slices"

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
// a SET search_path clause counts with the clauses of all others, and for a session with its own namespace followed by public.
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
			paths = slices.Clip(inheritedPaths)
		}
		if search.mayHaveSessionPath(caller) {
			paths = append(paths, []string{c.GetNamespace(caller.Namespace).Name, "public"})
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
	tokens := tokenList(parse.ListTokens(caller.Body))
	addType := func(name typeName, mayBeType bool) {
		if mayBeType {
			s.addMatches(caller, name.qualifier, s.newTypeFinder(name))
		}
	}
	for i, token := range tokens {
		if addType(tokens.parseTypeName(i, caller)); token.IsString && s.hasExecute {
			statement := tokenList(parse.ListTokens(unquoteLiteral(token.Text)))
			for index := range statement {
				addType(statement.parseDynamicTypeName(index, caller))
			}
		}
	}
}

// newTypeFinder returns a function that finds the descriptor that defines name, or its element type, in a namespace.
func (c *Catalog) newTypeFinder(name typeName) func(namespace OID) []OID {
	return func(namespace OID) []OID {
		t, exists := c.findType(namespace, name.name)
		if !exists {
			return nil
		} else if found := c.GetTypeDescriptor(t.Definition.OID); name.mayBeRelation || castDescriptor[*Table](found) == nil {
			return []OID{found.GetObject().OID}
		}
		return nil
	}
}

// GetBindingNamespace returns the namespace of a possible NameBinding.Object, and zero for any other descriptor.
func GetBindingNamespace(descriptor Descriptor) OID {
	switch d := descriptor.(type) {
	case *Routine:
		return d.Namespace
	case *SearchConfiguration:
		return d.Namespace
	}
	return GetTypeNamespace(descriptor)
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
