// Package plpgsql parses the bodies of routines, in PL/pgSQL or SQL, into a Program that package routine runs.
//
// Parsing needs no catalog. It resolves labels and variables, and passes each embedded expression or statement to
// package parse. A name in one of those may also be a column, which only the planner can tell, so a Query lists the
// names that could be variables as its parameters.
package plpgsql

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/sql/parse"
)

// Signature is what the parser needs to know of a routine.
type Signature struct {
	Name string
	// ParameterNames has an element, which may be empty, for each of $1, $2 and so on.
	ParameterNames                      []string
	IsProcedure, IsTrigger              bool
	HasOutputs, ReturnsSet, ReturnsVoid bool
}

// Program is a parsed body. It is immutable.
type Program struct {
	// Variables has the predefined ones, then the parameters, and then those that the body declares.
	Variables []*Variable
	Queries   []*Query
	Body      Statement
	// VariableConflict is the argument of #variable_conflict, or "".
	VariableConflict string
	// Height is the greatest depth of nested statements.
	Height int
	// MayEndTransaction is set if the body has COMMIT, ROLLBACK, CALL or DO.
	MayEndTransaction bool
}

// The indexes of the variables of every program. Only the type of $0, which is that of the result, is of use.
const (
	FoundVariable = iota
	ResultVariable
	FirstParameter
)

// TriggerVariableNames replace the parameters in a trigger function.
var TriggerVariableNames = []string{
	"new", "old", "tg_op", "tg_name", "tg_when", "tg_level", "tg_relid", "tg_relname", "tg_table_name", "tg_table_schema",
	"tg_nargs", "tg_argv",
}

// Variable is a parameter or a declared variable.
type Variable struct {
	Index, Line int
	Name        string
	// Type is zero unless a DECLARE section defines the variable.
	Type                  TypeReference
	IsConstant, IsNotNull bool
	Default               *Query
	// Cursor is set for a bound cursor.
	Cursor *BoundCursor
}

// TypeReference names the type of a variable. One of its fields is set.
type TypeReference struct {
	Name *pg_query.TypeName
	// Relation precedes %ROWTYPE, and Column or Variable precedes %TYPE.
	Relation, Column []string
	Variable         *Variable
}

// BoundCursor is the rest of the declaration name CURSOR (parameters) FOR query.
type BoundCursor struct {
	Parameters    []*Variable
	Query         *Query
	IsForwardOnly bool
}

// Reference is a variable, or a field of one.
type Reference struct {
	*Variable
	Field string
}

// Query is an SQL statement. An expression is a SELECT of it.
type Query struct {
	parse.Statement
	// Index is the position in Program.Queries.
	Index        int
	IsExpression bool
	// References has the source of each parameter. The numbers of the ParamRef nodes are positions in it.
	References []Reference
	// Names maps each name that may be a variable to its position in References.
	Names map[*pg_query.ColumnRef]int
}

// RowSource is a static statement, or EXECUTE Text USING Arguments if Query is nil.
type RowSource struct {
	Query, Text *Query
	Arguments   []*Query
}

// Statement is one statement with its position.
type Statement struct {
	Line int
	// Kind names the statement in the context of an error.
	Kind   string
	Action Action
}

// Action is a pointer to one of the types below.
type Action any

// Label identifies a block or a loop, named or not, as the target of EXIT and CONTINUE.
type Label struct {
	Name   string
	isLoop bool
}

// Block is DECLARE ... BEGIN ... EXCEPTION ... END.
type Block struct {
	Label     *Label
	Variables []*Variable
	Body      []Statement
	Handlers  []Handler
	// State and Message are SQLSTATE and SQLERRM, if there are Handlers.
	State, Message *Variable
}

// Handler is WHEN ... THEN in an EXCEPTION section.
type Handler struct {
	// Codes holds SQLSTATEs, and "" for OTHERS.
	Codes []string
	Body  []Statement
}

// Assignment is Target := Value. To assign a part of Target, Value is an UPDATE without a table whose first
// parameter is Target.
type Assignment struct {
	Target Reference
	Value  *Query
}

// Conditional is IF or CASE.
type Conditional struct {
	// Subject, unless nil, is stored in SubjectVariable, which the conditions read.
	Subject         *Query
	SubjectVariable *Variable
	Branches        []Branch
	// NeedsMatch is set for CASE.
	NeedsMatch bool
}

// Branch is one alternative of a Conditional. The Condition of ELSE is nil.
type Branch struct {
	Condition *Query
	Body      []Statement
}

// Loop is what all loops have.
type Loop struct {
	Label *Label
	Body  []Statement
}

// While is a WHILE loop, or a plain LOOP if Condition is nil.
type While struct {
	Loop
	Condition *Query
}

// ForRange is FOR Variable IN From .. To BY Step. Step may be nil.
type ForRange struct {
	Loop
	Variable       *Variable
	From, To, Step *Query
	IsReverse      bool
}

// ForRows is FOR Targets IN Source.
type ForRows struct {
	Loop
	Targets []Reference
	Source  RowSource
}

// ForCursor is FOR Variable IN a bound cursor.
type ForCursor struct {
	Loop
	Variable *Variable
	Open     *Open
}

// ForEach is FOREACH Targets SLICE SliceDepth IN ARRAY Array.
type ForEach struct {
	Loop
	Targets    []Reference
	SliceDepth int
	Array      *Query
}

// Jump is EXIT or CONTINUE. Condition may be nil.
type Jump struct {
	Target     *Label
	IsContinue bool
	Condition  *Query
}

// Return is RETURN, or RETURN NEXT. Value may be nil.
type Return struct {
	Value  *Query
	IsNext bool
}

// ReturnQuery is RETURN QUERY.
type ReturnQuery struct{ Source RowSource }

// FinalQuery is the last statement of a routine in SQL that has a result.
type FinalQuery struct{ Query *Query }

// Raise is RAISE. Without Code, Format and Options it raises the error that is being handled.
type Raise struct {
	// Level is in upper case.
	Level string
	// Code is the SQLSTATE of ConditionName.
	Code, ConditionName string
	// Format has the text around the Arguments.
	Format    []string
	Arguments []*Query
	Options   []RaiseOption
}

// RaiseOption is one item of USING. Name is in lower case.
type RaiseOption struct {
	Name  string
	Value *Query
}

// Assert is ASSERT. Message may be nil.
type Assert struct{ Condition, Message *Query }

// Command is an SQL statement, PERFORM or EXECUTE.
type Command struct {
	Source RowSource
	// Targets follow INTO.
	Targets                []Reference
	IsStrict, DiscardsRows bool
}

// GetDiagnostics is GET DIAGNOSTICS. Targets and Items, which are in lower case, are parallel.
type GetDiagnostics struct {
	IsStacked bool
	Targets   []Reference
	Items     []string
}

// Open is OPEN. Arguments are parallel to the parameters of a bound cursor.
type Open struct {
	Cursor        *Variable
	Source        RowSource
	Arguments     []*Query
	IsForwardOnly bool
}

// Fetch is FETCH, or MOVE if it has no Targets.
type Fetch struct {
	Cursor    *Variable
	Direction pg_query.FetchDirection
	// CountValue, unless nil, replaces Count.
	Count      int64
	CountValue *Query
	Targets    []Reference
}

// Close is CLOSE.
type Close struct{ Cursor *Variable }

// EndTransaction is COMMIT or ROLLBACK.
type EndTransaction struct{ Commits, Chains bool }
