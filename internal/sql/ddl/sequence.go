package ddl

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

func (s *statement) createSequence(create *pg_query.CreateSeqStmt) {
	if created := s.startRelation(create.Sequence, schema.SequenceKind, create.IfNotExists); created != nil {
		s.putSequence(created, schema.Sequence{Type: types.Int8}, indexOptions(create.Options))
	}
}

func (s *statement) putSequence(created *schema.Table, initial schema.Sequence, options map[string]*pg_query.Node) {
	appendColumn(created, schema.Column{Name: "last_value", Type: types.Int8, NotNull: true})
	appendColumn(created, schema.Column{Name: "log_cnt", Type: types.Int8, NotNull: true})
	appendColumn(created, schema.Column{Name: "is_called", Type: types.Bool, NotNull: true})
	created.Sequence = &initial
	// An option without an argument selects the default.
	for _, name := range []string{"increment", "minvalue", "maxvalue", "start", "restart", "cache"} {
		if _, ok := options[name]; !ok {
			options[name] = nil
		}
	}
	s.setSequenceOptions(created, options)
	s.editor.Put(created)
}

func (s *statement) alterSequence(alter *pg_query.AlterSeqStmt) {
	relation := s.resolveAlteredRelation(alter.Sequence, pg_query.ObjectType_OBJECT_SEQUENCE, alter.MissingOk)
	if relation != nil {
		updateDescriptor(s, relation, func(t *schema.Table) { s.setSequenceOptions(t, indexOptions(alter.Options)) })
	}
}

func (s *statement) setSequenceOptions(relation *schema.Table, options map[string]*pg_query.Node) {
	q := relation.Sequence
	if owner, ok := options["owned_by"]; ok {
		s.setSequenceOwner(relation, listStrings(owner.GetList().Items))
	}
	if typeName, ok := options["as"]; ok {
		setSequenceType(q, pgerror.Must(plan.ResolveType(s.resolver, typeName.GetTypeName())))
	}
	set := func(name string, field *int64, ascendingDefault, descendingDefault int64) {
		switch argument, ok := options[name]; {
		case argument != nil:
			*field = pgerror.Must(types.ParseText(nil, types.Int8, formatArgument(argument))).Int()
		case ok && q.Increment >= 0:
			*field = ascendingDefault
		case ok:
			*field = descendingDefault
		}
	}
	_, typeMinimum, typeMaximum, _ := q.Type.EscrowRange()
	set("increment", &q.Increment, 1, 1)
	set("minvalue", &q.Minimum, 1, typeMinimum)
	set("maxvalue", &q.Maximum, typeMaximum, -1)
	set("start", &q.Start, q.Minimum, q.Maximum)
	set("restart", &q.Restart, q.Start, q.Start)
	set("cache", &q.Cache, 1, 1)
	if cycle := options["cycle"]; cycle != nil {
		q.Cycle = cycle.GetBoolean().Boolval
	}
	_, restarts := options["restart"]
	if restarts {
		q.StateID = choose(s, schema.NewRandomID)
	}
	checkSequence(q, restarts)
}

func checkSequence(q *schema.Sequence, restarts bool) {
	switch _, typeMinimum, typeMaximum, _ := q.Type.EscrowRange(); {
	case q.Increment == 0:
		fail(pgerrcode.InvalidParameterValue, "INCREMENT must not be zero")
	case q.Cache < 1:
		fail(pgerrcode.InvalidParameterValue, "CACHE (%d) must be greater than zero", q.Cache)
	case q.Minimum < typeMinimum || q.Maximum > typeMaximum:
		fail(pgerrcode.InvalidParameterValue,
			"MINVALUE (%d) or MAXVALUE (%d) is out of range for sequence data type %s", q.Minimum, q.Maximum, q.Type)
	case q.Minimum >= q.Maximum:
		fail(pgerrcode.InvalidParameterValue, "MINVALUE (%d) must be less than MAXVALUE (%d)", q.Minimum, q.Maximum)
	case q.Start < q.Minimum || q.Start > q.Maximum:
		fail(pgerrcode.InvalidParameterValue, "START value (%d) must be between MINVALUE (%d) and MAXVALUE (%d)",
			q.Start, q.Minimum, q.Maximum)
	case restarts && (q.Restart < q.Minimum || q.Restart > q.Maximum):
		fail(pgerrcode.InvalidParameterValue, "RESTART value (%d) must be between MINVALUE (%d) and MAXVALUE (%d)",
			q.Restart, q.Minimum, q.Maximum)
	}
}

// setSequenceType moves the bounds that are those of the old type to those of the new one.
func setSequenceType(q *schema.Sequence, newType types.Type) {
	if !newType.IsInteger() {
		fail(pgerrcode.InvalidParameterValue, "sequence type must be smallint, integer, or bigint")
	}
	_, oldMinimum, oldMaximum, _ := q.Type.EscrowRange()
	_, newMinimum, newMaximum, _ := newType.EscrowRange()
	q.Type = newType
	if q.Minimum == oldMinimum {
		q.Minimum = newMinimum
	}
	if q.Maximum == oldMaximum {
		q.Maximum = newMaximum
	}
}

// isIdentitySequence reports whether relation is the sequence of an identity column.
func (s *statement) isIdentitySequence(relation *schema.Table) bool {
	if relation.Sequence == nil {
		return false
	}
	owner := s.editor.GetTable(relation.Sequence.OwnerTable)
	return owner != nil && slices.ContainsFunc(owner.Columns, func(c schema.Column) bool {
		return c.Identity != 0 && slices.Contains(schema.ListDefaultSequences(c.Default), relation.OID)
	})
}

func (s *statement) setSequenceOwner(relation *schema.Table, names []string) {
	if s.isIdentitySequence(relation) {
		fail(pgerrcode.FeatureNotSupported, "cannot change ownership of identity sequence")
	}
	relation.Sequence.OwnerTable, relation.Sequence.OwnerColumn = 0, 0
	if slices.Equal(names, []string{"none"}) {
		return
	}
	owner := s.resolveRelation(newRangeVar(names[:len(names)-1]), schema.TableKind)
	if owner.Owner != relation.Owner || owner.Namespace != relation.Namespace {
		fail(pgerrcode.ObjectNotInPrerequisiteState,
			"sequence must have same owner and schema as table it is linked to")
	}
	relation.Sequence.OwnerTable = owner.OID
	relation.Sequence.OwnerColumn = resolveColumn(owner, names[len(names)-1]).ID
}

// addOwnedSequence creates the sequence of a serial or identity column.
func (b *tableBuilder) addOwnedSequence(column *schema.Column, optionList []*pg_query.Node) {
	b.requireCreate(b.table)
	options := indexOptions(optionList)
	rejectIf(options["owned_by"] != nil || options["as"] != nil, "OWNED BY or AS for an identity column")
	name := generateName(b.table.Name, []string{column.Name}, "seq", b.isRelationNameUsed)
	if explicit := options["sequence_name"]; explicit != nil {
		name = getLastString(explicit.GetList().Items)
		if b.isRelationNameUsed(name) {
			failDuplicateRelation(name)
		}
	}
	created := b.newRelation(b.table.Namespace, name, schema.SequenceKind, b.table.Owner)
	b.putSequence(created, schema.Sequence{Type: column.Type, OwnerTable: b.table.OID, OwnerColumn: column.ID}, options)
	column.Default, column.NotNull = "nextval("+schema.FormatSequenceReference(created.OID)+")", true
}

// findOwnedSequence returns the sequence that belongs to column and that its default uses, or nil.
func (b *tableBuilder) findOwnedSequence(column *schema.Column) *schema.Table {
	for _, oid := range schema.ListDefaultSequences(column.Default) {
		if relation := b.editor.GetTable(oid); relation != nil && relation.Sequence != nil &&
			relation.Sequence.OwnerTable == b.table.OID && relation.Sequence.OwnerColumn == column.ID {
			return relation
		}
	}
	return nil
}

func (b *tableBuilder) dropOwnedSequences(column kvrow.ColumnID, d *dropper) {
	for _, relation := range b.editor.ListOwnedSequences(b.table.OID) {
		if relation.Sequence.OwnerColumn == column {
			b.dropOwnedSequence(relation, d)
		}
	}
}

func (b *tableBuilder) dropOwnedSequence(relation *schema.Table, d *dropper) {
	b.dropOwnDependents(relation.OID, d)
	d.dropRelations(relation)
}

// dropOwnDependents removes the defaults and checks of the table being built that name the sequence or index oid.
func (b *tableBuilder) dropOwnDependents(oid schema.OID, d *dropper) {
	d.dropDependentDefaults(b.table, oid)
	d.dropDependentChecks(b.table, oid)
	// The catalog's version of this table is about to be replaced.
	updateDescriptor(b.statement, b.table, func(t *schema.Table) { t.Dependencies, t.Checks = nil, nil })
}

func (b *tableBuilder) addIdentity(column *schema.Column, definition *pg_query.Constraint) {
	if !column.NotNull || column.Default != "" {
		fail(pgerrcode.ObjectNotInPrerequisiteState,
			`column "%s" of relation "%s" must be declared NOT NULL and have no default before identity can be added`,
			column.Name, b.table.Name)
	}
	b.addValueSource(column, definition)
}

func (b *tableBuilder) requireIdentity(column *schema.Column) {
	if column.Identity == 0 {
		fail(pgerrcode.ObjectNotInPrerequisiteState, `column "%s" of relation "%s" is not an identity column`,
			column.Name, b.table.Name)
	}
}

func (b *tableBuilder) alterIdentity(column *schema.Column, optionList []*pg_query.Node) {
	b.requireIdentity(column)
	options := indexOptions(optionList)
	if generated := options["generated"]; generated != nil {
		column.Identity = schema.Identity(generated.GetInteger().Ival)
	}
	updateDescriptor(b.statement, b.findOwnedSequence(column), func(t *schema.Table) {
		b.setSequenceOptions(t, options)
	})
}

func (b *tableBuilder) dropIdentity(column *schema.Column) {
	b.requireIdentity(column)
	sequence := b.findOwnedSequence(column)
	column.Identity, column.Default = 0, ""
	b.dropOwnedSequence(sequence, &dropper{b.statement, "the identity of column " + column.Name, false})
}
