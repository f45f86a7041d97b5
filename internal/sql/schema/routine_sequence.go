package schema

import (
	"iter"
	"slices"
	"strings"

	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/types"
)

// ListIndirectIntegerSequences returns, in increasing order, the sequences from which a routine draws for a column of type integer:
// one that the column's default calls, or a trigger that assigns the column. A quoted body resolves its names only at run time, so
// a name counts for all objects of the database that have it.
func (c *Catalog) ListIndirectIntegerSequences() (sequences []OID) {
	if !c.hasRoutineWithNextval() {
		return nil
	}
	searches := map[OID]*sequenceSearch{}
	for _, relation := range c.ListBaseTables() {
		database := c.GetNamespace(relation.Namespace).Database
		if searches[database] == nil {
			searches[database] = &sequenceSearch{Catalog: c, database: database, isVisited: map[OID]bool{}, names: map[string]bool{}}
		}
		searches[database].visitTable(relation)
	}
	for _, relation := range c.FilterTables(func(t *Table) bool { return t.Sequence != nil }) {
		s := searches[c.GetNamespace(relation.Namespace).Database]
		if s != nil && (s.isVisited[relation.OID] || s.names[relation.Name]) {
			sequences = append(sequences, relation.OID)
		}
	}
	return sequences
}

func (c *Catalog) hasRoutineWithNextval() bool {
	for _, routines := range c.routinesByName {
		if slices.ContainsFunc(routines, func(r *Routine) bool { return strings.Contains(strings.ToLower(r.Body), "nextval") }) {
			return true
		}
	}
	return false
}

// sequenceSearch collects the sequences of one database.
type sequenceSearch struct {
	*Catalog
	database OID
	// isVisited has routines, and the relations that their stored texts name.
	isVisited map[OID]bool
	// names has the unqualified names in the literal arguments of nextval.
	names map[string]bool
}

func (s *sequenceSearch) visitTable(relation *Table) {
	for _, column := range relation.Columns {
		if column.Type.Is(types.Int4) && callsRoutine(column.Default) {
			s.visitCalls(ListCalledRoutines(column.Default))
		}
	}
	for _, trigger := range relation.Triggers {
		function := s.GetRoutine(trigger.Function)
		if function == nil || !trigger.IsBefore || !trigger.IsRowLevel {
			continue
		}
		for name, calls := range function.getBodyCalls().byAssignedColumn {
			if ordinal := relation.FindColumn(name); ordinal >= 0 && relation.Columns[ordinal].Type.Is(types.Int4) {
				s.visitCalls(s.visitNames(calls))
			}
		}
	}
}

func (s *sequenceSearch) visitCalls(pending []OID) {
	for ; len(pending) > 0; pending = pending[1:] {
		routine := s.GetRoutine(pending[0])
		if routine == nil || s.isVisited[routine.OID] {
			continue
		}
		s.isVisited[routine.OID] = true
		if routine.BodyForm != StringBody {
			for _, oid := range ListDefaultSequences(routine.Body) {
				s.isVisited[oid] = s.isVisited[oid] || s.GetTable(oid) != nil
			}
			pending = append(pending, ListCalledRoutines(routine.Body)...)
		}
		pending = append(pending, s.visitNames(routine.getBodyCalls().all)...)
	}
}

// visitNames records the sequences of calls, and returns the routines that its other names may denote.
func (s *sequenceSearch) visitNames(calls calledNames) (callees []OID) {
	for _, name := range calls.sequences {
		s.names[name] = true
	}
	for _, name := range calls.routines {
		for _, routine := range s.routinesByName[name] {
			if s.GetNamespace(routine.Namespace).Database == s.database {
				callees = append(callees, routine.OID)
			}
		}
	}
	return callees
}

// calledNames has unqualified names: those that precede a parenthesis, and those in the literal arguments of nextval.
type calledNames struct{ routines, sequences []string }

func (n calledNames) appendCalls(tokens []parse.Token) calledNames {
	for i := 0; i+2 < len(tokens); i++ {
		if !tokens[i+1].Is("(") {
			continue
		}
		if literal := tokens[i+2].Text; tokens[i].Name == "nextval" && len(literal) > 2 && literal[0] == '\'' {
			parts, _ := types.SplitQualifiedName(strings.ReplaceAll(literal[1:len(literal)-1], "''", "'")) // A malformed name matches no sequence.
			n.sequences = append(n.sequences, parts[2])
		}
		n.routines = append(n.routines, tokens[i].Name)
	}
	return n
}

// bodyCalls depends only on body. It is immutable.
type bodyCalls struct {
	body             string
	all              calledNames
	byAssignedColumn map[string]calledNames
}

// getBodyCalls scans a body only once, because each schema change and each reservation of sequence values repeats the search.
func (r *Routine) getBodyCalls() *bodyCalls {
	if cached, isCached := r.calls.Load().(*bodyCalls); isCached && cached.body == r.Body {
		return cached
	}
	tokens := parse.ListTokens(r.Body)
	calls := &bodyCalls{r.Body, calledNames{}.appendCalls(tokens), map[string]calledNames{}}
	for name, statement := range listNewRowAssignments(tokens) {
		calls.byAssignedColumn[name] = calls.byAssignedColumn[name].appendCalls(statement)
	}
	r.calls.Store(calls)
	return calls
}

// listNewRowAssignments yields the column and the statement of each NEW.column := value and INTO NEW.column in a PL/pgSQL body.
func listNewRowAssignments(tokens []parse.Token) iter.Seq2[string, []parse.Token] {
	precedesStatement := func(t parse.Token) bool {
		return slices.ContainsFunc([]string{";", "begin", "then", "else", "loop"}, t.Is)
	}
	return func(yield func(string, []parse.Token) bool) {
		start := 0
		for i := 1; i+3 < len(tokens); i++ {
			if precedesStatement(tokens[i-1]) {
				start = i
			}
			isAssignment := i == start && (tokens[i+3].Is(":=") || tokens[i+3].Is("="))
			if !tokens[i].Is("new") || !tokens[i+1].Is(".") || !isAssignment && !tokens[i-1].Is("into") {
				continue
			}
			length := slices.IndexFunc(tokens[start:], func(t parse.Token) bool { return t.Is(";") })
			if length > 0 && !yield(tokens[i+2].Name, tokens[start:start+length]) {
				return
			}
		}
	}
}
