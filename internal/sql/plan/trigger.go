package plan

import (
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// TransitionTables lets the statements of a trigger function read the rows that have fired it.
type TransitionTables struct {
	Table schema.OID
	// OldName and NewName are empty unless the trigger defines them.
	OldName, NewName string
}

// isTransitionTable reports whether name, which is no WITH query, denotes one. Stored text sees none.
func (s *Scope) isTransitionTable(name *pg_query.RangeVar) bool {
	tables := s.Environment.Variables.Transition
	return name.Schemaname == "" && s.viewDepth == 0 && (name.Relname == tables.OldName || name.Relname == tables.NewName)
}

func (s *Scope) bindTransitionTable(name *pg_query.RangeVar) fromItem {
	tables, catalog := s.Environment.Variables.Transition, s.Environment.Catalog
	columns, slots := s.allocateColumns(getAlias(name), mapSlice(catalog.GetRowType(catalog.GetTable(tables.Table)).Record.Fields, newTemplate))
	node := &exec.TransitionScan{Name: name.Relname, IsNew: name.Relname == tables.NewName, Slots: slots}
	return s.newItem(newGraph(fixedSource{node, computedRowCount}, slots, dependencies{}), name.Relname, name.Alias, columns)
}

// AddTriggerRows makes the rows of a trigger's condition visible, and returns the first slot of each.
func (s *Scope) AddTriggerRows(relation *schema.Table) (oldSlot, newSlot int) {
	return s.AddRow(relation, schema.OldRowName), s.AddRow(relation, schema.NewRowName)
}

// LinkTrigger is that of RoutineLinker, and records the effects as those of the statement.
func (s *Scope) LinkTrigger(relation *schema.Table, trigger *schema.Trigger, rowType types.Type) exec.TriggerFunction {
	if s.Environment.Routines == nil {
		return func(*exec.Context, exec.TriggerCall) (types.Value, error) { return types.Null, ErrNoExecutor }
	}
	function, effects := s.Environment.Routines.LinkTrigger(s.Environment.Catalog, relation, trigger, rowType)
	s.statement.CallEffects |= effects
	s.statement.HasTriggers = true
	return function
}

// FindNullaryBuiltin returns the built-in function name that has no parameters, or nil.
func FindNullaryBuiltin(name []*pg_query.Node) *builtin.Function {
	for _, function := range builtin.ListOverloads(getBuiltinName(name)) {
		if len(function.Arguments) == 0 {
			return function
		}
	}
	return nil
}
