package ddl

import (
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
)

// A trigger depends on its function, on the columns of UPDATE OF, and on what its condition names. That names each column
// as old.name or new.name.

// storeTriggerCondition checks the WHEN clause node, and gives trigger its stored form.
func (b *tableBuilder) storeTriggerCondition(trigger *schema.Trigger, node *pg_query.Node) {
	if len(parse.ListNodes[*pg_query.SubLink](node)) > 0 {
		fail(pgerrcode.FeatureNotSupported, "cannot use subquery in trigger WHEN condition")
	}
	rejectParameters(node)
	node = proto.CloneOf(node)
	for _, part := range parse.ListNodes[*pg_query.Node](node) { // (new).name becomes new.name.
		selection := part.GetAIndirection()
		row := selection.GetArg().GetColumnRef()
		if len(row.GetFields()) > 0 && getConditionColumn(row) == "" && selection.Indirection[0].GetString_() != nil {
			row.Fields = []*pg_query.Node{row.Fields[0], selection.Indirection[0]}
			if selection.Indirection = selection.Indirection[1:]; len(selection.Indirection) == 0 {
				part.Node = selection.Arg.Node
			}
		}
	}
	b.qualifyTypeNames(node)
	b.freezeLiterals(node, func(environment *plan.Environment) {
		scope := plan.NewScope(environment)
		scope.AddTriggerRows(b.table)
		pgerror.Must(scope.CompileCondition(node, "WHEN"))
	})
	for _, reference := range parse.ListNodes[*pg_query.ColumnRef](node) {
		b.checkConditionReference(trigger, reference)
	}
	qualifyWholeRows(node)
	b.bindRelationLiterals(node)
	trigger.Condition = formatExpression(node)
}

// qualifyWholeRows spells old as old.*, which no later column of that name captures. ROW would expand that form.
func qualifyWholeRows(condition *pg_query.Node) {
	isExpanded := map[*pg_query.Node]bool{}
	for _, node := range parse.ListNodes[*pg_query.Node](condition) {
		for _, argument := range node.GetRowExpr().GetArgs() {
			isExpanded[argument] = true
		}
		if reference := node.GetColumnRef(); len(reference.GetFields()) == 1 && !isExpanded[node] {
			reference.Fields = append(reference.Fields, pg_query.MakeAStarNode())
		}
	}
}

// getConditionColumn returns the column that reference names, or "" for a whole row.
func getConditionColumn(reference *pg_query.ColumnRef) string {
	if len(reference.Fields) < 2 {
		return ""
	}
	return reference.Fields[1].GetString_().GetSval()
}

func (b *tableBuilder) checkConditionReference(trigger *schema.Trigger, reference *pg_query.ColumnRef) {
	name, isNew := getConditionColumn(reference), formatArgument(reference.Fields[0]) == schema.NewRowName
	isGenerated := func(column schema.Column) bool { return column.Generated != "" && (name == "" || name == column.Name) }
	switch {
	case !trigger.IsRowLevel:
		fail(pgerrcode.InvalidObjectDefinition, "statement trigger's WHEN condition cannot reference column values")
	case !isNew && trigger.Events&schema.Insert != 0:
		fail(pgerrcode.InvalidObjectDefinition, "INSERT trigger's WHEN condition cannot reference OLD values")
	case isNew && trigger.Events&schema.Delete != 0:
		fail(pgerrcode.InvalidObjectDefinition, "DELETE trigger's WHEN condition cannot reference NEW values")
	case isNew && trigger.IsBefore && slices.ContainsFunc(b.table.Columns, isGenerated):
		fail(pgerrcode.InvalidObjectDefinition, "BEFORE trigger's WHEN condition cannot reference NEW generated columns")
	}
}

// isTriggerCondition tells the stored form of a condition from that of the other expressions of a table.
func isTriggerCondition(tree *pg_query.Node) bool {
	return slices.ContainsFunc(parse.ListNodes[*pg_query.ColumnRef](tree), func(r *pg_query.ColumnRef) bool { return len(r.Fields) > 1 })
}

func listConditionUses(condition *pg_query.Node, column string) []*pg_query.ColumnRef {
	return slices.DeleteFunc(parse.ListNodes[*pg_query.ColumnRef](condition), func(r *pg_query.ColumnRef) bool {
		return getConditionColumn(r) != column
	})
}

func usesColumnInTrigger(trigger *schema.Trigger, column *schema.Column) bool {
	return slices.Contains(trigger.Columns, column.ID) ||
		trigger.Condition != "" && len(listConditionUses(parseExpression(trigger.Condition), column.Name)) > 0
}

func renameColumnInTriggers(owner *schema.Table, oldName, newName string) {
	for _, trigger := range owner.Triggers {
		if trigger.Condition == "" {
			continue
		}
		condition := parseExpression(trigger.Condition)
		for _, reference := range listConditionUses(condition, oldName) {
			reference.Fields[1] = pg_query.MakeStrNode(newName)
		}
		trigger.Condition = formatExpression(condition)
	}
}

// removeDependentTriggers edits owner, which is a private copy.
func (d *dropper) removeDependentTriggers(owner *schema.Table, isDependent func(*schema.Trigger) bool) {
	owner.Triggers = slices.DeleteFunc(owner.Triggers, func(trigger *schema.Trigger) bool {
		if !isDependent(trigger) {
			return false
		}
		d.requireCascade("trigger " + trigger.Name + " on " + describeObject(owner))
		return true
	})
}

// dropDependentTriggers removes the dependent triggers of all tables.
func (d *dropper) dropDependentTriggers(isDependent func(*schema.Trigger) bool) {
	for _, owner := range d.editor.FilterTables(func(t *schema.Table) bool { return slices.ContainsFunc(t.Triggers, isDependent) }) {
		updateDescriptor(d.statement, owner, func(t *schema.Table) { d.removeDependentTriggers(t, isDependent) })
	}
}

// dropTriggersOfRelation removes the triggers that name the relation or index oid. That of a FROM clause needs no CASCADE.
func (d *dropper) dropTriggersOfRelation(oid schema.OID) {
	isReferencing := func(t *schema.Trigger) bool { return t.Constraint != nil && t.Constraint.ReferencedTable == oid }
	for _, owner := range d.editor.FilterTables(func(t *schema.Table) bool { return slices.ContainsFunc(t.Triggers, isReferencing) }) {
		updateDescriptor(d.statement, owner, func(t *schema.Table) { t.Triggers = slices.DeleteFunc(t.Triggers, isReferencing) })
	}
	d.dropDependentTriggers(func(t *schema.Trigger) bool { return slices.Contains(schema.ListDefaultSequences(t.Condition), oid) })
}

// checkDeferredTriggers rejects a change of a table whose rows a deferred trigger has yet to receive.
func (s *statement) checkDeferredTriggers() {
	for _, oid := range s.result.ChangedRelations {
		if !slices.ContainsFunc(s.Context.DeferredTriggers, func(firing exec.DeferredTrigger) bool { return firing.Table == oid }) {
			continue
		}
		original, edited := s.base.GetTable(oid), s.editor.GetTable(oid)
		isSameColumn := func(a, b schema.Column) bool { return a.ID == b.ID && a.Type.IsExactly(b.Type) }
		if edited == nil || s.Statement.GetAlterTableStmt() != nil || s.Statement.GetIndexStmt() != nil ||
			!edited.HasStorage(original.PrimaryIndex().StorageID) || !slices.EqualFunc(original.Columns, edited.Columns, isSameColumn) {
			fail(pgerrcode.ObjectInUse, `cannot %s "%s" because it has pending trigger events`, GetCommandName(s.result.Tag), original.Name)
		}
	}
}
