package schema

import (
	"slices"
	"strconv"
	"strings"

	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/types"
)

// TypeUse describes what some routines may do with the values of one user-defined type, and of the types built from it.
// It comes from the tokens of their bodies, because a body cannot always be compiled without running it. Each use that
// is not recognized as the selection of a field, or as a copy between equal types, sets UsesWholeValue.
type TypeUse struct {
	// FieldNames are those that the routines select, or take the %TYPE of.
	FieldNames []string
	// UsesWholeValue is set if they may construct, convert, compare or expand a value.
	UsesWholeValue bool
	// IsNamed is set if a body names the type, and so may convert other values to it.
	IsNamed bool
	// HasHandler is set if a body has an EXCEPTION section.
	HasHandler bool
	// HasPolymorphicRoutine is set if an input has a pseudo-type. The uses of such an input are not examined.
	HasPolymorphicRoutine bool
	// Identifiers are those of all bodies.
	Identifiers map[string]bool
}

// FindTypeUse returns the use of the type oid by the routines of ListEvaluationDependencies.
func (c *Catalog) FindTypeUse(relation *Table, mayCall func(caller, callee *Routine) bool, expressions []string, oid OID) *TypeUse {
	search := c.searchDependencies(relation, mayCall, expressions)
	use := &TypeUse{Identifiers: map[string]bool{}}
	var routines []*Routine
	for _, found := range search.found {
		if routine := c.GetRoutine(found); routine != nil {
			routines = append(routines, routine)
		}
	}
	for _, routine := range routines {
		scanner := typeUseScanner{TypeUse: use, search: search, relation: relation, oid: oid, routines: routines, routine: routine}
		scanner.scanBody()
	}
	return use
}

// FormatBodyWithDefaults returns the body of r, followed by the default of each parameter as another statement.
func (r *Routine) FormatBodyWithDefaults() string {
	text := r.Body
	for _, parameter := range r.Parameters {
		if parameter.Default != "" {
			text += "\n; " + parameter.Default
		}
	}
	return text
}

// typeUseScanner adds the uses in the body of routine to a TypeUse. A type is relevant if it depends on oid.
type typeUseScanner struct {
	*TypeUse
	search   *dependencySearch
	relation *Table
	oid      OID
	routines []*Routine
	routine  *Routine
	tokens   tokenList
	// variables has the parameters and variables of relevant types.
	variables map[string]types.Type
	// isRecognized has the indexes of the declared names and their types, and that of each value that is only copied.
	isRecognized map[int]bool
}

func (s *typeUseScanner) scanBody() {
	s.tokens, s.variables, s.isRecognized = parse.ListTokens(s.routine.FormatBodyWithDefaults()), map[string]types.Type{}, map[int]bool{}
	s.declareParameters()
	for i, token := range s.tokens {
		s.HasHandler = s.HasHandler || token.Is("exception") && s.tokens.get(i+1).Is("when")
		if s.Identifiers[token.Name] = true; token.IsString && s.search.hasExecute {
			s.scanStatementLiteral(token)
		} else if name, isTypeName := s.tokens.parseTypeName(i, s.routine); isTypeName {
			s.scanTypeName(name)
		}
	}
	result, _ := s.search.GetType(s.routine.Result)
	if s.routine.Language == SQLLanguage && s.hasRelevantResult(s.routine) {
		s.UsesWholeValue = true
	}
	for i, token := range s.tokens {
		if token.Is("return") && s.hasRelevantResult(s.routine) && !s.tokens.get(i+1).Is(";") {
			s.requireCopy(i+1, result, ";")
		}
		for _, callee := range s.listCallees(i) {
			s.scanArguments(i+1, callee)
		}
		s.scanValue(i)
	}
}

func (s *typeUseScanner) declareParameters() {
	parameters := s.routine.Parameters
	if s.routine.Language == SQLLanguage {
		parameters = s.routine.ListInputs()
	}
	for i, parameter := range parameters {
		t, _ := s.search.GetType(parameter.Type)
		s.HasPolymorphicRoutine = s.HasPolymorphicRoutine || !t.IsStorable()
		s.declareVariable(parameter.Name, t)
		s.declareVariable("$"+strconv.Itoa(i+1), t)
	}
}

func (s *typeUseScanner) declareVariable(name string, t types.Type) {
	if name != "" && t.DependsOn(s.oid) {
		other, isDeclared := s.variables[name]
		s.variables[name], s.UsesWholeValue = t, s.UsesWholeValue || isDeclared && !other.IsExactly(t)
	}
}

func (s *typeUseScanner) hasRelevantResult(routine *Routine) bool {
	return slices.ContainsFunc(append(ListParameterTypes(routine.ListOutputs()), routine.Result), func(oid OID) bool {
		t, _ := s.search.GetType(oid)
		return t.DependsOn(s.oid)
	})
}

// listTypes returns those that name may denote, without its column.
func (s *typeUseScanner) listTypes(name typeName) (found []types.Type) {
	oids := s.search.listMatches(s.routine, name.qualifier, s.search.newTypeFinder(name))
	if s.relation.IsTemporary() { // Its namespace is in every search path of its session.
		oids = append(oids, s.search.newTypeFinder(name)(s.relation.Namespace)...)
	}
	for _, oid := range oids {
		found = append(found, s.search.GetDefinedType(s.search.GetDescriptor(oid)))
	}
	return found
}

// scanStatementLiteral takes a literal that EXECUTE may run, or a part of one.
func (s *typeUseScanner) scanStatementLiteral(literal parse.Token) {
	tokens := tokenList(parse.ListTokens(unquoteLiteral(literal.Text)))
	for i, token := range tokens {
		isRelevant := func(t types.Type) bool { return t.DependsOn(s.oid) }
		name, mayBeType := tokens.parseDynamicTypeName(i, s.routine)
		isCall := slices.ContainsFunc(s.routines, func(r *Routine) bool {
			return r.Name == token.Name && (s.hasRelevantResult(r) || slices.ContainsFunc(r.Parameters, func(p RoutineParameter) bool {
				t, _ := s.search.GetType(p.Type)
				return isRelevant(t)
			}))
		})
		if isCall || mayBeType && slices.ContainsFunc(s.listTypes(name), isRelevant) {
			s.UsesWholeValue, s.IsNamed = true, true
		}
	}
}

func (s *typeUseScanner) scanTypeName(name typeName) {
	candidates := s.listTypes(name)
	for _, t := range candidates {
		if name.column != "" {
			t, _ = s.selectField(t, name.column)
		}
		if !t.DependsOn(s.oid) {
			continue
		}
		s.IsNamed = true
		variable, next := s.tokens.findDeclaredVariable(name.start), s.tokens.get(name.end)
		if variable < 0 || !next.Is(";") && !next.Is(":=") || strings.HasPrefix(name.name, "_") {
			s.UsesWholeValue = true
			continue
		}
		s.declareVariable(s.tokens[variable].Name, t)
		for index := variable; index < name.end; index++ {
			s.isRecognized[index] = true
		}
		if next.Is(":=") {
			s.requireCopy(name.end+1, t, ";")
		}
	}
}

// selectField records the selection of name from a value of t, and returns the field's type if that exists.
func (s *typeUseScanner) selectField(t types.Type, name string) (field types.Type, exists bool) {
	if t = t.Base(); !t.IsNamedComposite() {
		return field, false
	} else if t.IsDefinedBy(s.oid) {
		s.FieldNames = append(s.FieldNames, name)
	}
	index := slices.IndexFunc(t.Record.Fields, func(other types.Field) bool { return other.Name == name })
	if index < 0 {
		return field, false
	}
	return t.Record.Fields[index].Type, true
}

// listCallees returns the routines that a call whose name is at index may denote.
func (s *typeUseScanner) listCallees(index int) (callees []*Routine) {
	if !s.tokens.get(index + 1).Is("(") {
		return nil
	}
	oid := ParseRoutineQualifier(s.tokens.getQualifier(index))
	return slices.DeleteFunc(slices.Clone(s.routines), func(r *Routine) bool {
		return r.OID != oid && (oid != 0 || r.Name != s.tokens[index].Name)
	})
}

// scanArguments requires a copy for each relevant input of callee. start is the index of the call's opening parenthesis.
func (s *typeUseScanner) scanArguments(start int, callee *Routine) {
	for _, input := range callee.ListInputs() {
		if t, _ := s.search.GetType(input.Type); t.DependsOn(s.oid) {
			s.requireCopy(start+1, t, ",", ")")
		}
		if start = s.tokens.findArgumentEnd(start + 1); !s.tokens.get(start).Is(",") {
			start = len(s.tokens)
		}
	}
}

// parseValue returns the type and the end of a relevant variable or call at index, with its field selections. end is 0 if there
// is none. The result includes the selections after parentheses, whose opening ones precede index.
func (s *typeUseScanner) parseValue(index int) (t types.Type, end int) {
	start := index
	if callees := s.listCallees(index); slices.ContainsFunc(callees, s.hasRelevantResult) {
		t, _ = s.search.GetType(callees[0].Result)
		s.UsesWholeValue = s.UsesWholeValue || len(callees) > 1 || !t.DependsOn(s.oid)
		for end = index + 1; !s.tokens.get(end).Is(")") && end < len(s.tokens); {
			end = s.tokens.findArgumentEnd(end + 1)
		}
		if end++; s.tokens.getQualifier(index) != "" {
			start -= 2
		}
	} else if declared, isVariable := s.variables[s.tokens.get(index).Name]; isVariable {
		t, end = declared, index+1
	} else {
		return t, 0
	}
	for t.DependsOn(s.oid) {
		if s.tokens.get(start-1).Is("(") && s.tokens.get(end).Is(")") && s.tokens.get(end+1).Is(".") {
			start, end = start-1, end+1
		}
		if !s.tokens.get(end).Is(".") {
			break
		}
		field, exists := s.selectField(t, s.tokens.get(end+1).Name)
		if !exists {
			break
		}
		t, end = field, end+2
	}
	return t, end
}

// requireCopy takes the start of an expression that is converted to target. One of terminators must follow it.
func (s *typeUseScanner) requireCopy(start int, target types.Type, terminators ...string) {
	if s.tokens.getQualifier(start+2) != "" && s.tokens.get(start+3).Is("(") {
		start += 2
	}
	if t, end := s.parseValue(start); end > 0 && t.IsExactly(target) && slices.ContainsFunc(terminators, s.tokens.get(end).Is) {
		s.isRecognized[start] = true
	} else {
		s.UsesWholeValue = true
	}
}

func (s *typeUseScanner) scanValue(index int) {
	t, end := s.parseValue(index)
	if end == 0 || s.isRecognized[index] || !t.DependsOn(s.oid) {
		return
	} else if s.tokens.get(end).Is(":=") {
		s.requireCopy(end+1, t, ";")
	} else if !s.isFilledFromOwnRelation(index, t) {
		s.UsesWholeValue = true
	}
}

// isFilledFromOwnRelation reports whether the variable at index is in SELECT * INTO variable FROM relation WHERE, where t is
// the row type of that relation.
func (s *typeUseScanner) isFilledFromOwnRelation(index int, t types.Type) bool {
	get, relation := s.tokens.get, index+2
	if get(relation + 1).Is(".") {
		relation += 2
	}
	found := s.listTypes(typeName{qualifier: s.tokens.getQualifier(relation), name: get(relation).Name, mayBeRelation: true})
	return get(index-3).Is("select") && get(index-2).Is("*") && get(index-1).Is("into") && get(index+1).Is("from") &&
		get(relation+1).Is("where") && len(found) == 1 && found[0].IsExactly(t)
}
