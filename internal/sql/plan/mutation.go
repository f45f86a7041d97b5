package plan

import (
	"cmp"
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kv"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// This file is the interface through which mutations and schema changes compile their parts.

// Mutation is the result of Environment.CompileMutation. Columns and Returning are parallel.
type Mutation struct {
	Operation exec.Mutation
	Columns   []exec.Column
	Returning []exec.Expr
}

// bindMutation adds a step to the statement. output is nil without RETURNING.
func (s *Scope) bindMutation(
	node *pg_query.Node, isTopLevel bool,
) (command string, mutation *Mutation, output *exec.CommonTable) {
	var with *pg_query.WithClause
	switch statement := node.Node.(type) {
	case *pg_query.Node_InsertStmt:
		command, with = "INSERT", statement.InsertStmt.WithClause
	case *pg_query.Node_UpdateStmt:
		command, with = "UPDATE", statement.UpdateStmt.WithClause
	case *pg_query.Node_DeleteStmt:
		command, with = "DELETE", statement.DeleteStmt.WithClause
	case *pg_query.Node_MergeStmt:
		if !isTopLevel {
			pgerror.Raise(pgerror.Unsupported("MERGE in a WITH query"))
		}
		checkMergeSyntax(statement.MergeStmt)
		command, with = "MERGE", statement.MergeStmt.WithClause
	}
	if command == "" || s.Environment.CompileMutation == nil {
		pgerror.Raise(pgerror.Unsupported("%s", strings.ToUpper(strings.TrimSuffix(getNodeName(node), "Stmt"))))
	}
	scope, _ := s.bindWith(with, node, isTopLevel)
	mutation = pgerror.Must(s.Environment.CompileMutation(scope.newChild(), node))
	if count := len(mutation.Returning); count > 0 {
		output = &exec.CommonTable{
			Name: "RETURNING", Slots: exec.NewSlotRange(s.allocateSlots(count), count), Local: s.allocateLocal(),
		}
	}
	s.statement.Writes = true
	s.statement.Mutations = append(s.statement.Mutations, exec.MutationStep{
		Operation: mutation.Operation, Returning: mutation.Returning, Output: output,
	})
	return command, mutation, output
}

// AddWriterTable adds oid to exec.Statement.WriterTables.
func (s *Scope) AddWriterTable(oid schema.OID) {
	s.statement.WriterTables = append(s.statement.WriterTables, oid)
}

// NewScope returns an empty scope for expressions outside any statement.
func NewScope(environment *Environment) *Scope {
	return &Scope{Environment: environment, compiler: &compiler{
		statement: &exec.Statement{}, isDayFirst: environment.IsDayFirst, virtualLocals: map[string]int{},
		statistics: cmp.Or(environment.Statistics, &Statistics{}), rowEstimates: map[estimateKey]float64{},
		isSlotUsed: map[int]bool{}, cachedConstants: map[exec.Expr]exec.Expr{}, environment: environment,
	}}
}

// NewState returns a state for all that has been compiled in s and its siblings.
func (s *Scope) NewState(c *exec.Context) *exec.State { return exec.NewState(c, s.statement.Layout) }

// NewSibling returns a scope of the same statement, without the columns of s.
func (s *Scope) NewSibling() *Scope { return s.withItems(nil) }

// AllocateSlots returns the first of count new slots.
func (s *Scope) AllocateSlots(count int) int { return s.allocateSlots(count) }

// AllocateLocal returns a new identifier for exec.GetLocal.
func (s *Scope) AllocateLocal() int { return s.allocateLocal() }

// GetMutationState returns a variable that all mutations of the statement share.
func (s *Scope) GetMutationState() *any { return &s.mutationState }

// GetCallEffects returns the effects of all that has been compiled so far.
func (s *Scope) GetCallEffects() builtin.Effects { return s.statement.CallEffects }

// GetExpressionEffects is GetCallEffects without the functions of triggers.
func (s *Scope) GetExpressionEffects() builtin.Effects { return s.expressionEffects }

// ResolveTable returns the stored relation name, and records that the statement needs privilege on it.
func (s *Scope) ResolveTable(name *pg_query.RangeVar, privilege string) (*schema.Table, error) {
	return catchError(func() *schema.Table {
		if s.findVirtualTable(name) != nil {
			s.raiseAt(name.Location, pgerrcode.InsufficientPrivilege, `permission denied: "%s" is a system catalog`,
				name.Relname)
		} else if s.isTransitionTable(name) {
			s.raiseAt(name.Location, pgerrcode.FeatureNotSupported, `relation "%s" cannot be the target of a modifying statement`, name.Relname)
		}
		resolver := s.Environment.NewResolver()
		if name == s.Environment.AuthorizedTarget {
			resolver.User = schema.RootRoleOID
		}
		relation, err := resolver.ResolveTable(name.Catalogname, name.Schemaname, name.Relname)
		s.checkAt(name.Location, err)
		s.RequirePrivilege(relation, privilege)
		return relation
	})
}

// RequirePrivilege records that the statement needs privilege on relation.
func (s *Scope) RequirePrivilege(relation *schema.Table, privilege string) {
	access := exec.Access{Table: relation, Privilege: privilege, View: s.view}
	if relation == s.partition {
		access.View = relation
	}
	if !slices.Contains(s.statement.Accesses, access) {
		s.statement.Accesses = append(s.statement.Accesses, access)
	}
}

// AddRow makes the columns of relation visible as alias. The caller fills their slots.
func (s *Scope) AddRow(relation *schema.Table, alias string) (firstSlot int) {
	firstSlot = s.allocateSlots(len(relation.Columns))
	s.AddRowAt(relation, alias, firstSlot)
	return firstSlot
}

// AddRowAt is AddRow for existing slots.
func (s *Scope) AddRowAt(relation *schema.Table, alias string, firstSlot int) {
	s.items = append(s.items, s.newTableItem(relation, alias, firstSlot))
}

// AddPartitionRowAt is AddRowAt for a row of partition that the statement sees as one of its ancestor named, whose
// columns may have another order. The two may be the same table.
func (s *Scope) AddPartitionRowAt(named, partition *schema.Table, alias string, firstSlot int) {
	item, ordinals := s.newTableItem(named, alias, firstSlot), named.MapColumns(partition)
	for _, visible := range item.columns {
		reference := visible.value.(*exec.ColumnRef)
		reference.Slot = firstSlot + ordinals[reference.Slot-firstSlot]
	}
	item.tableOID, s.items = partition.OID, append(s.items, item)
}

// AddSystemColumn gives the latest row of s a column that * omits. The caller fills its slot.
func (s *Scope) AddSystemColumn(name string, t types.Type) (slot int) {
	slot = s.allocateSlots(1)
	item := s.items[len(s.items)-1]
	item.systemColumns = append(item.systemColumns, column{name: name, value: newNamedRef(t, slot, name)})
	return slot
}

// CompileExpression compiles a scalar expression. An untyped literal or parameter stays Unknown.
func (s *Scope) CompileExpression(node *pg_query.Node) (exec.Expr, error) {
	return catchError(func() exec.Expr { return s.inClause("this clause", 0).bindExpression(node) })
}

// CompileCondition compiles a boolean expression. clause names it in errors.
func (s *Scope) CompileCondition(node *pg_query.Node, clause string) (exec.Expr, error) {
	return catchError(func() exec.Expr { return s.inClause(clause, 0).bindCondition(node, clause) })
}

// CompileAssignment compiles a value for a column of type t.
func (s *Scope) CompileAssignment(node *pg_query.Node, t types.Type, columnName string) (exec.Expr, error) {
	return catchError(func() exec.Expr {
		value := pgerror.Must(s.CoerceAssignment(pgerror.Must(s.CompileExpression(node)), t, columnName))
		if s.source == nil {
			return value
		}
		value = foldNulls(value)
		s.requireConstants(value)
		if shouldBatch(value) {
			return s.project(&s.source.query.outputProjections, value)
		}
		return value
	})
}

// CoerceAssignment converts value for a column of type t.
func (s *Scope) CoerceAssignment(value exec.Expr, t types.Type, columnName string) (exec.Expr, error) {
	return catchError(func() exec.Expr {
		converted := s.tryCoerce(value, t, builtin.Assignment)
		if converted == nil {
			err := pgerror.New(pgerrcode.DatatypeMismatch, `column "%s" is of type %s but expression is of type %s`,
				columnName, t.WithoutModifier(), value.Type().WithoutModifier())
			err.Hint = "You will need to rewrite or cast the expression."
			pgerror.Raise(err)
		}
		return converted
	})
}

// CompileTargets compiles a RETURNING list.
func (s *Scope) CompileTargets(targets []*pg_query.Node) ([]exec.Column, []exec.Expr, error) {
	columns, err := catchError(func() []column {
		return s.resolveUnknowns(s.inClause("RETURNING", 0).bindTargets(targets))
	})
	q := query{columns: columns}
	return s.describeColumns(&q), q.listOutputs(), err
}

// Query is a compiled SELECT. Outputs are evaluated on each row of Node.
type Query struct {
	Node    exec.Node
	Columns []exec.Column
	Outputs []exec.Expr
}

// CompileQuery compiles the source of an INSERT. Untyped literals and parameters stay Unknown.
func (s *Scope) CompileQuery(statement *pg_query.SelectStmt) (*Query, error) {
	return catchError(func() *Query {
		q := s.bindQuery(statement)
		return &Query{s.planQuery(q, nil), s.describeColumns(q), q.listOutputs()}
	})
}

// Source is the rows that an UPDATE or DELETE changes.
type Source struct {
	// FirstSlot is the slot of the target table's first column.
	FirstSlot int
	// Conjuncts are the terms of WHERE. A term that became a join is represented by a subquery
	// that must not be evaluated.
	Conjuncts []exec.Expr
	// Partition is set if the rows come from the target's partitions. Plan's operator then sets those slots instead.
	Partition *PartitionSlots

	compiler *compiler
	target   *tableSource
	query    *query
}

// BindSource binds the target, the FROM or USING list and the WHERE clause, and adds their columns to s.
func (s *Scope) BindSource(
	target *schema.Table, name *pg_query.RangeVar, from []*pg_query.Node, where *pg_query.Node,
) (*Source, error) {
	return catchError(func() *Source {
		bound, source := s.bindTable(target, name)
		source.lock, s.items = kv.LockWait, bound.items
		s.bindFrom(from, bound.graph)
		relationCount, conjunctCount := len(bound.graph.relations), len(bound.graph.conjuncts)
		s.bindWhere(where, bound.graph)
		s.requireConstants(exec.NewAnd(bound.graph.conjuncts...))
		conjuncts := slices.Clone(bound.graph.conjuncts[conjunctCount:])
		for _, joined := range bound.graph.relations[relationCount:] {
			conjuncts = append(conjuncts,
				&exec.Subquery{Operation: exec.NewOperation(types.Bool), Kind: exec.ExistsSubquery,
					Plan: exec.SingleRow, OuterSlots: joined.listDependencies()})
		}
		q := &query{from: bound.graph}
		if len(from) > 0 {
			q.distinctKeys = mapSlice(exec.ListKeySlots(source.layout, source.firstSlot), func(slot int) exec.Expr {
				return exec.NewColumnRef(target.Columns[slot-source.firstSlot].Type, slot)
			})
		}
		s.source = &Source{source.firstSlot, conjuncts, nil, s.compiler, source, q}
		if partitioned, ok := bound.graph.relations[0].source.(*partitionedSource); ok {
			if s.source.Partition = (&PartitionSlots{*source.storedRow, partitioned.oidSlot}); len(from) > 0 {
				q.distinctKeys = []exec.Expr{exec.NewColumnRef(types.Bytea, source.storedRow.Key)}
			}
		}
		return s.source
	})
}

// IsTargetRead reports whether any expression compiled so far, in FROM too, names a column of the target.
func (s *Source) IsTargetRead() bool {
	return slices.ContainsFunc(s.compiler.references, s.target.slots.Contains)
}

// HasProjections reports whether an assignment compiled so far reads a value that only Plan's operator computes.
func (s *Source) HasProjections() bool { return len(s.query.outputProjections) > 0 }

// Plan returns the operator that yields each target row once, locked and with all its columns.
// Call it after compiling every expression that reads the other relations.
func (s *Source) Plan() (exec.Node, error) {
	return catchError(func() exec.Node {
		node := s.query.plan(s.compiler, request{}).node
		projected := mapSlice(s.query.outputProjections, func(a exec.Assignment) int { return a.Slot })
		node.Prepare(s.listNeededSlots().Union(projected))
		return node
	})
}

// listNeededSlots returns the slots of the target row, and of each column that the statement names.
func (s *Source) listNeededSlots() exec.SlotSet {
	needed := s.target.slots
	if p := s.Partition; p != nil {
		needed = exec.SlotSet{}.Union([]int{p.Table, p.Key, p.Row})
	}
	return needed.Union(s.compiler.references)
}

// maxCandidateCost admits lookups of a list of keys in every region, and no scan of a table.
const maxCandidateCost = growthRowCount

// PlanCandidates returns an operator that joins without locking the target and without testing
// omitted, which are among Conjuncts. It sets the slots of the other relations and those in needed,
// and reads none of the target's slots in unread. If those are all, the target is not joined.
// node is nil if there is no such plan that is cheap and that Plan's operator may run after.
// Call it before Plan, whose operator needs a superset of the slots of the nodes that they share.
func (s *Source) PlanCandidates(
	omitted []exec.Expr, needed, unread exec.SlotSet,
) (node exec.Node, produced exec.SlotSet, err error) {
	graph := &joinGraph{
		relations: filterSlice(s.query.from.relations, func(r *relation) bool {
			return r.source != s.target || !r.slots.IsSubset(unread)
		}),
		conjuncts: filterSlice(s.query.from.conjuncts, func(conjunct exec.Expr) bool {
			return !slices.Contains(omitted, conjunct)
		}),
	}
	if s.HasProjections() || graph.getDependencies().hasSideEffects ||
		exec.CollectSlots(graph.conjuncts...).Overlaps(unread) ||
		slices.ContainsFunc(graph.relations, func(r *relation) bool { return r.listDependencies().Overlaps(unread) }) {
		return nil, nil, nil
	}
	s.target.lock = kv.NoLock
	defer func() { s.target.lock = kv.LockWait }()
	node, err = catchError(func() exec.Node {
		planned := (&query{from: graph}).plan(s.compiler, request{})
		if planned.cost > maxCandidateCost {
			return nil
		}
		produced = planned.node.Prepare(
			exec.CollectSlots(omitted...).Union(s.compiler.references).Subtract(s.target.slots).Union(needed))
		return planned.node
	})
	return node, produced, err
}
