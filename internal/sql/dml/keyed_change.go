package dml

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// KeyedChanges are insertions, updates or deletions that each concern one row of a table. They fire only row-level triggers.
type KeyedChanges struct {
	// Command is INSERT, UPDATE or DELETE.
	Command          string
	Namespace, Table string
	// KeyColumns find the row of an update or a deletion, and Columns get new values.
	KeyColumns, Columns []string
	// AllowsDuplicates lets a change take any of the rows whose KeyColumns are identical to its key.
	AllowsDuplicates bool
	Rows             []KeyedRow
}

// KeyedRow has the texts of KeyColumns and of Columns, in which nil is NULL.
type KeyedRow struct {
	Key, Values [][]byte
}

// CompileKeyedChanges returns a statement that fails unless it finds another row for each update or deletion. Each execution
// reads changes.Rows again.
func CompileKeyedChanges(environment plan.Environment, changes *KeyedChanges) (*exec.Statement, error) {
	name := &pg_query.RangeVar{Schemaname: changes.Namespace, Relname: changes.Table}
	environment.CompileMutation = func(scope *plan.Scope, _ *pg_query.Node) (*plan.Mutation, error) {
		w, err := resolveTarget(scope, name, changes.Command)
		if err != nil {
			return nil, err
		} else if scope.IsDeniedByRowSecurity(w.table) {
			return nil, pgerror.Unsupported(`replication into relation "%s" with row-level security`, w.table.Name)
		}
		source := &changeSource{KeyedChanges: changes, target: w, valueSlot: scope.AllocateSlots(len(changes.Columns))}
		operation, err := source.compileOperation(scope)
		if err != nil {
			return nil, err
		}
		w.group.markObservableOrders(scope)
		return &plan.Mutation{Operation: operation}, nil
	}
	// The kind of the node only selects CompileMutation.
	return plan.Compile(&environment, &pg_query.Node{Node: &pg_query.Node_DeleteStmt{DeleteStmt: &pg_query.DeleteStmt{Relation: name}}}, nil)
}

// changeSource yields each of KeyedChanges: its values from valueSlot on, and the row that it changes as the modification expects it.
type changeSource struct {
	*KeyedChanges
	target    *writer
	ordinals  []int
	valueSlot int
	// search is nil for insertions.
	search *keySearch
}

func resolveColumnNames(target *schema.Table, names []string) (ordinals []int, err error) {
	for _, name := range names {
		ordinal := target.FindColumn(name)
		if ordinal < 0 || target.Columns[ordinal].Generated != "" {
			return nil, pgerror.New(pgerrcode.ObjectNotInPrerequisiteState, `the table is missing the replicated column "%s"`, name)
		}
		ordinals = append(ordinals, ordinal)
	}
	return ordinals, nil
}

func (c *changeSource) compileOperation(scope *plan.Scope) (_ exec.Mutation, err error) {
	w := c.target
	if c.ordinals, err = resolveColumnNames(w.table, c.Columns); err != nil {
		return nil, err
	} else if c.Command != "INSERT" {
		return c.compileModification(scope)
	}
	n, err := compileSlotInsertion(scope, w, c.ordinals, c.valueSlot)
	if err != nil {
		return nil, err
	}
	n.source, n.firstSlot, n.xmaxSlot = new(newRowSource(scope, c)), scope.AllocateSlots(len(w.table.Columns)), scope.AllocateSlots(2)
	if n.router != nil {
		return routedInsertion{n}, nil
	}
	return n, nil
}

func (c *changeSource) compileModification(scope *plan.Scope) (_ exec.Mutation, err error) {
	w := c.target
	m := &modification{writer: w, source: newRowSource(scope, c), firstSlot: scope.AllocateSlots(len(w.table.Columns)), runLocal: scope.AllocateLocal()}
	values, err := compileSlotValues(scope, w.table, c.ordinals, c.valueSlot)
	if err != nil {
		return nil, err
	}
	for i, value := range values {
		m.assignments = append(m.assignments, assignment{c.ordinals[i], value})
	}
	if c.Command == "UPDATE" && len(values) == 0 { // A modification without assignments would delete the row.
		m.assignments = []assignment{{0, exec.NewColumnRef(w.table.Columns[0].Type, m.firstSlot)}}
	}
	if err := checkStatementIdentity(scope, w.table, m.getEvent()); err != nil {
		return nil, err
	} else if m.triggers, err = w.compileTriggers(scope, m.getEvent(), c.ordinals); err != nil {
		return nil, err
	}
	c.search = &keySearch{modification: m, allowsDuplicates: c.AllowsDuplicates}
	if c.search.ordinals, err = resolveColumnNames(w.table, c.KeyColumns); err != nil || w.table.PartitionKey == nil {
		return m, err
	}
	slot := scope.AllocateSlots(3)
	routed, err := m.compileRouting(scope, plan.PartitionSlots{StoredRowSlots: exec.StoredRowSlots{Key: slot, Row: slot + 1}, Table: slot + 2}, c.ordinals)
	if err != nil {
		return nil, err
	}
	return routed, c.search.compileRouting(scope, routed)
}

func (c *changeSource) Prepare(needed exec.SlotSet) exec.SlotSet { return needed }
func (c *changeSource) Describe() exec.Description               { return exec.Description{Title: "Change List"} }

func (c *changeSource) NewIterator(s *exec.State) exec.Iterator {
	return &changeIterator{changeSource: c, state: s}
}

type changeIterator struct {
	*changeSource
	state *exec.State
	// found is parallel to Rows.
	found []foundRow
	next  int
}

// parseValues stores the values of texts, those of the columns at ordinals, in values.
func (i *changeIterator) parseValues(values []types.Value, ordinals []int, texts [][]byte) (err error) {
	for position, text := range texts {
		if values[position] = types.Null; text == nil {
			continue
		} else if values[position], err = types.ParseText(&i.state.Env, i.target.table.Columns[ordinals[position]].Type, string(text)); err != nil {
			return err
		}
	}
	return nil
}

func (i *changeIterator) Open() (err error) {
	if i.next = 0; i.search == nil {
		return i.maybeLockKeysEarly()
	}
	keys := make([][]types.Value, len(i.Rows))
	for index, row := range i.Rows {
		keys[index] = make([]types.Value, len(row.Key))
		if err := i.parseValues(keys[index], i.search.ordinals, row.Key); err != nil {
			return err
		}
	}
	if i.found, err = i.search.lockRows(i.state, keys); err != nil {
		return err
	} else if slices.ContainsFunc(i.found, func(found foundRow) bool { return found.key == nil }) {
		return pgerror.New(pgerrcode.NoDataFound, "the row does not exist")
	}
	return nil
}

// maybeLockKeysEarly precedes insertions.
func (i *changeIterator) maybeLockKeysEarly() error {
	w := i.target
	isActive := func(t *schema.Trigger) bool { return t.IsActive(i.state.IsReplica) }
	if len(i.Rows) < 2 || w.table.PartitionKey != nil || !slices.ContainsFunc(w.group.beforeTriggers, isActive) {
		return nil
	}
	values := make([]types.Value, len(i.ordinals))
	return w.getBatch(i.state).lockKeysEarly(i.ordinals, len(i.Rows), func(index int, row []types.Value) error {
		err := i.parseValues(values, i.ordinals, i.Rows[index].Values)
		for position, ordinal := range i.ordinals {
			row[ordinal] = values[position]
		}
		return err
	})
}

func (i *changeIterator) Next() (bool, error) {
	index := i.next
	if index == len(i.Rows) {
		return false, nil
	}
	i.next++
	err := i.parseValues(i.state.Slots[i.valueSlot:], i.ordinals, i.Rows[index].Values)
	if err == nil && i.search != nil {
		err = i.search.storeRow(i.state, i.found[index])
	}
	return err == nil, err
}
