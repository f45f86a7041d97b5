package ddl

import (
	"cmp"
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// dispatchTriggerStatement is dispatchStatement for the statements on triggers.
func dispatchTriggerStatement(s *statement, node *pg_query.Node) (tag string, edit func()) {
	const kind = pg_query.ObjectType_OBJECT_TRIGGER
	switch drop, rename, comment := node.GetDropStmt(), node.GetRenameStmt(), node.GetCommentStmt(); {
	case node.GetCreateTrigStmt() != nil:
		return "CREATE TRIGGER", func() { s.createTrigger(node.GetCreateTrigStmt()) }
	case drop.GetRemoveType() == kind:
		return "DROP TRIGGER", func() { s.dropTrigger(drop) }
	case rename.GetRenameType() == kind:
		return "ALTER TRIGGER", func() {
			s.updateTrigger(rename.Relation, rename.Subname, func(owner *schema.Table, trigger *schema.Trigger) {
				if rename.Newname != trigger.Name {
					requireUnusedTriggerName(owner, rename.Newname)
				}
				trigger.Name = rename.Newname
			})
		}
	case comment.GetObjtype() == kind:
		return "COMMENT", func() {
			relation, name := splitTriggerName(comment.Object)
			s.updateTrigger(relation, name, func(_ *schema.Table, trigger *schema.Trigger) { trigger.Comment = comment.Comment })
		}
	}
	return "", nil
}

func splitTriggerName(object *pg_query.Node) (relation *pg_query.RangeVar, name string) {
	names := listStrings(object.GetList().Items)
	return newRangeVar(names[:len(names)-1]), names[len(names)-1]
}

func resolveTrigger(owner *schema.Table, name string) *schema.Trigger {
	trigger := owner.FindTrigger(name)
	if trigger == nil {
		fail(pgerrcode.UndefinedObject, `trigger "%s" for table "%s" does not exist`, name, owner.Name)
	}
	return trigger
}

func requireUnusedTriggerName(owner *schema.Table, name string) {
	if owner.FindTrigger(name) != nil {
		fail(pgerrcode.DuplicateObject, `trigger "%s" for relation "%s" already exists`, name, owner.Name)
	}
}

func sortTriggers(owner *schema.Table) {
	slices.SortFunc(owner.Triggers, func(a, b *schema.Trigger) int { return cmp.Compare(a.Name, b.Name) })
}

func removeTrigger(owner *schema.Table, name string) {
	owner.Triggers = slices.DeleteFunc(owner.Triggers, func(t *schema.Trigger) bool { return t.Name == name })
}

func (s *statement) updateTrigger(relation *pg_query.RangeVar, name string, modify func(*schema.Table, *schema.Trigger)) {
	updateDescriptor(s, s.resolveOwnedRelation(relation, anyKind), func(owner *schema.Table) {
		modify(owner, resolveTrigger(owner, name))
		sortTriggers(owner)
	})
}

func (s *statement) dropTrigger(drop *pg_query.DropStmt) {
	relation, name := splitTriggerName(drop.Objects[0])
	s.skipOn(drop.MissingOk, undefinedCodes, func() {
		if owner := s.resolveRelation(relation, anyKind); drop.MissingOk && owner.FindTrigger(name) == nil {
			fail(pgerrcode.UndefinedObject, `trigger "%s" for relation "%s" does not exist`, name, owner.Name)
		}
		s.updateTrigger(relation, name, func(owner *schema.Table, _ *schema.Trigger) { removeTrigger(owner, name) })
	})
}

func (s *statement) createTrigger(create *pg_query.CreateTrigStmt) {
	original := s.resolveRelation(create.Relation, anyKind)
	rejectIf(original.Kind == schema.ViewKind, "a trigger on a view")
	if original.GetSQLKind() != schema.TableKind {
		fail(pgerrcode.WrongObjectType, `relation "%s" cannot have triggers`, original.Name)
	} else if create.Timing&schema.InsteadBit != 0 {
		pgerror.Raise(&pgerror.Error{
			Code: pgerrcode.WrongObjectType, Message: `"` + original.Name + `" is a table`, Detail: "Tables cannot have INSTEAD OF triggers.",
		})
	}
	s.requirePrivilege(original, schema.CreateTrigger)
	b := s.editTable(original)
	trigger := &schema.Trigger{
		Name: create.Trigname, Events: schema.ParseTriggerEvents(create.Events), IsBefore: create.Timing&schema.BeforeBit != 0,
		IsRowLevel: create.Row, Mode: schema.FiresAtOrigin, Arguments: listStrings(create.Args),
	}
	rejectIf(trigger.IsRowLevel && trigger.Events&schema.Truncate != 0, "TRUNCATE FOR EACH ROW")
	rejectIf(len(create.TransitionRels) > 0 && original.PartitionKey != nil, "a transition table of a partitioned table")
	setTransitionTables(trigger, create)
	if create.WhenClause != nil {
		b.storeTriggerCondition(trigger, create.WhenClause)
	}
	s.resolveTriggerFunction(trigger, create.Funcname)
	if replaced := b.table.FindTrigger(trigger.Name); replaced == nil || !create.Replace {
		requireUnusedTriggerName(b.table, trigger.Name)
		trigger.OID = s.allocateOID()
	} else if replaced.Inherited != 0 {
		fail(pgerrcode.DuplicateObject, `trigger "%s" for relation "%s" is an internal or a child trigger`, trigger.Name, original.Name)
	} else if replaced.Constraint != nil {
		fail(pgerrcode.DuplicateObject, `trigger "%s" for relation "%s" is a constraint trigger`, trigger.Name, original.Name)
	} else {
		trigger.OID, trigger.Comment = replaced.OID, replaced.Comment
		removeTrigger(b.table, trigger.Name)
	}
	for _, name := range listStrings(create.Columns) {
		id := resolveColumn(b.table, name).ID
		if slices.Contains(trigger.Columns, id) {
			fail(pgerrcode.DuplicateColumn, `column "%s" specified more than once`, name)
		}
		trigger.Columns = append(trigger.Columns, id)
	}
	if create.Isconstraint {
		trigger.Constraint = b.newTriggerConstraint(create)
	}
	b.table.Triggers = append(b.table.Triggers, trigger)
	sortTriggers(b.table)
	s.editor.Put(b.table)
}

func (b *tableBuilder) newTriggerConstraint(create *pg_query.CreateTrigStmt) *schema.TriggerConstraint {
	b.requireUnusedConstraintName(create.Trigname)
	constraint := &schema.TriggerConstraint{
		Constraint: schema.Constraint{OID: b.allocateOID(), Name: create.Trigname},
		Deferrable: create.Deferrable, InitiallyDeferred: create.Initdeferred,
	}
	if create.Constrrel != nil {
		referenced := b.resolveRelation(create.Constrrel, anyKind)
		b.requirePrivilege(referenced, schema.CreateTrigger)
		constraint.ReferencedTable = referenced.OID
	}
	return constraint
}

func setTransitionTables(trigger *schema.Trigger, create *pg_query.CreateTrigStmt) {
	for _, node := range create.TransitionRels {
		transition := node.GetTriggerTransition()
		name, age, excluded := &trigger.OldTable, "OLD", schema.Insert
		if transition.IsNew {
			name, age, excluded = &trigger.NewTable, "NEW", schema.Delete
		}
		rejectIf(!transition.IsTable, "ROW variable naming in the REFERENCING clause")
		if trigger.IsBefore {
			fail(pgerrcode.InvalidObjectDefinition, "transition table name can only be specified for an AFTER trigger")
		}
		rejectIf(trigger.Events&schema.Truncate != 0, "a TRUNCATE trigger with transition tables")
		rejectIf(trigger.Events&(trigger.Events-1) != 0, "a trigger with transition tables and more than one event")
		rejectIf(len(create.Columns) > 0, "a trigger with transition tables and a column list")
		if trigger.Events == excluded {
			fail(pgerrcode.InvalidObjectDefinition, "%s TABLE cannot be specified for a trigger on %s", age, excluded.FormatTriggerEvents())
		} else if *name != "" {
			fail(pgerrcode.InvalidObjectDefinition, "%s TABLE cannot be specified multiple times", age)
		}
		if *name = transition.Name; trigger.OldTable == trigger.NewTable {
			fail(pgerrcode.InvalidObjectDefinition, "OLD TABLE name and NEW TABLE name cannot be the same")
		}
	}
}

func (s *statement) resolveTriggerFunction(trigger *schema.Trigger, name []*pg_query.Node) {
	routine, err := plan.ResolveRoutine(s.resolver, &pg_query.ObjectWithArgs{Objname: name}, "function")
	var result schema.OID
	if function := plan.FindNullaryBuiltin(name); function != nil && (err != nil || !builtin.IsExtensionFunction(function.Name)) {
		trigger.BuiltinFunction, result = function.Name, function.Result.OID
	} else {
		pgerror.Raise(err)
		rejectIf(routine.Namespace == schema.TemporaryNamespaceOID, "a temporary function in a stored definition")
		s.requirePrivilege(routine, schema.Execute)
		trigger.Function, result = routine.OID, routine.Result
	}
	if result != types.TriggerOID {
		fail(pgerrcode.InvalidObjectDefinition, "function %s must return type trigger", getLastString(name))
	}
}

// triggerModes has the result of each command of ALTER TABLE that enables or disables triggers.
var triggerModes = map[pg_query.AlterTableType]schema.TriggerMode{
	pg_query.AlterTableType_AT_EnableTrig: schema.FiresAtOrigin, pg_query.AlterTableType_AT_DisableTrig: schema.FiresNever,
	pg_query.AlterTableType_AT_EnableTrigAll: schema.FiresAtOrigin, pg_query.AlterTableType_AT_DisableTrigAll: schema.FiresNever,
	pg_query.AlterTableType_AT_EnableTrigUser: schema.FiresAtOrigin, pg_query.AlterTableType_AT_DisableTrigUser: schema.FiresNever,
	pg_query.AlterTableType_AT_EnableAlwaysTrig: schema.FiresAlways, pg_query.AlterTableType_AT_EnableReplicaTrig: schema.FiresOnReplica,
}

func (b *tableBuilder) setTriggerModes(command *pg_query.AlterTableCmd) {
	triggers := b.table.Triggers
	if command.Name != "" {
		triggers = []*schema.Trigger{resolveTrigger(b.table, command.Name)}
	}
	for _, trigger := range triggers {
		trigger.Mode = triggerModes[command.Subtype]
	}
	if command.Subtype == pg_query.AlterTableType_AT_DisableTrigAll {
		b.reportEnforcedKeys()
	}
}

// reportEnforcedKeys follows DISABLE TRIGGER ALL, which in PostgreSQL also suspends foreign keys. Here the checks of
// unique keys rely on those. An action would change rows that the user expects to stay.
func (b *tableBuilder) reportEnforcedKeys() {
	references := b.listReferences()
	for _, reference := range references {
		if key := reference.ForeignKey; key.OnDelete.ChangesChildren() || key.OnUpdate.ChangesChildren() {
			err := pgerror.Unsupported(`disabling the referential action of constraint "%s"`, key.Name)
			err.Hint = "Use DISABLE TRIGGER USER, or drop the constraint."
			pgerror.Raise(err)
		}
	}
	if len(references)+len(b.table.ForeignKeys) > 0 {
		b.addNotice(pgerrcode.Warning, `the foreign keys of table "%s" stay enforced`, b.table.Name)
	}
}
