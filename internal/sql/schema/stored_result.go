package schema

import (
	"slices"
	"strings"

	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/pgnames"
	"regionsql/internal/sql/types"
)

// StoredResult is a part of a table that keeps what expressions have returned for each row: an index, a generated
// column, or the bound by which the rows have come into a partition.
type StoredResult struct {
	// Description names the part in messages.
	Description string
	Expressions []string
}

func (x *Index) listKeyExpressions() (texts []string) {
	for _, column := range x.Columns {
		texts = append(texts, column.Expression)
	}
	return texts
}

func callsRoutine(text string) bool { return strings.Contains(text, routineQualifierPrefix) }

// KeyCallsRoutine reports whether a key of x depends on a routine, which may be immutable only by its declaration.
func (x *Index) KeyCallsRoutine() bool {
	return slices.ContainsFunc(x.listKeyExpressions(), callsRoutine)
}

// PredicateCallsRoutine is KeyCallsRoutine for the predicate.
func (x *Index) PredicateCallsRoutine() bool { return callsRoutine(x.Predicate) }

// CallsRoutine reports whether the key or the predicate of x does.
func (x *Index) CallsRoutine() bool { return x.PredicateCallsRoutine() || x.KeyCallsRoutine() }

// ListStoredResults returns those of t.
func (t *Table) ListStoredResults() (results []StoredResult) {
	add := func(description string, texts ...string) {
		if texts = slices.DeleteFunc(texts, func(text string) bool { return text == "" }); len(texts) > 0 {
			results = append(results, StoredResult{description, texts})
		}
	}
	for _, index := range t.Indexes {
		add("index "+index.Name, append(index.listKeyExpressions(), index.Predicate)...)
	}
	for _, column := range t.Columns {
		add("column "+column.Name+" of table "+t.Name, column.Generated)
	}
	if check := t.FindPartitionCheck(); check != nil {
		add("the bound of partition "+t.Name, check.Expression)
	}
	return results
}

// GetDefinition returns the part of r on which its results depend. A quoted body loses its comments, its layout,
// the case of its unquoted words and its final semicolon.
func (r *Routine) GetDefinition() *Routine {
	definition := &Routine{
		Parameters: r.Parameters, Result: r.Result, Language: r.Language, Body: r.Body, BodyForm: r.BodyForm,
		IsStrict: r.IsStrict, IsSecurityDefiner: r.IsSecurityDefiner, Settings: r.Settings,
	}
	if r.BodyForm == StringBody {
		var body strings.Builder
		for _, token := range parse.ListTokens(r.Body) {
			if token.Name != "" && !strings.Contains(token.Text, `"`) {
				token.Text = token.Name
			}
			body.WriteString(token.Text + " ")
		}
		definition.Body = strings.TrimRight(body.String(), "; ")
	}
	return definition
}

// ListEvaluationDependencies returns the routines and text search configurations that expressions over the row of
// relation may use, at any depth. The names in a quoted body are resolved only at run time, so those are estimated.
// mayCall, unless nil, can rule out a callee that the name and the number of arguments admit.
func (c *Catalog) ListEvaluationDependencies(relation *Table, mayCall func(caller, callee *Routine) bool, expressions ...string) []OID {
	return c.searchDependencies(relation, mayCall, expressions).found
}

func (c *Catalog) searchDependencies(relation *Table, mayCall func(caller, callee *Routine) bool, expressions []string) *dependencySearch {
	s := &dependencySearch{Catalog: c, mayCall: mayCall, database: c.GetNamespace(relation.Namespace).Database, passesSessionPath: true}
	for _, text := range expressions {
		s.visitStoredText(text)
	}
	for _, column := range relation.Columns {
		isNamed := func(text string) bool { return strings.Contains(text, types.QuoteIdentifier(column.Name)) }
		if column.Type.Contains(types.RegConfig.Is) && slices.ContainsFunc(expressions, isNamed) {
			for _, configuration := range c.ListSearchConfigurations(s.database) {
				s.add(configuration.OID)
			}
		}
	}
	for i := 0; i < len(s.found); i++ {
		hadExecute, pathLength := s.hasExecute, len(s.pathNamespaces)
		if routine := c.GetRoutine(s.found[i]); routine != nil {
			s.passesSessionPath = s.mayHaveSessionPath(routine)
			s.visitRoutine(routine)
		}
		if s.hasExecute != hadExecute || len(s.pathNamespaces) != pathLength || s.needsRestart {
			s.needsRestart = false
			i = -1 // The literals of all visited routines may be statements, and their names may denote further objects.
		}
	}
	return s
}

type dependencySearch struct {
	*Catalog
	database OID
	found    []OID
	mayCall  func(caller, callee *Routine) bool
	// hasExecute is set once a visited body has EXECUTE.
	hasExecute bool
	// pathNamespaces are those in the SET search_path clauses of all visited routines, since a callee inherits that setting.
	pathNamespaces []OID
	// sessionCallees are the found objects that can be reached without passing a SET search_path clause. passesSessionPath is
	// set while add extends them, and needsRestart once it has done so by an object that it had found before.
	sessionCallees                  []OID
	passesSessionPath, needsRestart bool
	// resolver, unless nil, has the one search path in which unqualified names are looked up.
	resolver *Resolver
}

func (s *dependencySearch) add(oid OID) {
	isFound := slices.Contains(s.found, oid)
	if s.GetDescriptor(oid) != nil && !isFound {
		s.found = append(s.found, oid)
	}
	if s.passesSessionPath && !slices.Contains(s.sessionCallees, oid) {
		s.sessionCallees, s.needsRestart = append(s.sessionCallees, oid), s.needsRestart || isFound
	}
}

// mayHaveSessionPath is false if only SET search_path clauses decide what the names in the body of routine denote.
func (s *dependencySearch) mayHaveSessionPath(routine *Routine) bool {
	return !routine.hasSearchPath() && slices.Contains(s.sessionCallees, routine.OID) || strings.Contains(strings.ToLower(routine.Body), "search_path")
}

func (r *Routine) hasSearchPath() bool {
	return slices.ContainsFunc(r.Settings, func(setting Parameter) bool { return setting.Name == "search_path" })
}

func (s *dependencySearch) visitStoredText(text string) {
	for _, oid := range append(ListCalledRoutines(text), ListUsedConfigurations(text)...) {
		s.add(oid)
	}
}

func (s *dependencySearch) visitRoutine(routine *Routine) {
	for _, text := range routine.ListStoredTexts() {
		s.visitStoredText(*text)
	}
	for _, setting := range routine.Settings {
		if setting.Name == "default_text_search_config" {
			s.visitQuotedText(routine, setting.Value, true)
		}
	}
	for _, oid := range s.listPathNamespaces(routine) {
		if !slices.Contains(s.pathNamespaces, oid) {
			s.pathNamespaces = append(s.pathNamespaces, oid)
		}
	}
	if routine.BodyForm == StringBody {
		s.visitQuotedText(routine, routine.Body, false)
	}
}

// visitQuotedText finds the calls in text, which belongs to caller. A literal may be a statement, or name a configuration.
func (s *dependencySearch) visitQuotedText(caller *Routine, text string, isLiteral bool) {
	tokens := tokenList(parse.ListTokens(text))
	for i, token := range tokens {
		qualifier := tokens.getQualifier(i)
		s.hasExecute = s.hasExecute || token.Is("execute") && !isLiteral
		switch {
		case token.IsString && !isLiteral:
			s.visitQuotedText(caller, unquoteLiteral(token.Text), true)
		case token.Name == "":
		case i+1 < len(tokens) && tokens[i+1].Is("(") && (!isLiteral || s.hasExecute):
			s.addMatches(caller, qualifier, func(namespace OID) (oids []OID) {
				for _, routine := range s.overloads[qualifiedName{namespace, token.Name}] {
					// A literal may hold only a part of the arguments.
					if isLiteral || routine.acceptsArgumentCount(tokens.countArguments(i+1)) && !s.isRuledOut(caller, routine) {
						oids = append(oids, routine.OID)
					}
				}
				return oids
			})
		case isLiteral:
			s.addMatches(caller, qualifier, func(namespace OID) []OID {
				if configuration := s.FindSearchConfiguration(namespace, token.Name); configuration != nil {
					return []OID{configuration.OID}
				}
				return nil
			})
		}
	}
}

func (s *dependencySearch) isRuledOut(caller, callee *Routine) bool {
	isOverloaded := len(s.overloads[qualifiedName{callee.Namespace, callee.Name}]) > 1
	return s.mayCall != nil && isOverloaded && !s.mayCall(caller, callee) && !s.HasNameOutsidePath(caller, callee)
}

// HasNameOutsidePath reports whether an unqualified name in the body of caller can denote another object, and so give an argument
// another type, than it does with only the namespaces of caller and callee in the search path.
func (c *Catalog) HasNameOutsidePath(caller, callee *Routine) bool {
	tokens, namespaces := parse.ListTokens(caller.Body), c.ListNamespaces(c.GetNamespace(caller.Namespace).Database)
	for i, token := range tokens {
		if token.Name == "" || i > 0 && tokens[i-1].Is(".") {
			continue
		}
		var routines []*Routine
		matchCount, isOutside, isType := 0, false, false
		for _, namespace := range namespaces {
			hasType, overloads := c.FindTypeDescriptor(namespace.OID, token.Name) != nil, c.overloads[qualifiedName{namespace.OID, token.Name}]
			if hasType || len(overloads) > 0 {
				matchCount, isType, routines = matchCount+1, isType || hasType, append(routines, overloads...)
				isOutside = isOutside || namespace.OID != caller.Namespace && namespace.OID != callee.Namespace
			}
		}
		if (matchCount > 1 || isOutside) && (isType || token.Name == callee.Name || !c.haveSameResult(routines)) {
			return true
		}
	}
	return false
}

// haveSameResult reports whether a call has the same result type whichever of routines, which share a name, it denotes.
func (c *Catalog) haveSameResult(routines []*Routine) bool {
	t, _ := c.GetType(routines[0].Result)
	differs := func(r *Routine) bool { return r.Result != routines[0].Result || len(r.ListOutputs()) > 0 }
	return t.IsStorable() && !slices.ContainsFunc(routines, differs) && !pgnames.HasName(pgnames.Function, routines[0].Name)
}

// acceptsArgumentCount reports whether a call with count arguments may denote r.
func (r *Routine) acceptsArgumentCount(count int) bool {
	inputs := r.ListInputs()
	required := r.filterParameters(func(p RoutineParameter) bool { return p.IsInput() && p.Default == "" })
	isVariadic := len(inputs) > 0 && inputs[len(inputs)-1].Mode == VariadicMode
	return r.IsProcedure || count >= len(required) && (count <= len(inputs) || isVariadic)
}

// unquoteLiteral removes the opening delimiter of a string literal, and its single quotes.
func unquoteLiteral(text string) string {
	if rest, hasTag := strings.CutPrefix(text, "$"); hasTag {
		_, text, _ = strings.Cut(rest, "$")
	}
	return strings.ReplaceAll(text, "'", " ")
}

func (s *dependencySearch) addMatches(caller *Routine, qualifier string, find func(namespace OID) []OID) {
	for _, oid := range s.listMatches(caller, qualifier, find) {
		s.add(oid)
	}
}

// listMatches returns the results of find for the namespace qualifier. Without one, it searches the paths that caller can have.
// For that of a session, it prefers the namespace of caller to all others except pathNamespaces.
func (s *dependencySearch) listMatches(caller *Routine, qualifier string, find func(namespace OID) []OID) (matches []OID) {
	if namespace := s.FindNamespace(s.database, qualifier); namespace != nil {
		matches = find(namespace.OID)
	} else if qualifier == "" && s.resolver != nil {
		matches = s.listVisibleMatches(find)
	} else if qualifier == "" && !s.mayHaveSessionPath(caller) {
		namespaces := s.pathNamespaces
		if caller.hasSearchPath() {
			namespaces = s.listPathNamespaces(caller)
		}
		for _, listed := range namespaces {
			matches = append(matches, find(listed)...)
		}
	} else if qualifier == "" {
		if matches = find(caller.Namespace); matches == nil {
			for _, other := range s.ListNamespaces(s.database) {
				matches = append(matches, find(other.OID)...)
			}
		}
		for _, listed := range s.pathNamespaces {
			matches = append(matches, find(listed)...)
		}
	}
	return matches
}

// listPathNamespaces returns those in the SET search_path clause of routine, in which "$user" stands for every role.
func (s *dependencySearch) listPathNamespaces(routine *Routine) (oids []OID) {
	for _, name := range slices.Concat(s.listDeclaredPaths(routine)...) {
		if namespace := s.FindNamespace(s.database, name); namespace != nil && !slices.Contains(oids, namespace.OID) {
			oids = append(oids, namespace.OID)
		}
	}
	return oids
}

// DependsOnSearchPath reports whether expression, over the row of relation, may run a quoted body in which the
// session's search path decides whether a name denotes a user's function, type or table.
func (c *Catalog) DependsOnSearchPath(relation *Table, expression string) bool {
	s := c.searchDependencies(relation, nil, []string{expression})
	namespaces := c.ListNamespaces(s.database)
	for _, oid := range s.found {
		routine := c.GetRoutine(oid)
		if routine == nil || routine.BodyForm != StringBody || !s.mayHaveSessionPath(routine) {
			continue
		}
		tokens := tokenList(parse.ListTokens(routine.Body))
		for i, token := range tokens {
			hasObject := func(namespace *Namespace) bool {
				return c.FindTypeDescriptor(namespace.OID, token.Name) != nil || len(c.overloads[qualifiedName{namespace.OID, token.Name}]) > 0
			}
			if token.Is("execute") || token.Name != "" && tokens.getQualifier(i) == "" && slices.ContainsFunc(namespaces, hasObject) {
				return true
			}
		}
	}
	return false
}
