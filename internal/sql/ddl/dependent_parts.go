package ddl

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// dependency recognizes the parts of a relation or domain that depend on a dropped object.
type dependency struct {
	// typeOID is zero unless the object is a type.
	typeOID  types.OID
	isInTree func(expression *pg_query.Node) bool
}

func (d dependency) isInText(text string) bool {
	return text != "" && d.isInTree(parseExpression(text))
}

// dropTypeDependents removes the objects, and the parts of objects, that use the dropped type t.
func (d *dropper) dropTypeDependents(t types.Type) {
	namesType := func(tree *pg_query.Node) bool { return len(listTypeNames(tree, t.Definition)) > 0 }
	for _, user := range d.listTypeUsers(t) {
		d.dropDependentParts(user, dependency{t.Definition.OID, namesType})
	}
}

// dropDependentParts removes the parts of user that have the dependency, or all of user if that is a view.
func (d *dropper) dropDependentParts(user schema.Descriptor, dropped dependency) {
	switch user := d.editor.GetDescriptor(user.GetObject().OID).(type) {
	case *schema.UserType:
		d.dropDomainParts(user, dropped)
	case *schema.Table:
		if user.HasQuery() || user.PartitionKey != nil && slices.ContainsFunc(user.PartitionKey.Expressions, dropped.isInText) {
			d.dropDependentRelation(user)
		} else {
			d.dropRelationParts(user, dropped)
		}
	}
}

// removeDependentChecks returns checks, which belong to owner, without the dependent ones. A partition's bound stays: it
// keeps the OID of a dropped object as a number, and a dependent partition key drops the whole table.
func (d *dropper) removeDependentChecks(owner schema.Descriptor, checks []schema.Check, dropped dependency) []schema.Check {
	return slices.DeleteFunc(checks, func(check schema.Check) bool {
		isDependent := !check.IsPartitionBound && dropped.isInText(check.Expression)
		if isDependent {
			d.requireCascade("constraint " + check.Name + " on " + describeObject(owner))
		}
		return isDependent
	})
}

func (d *dropper) dropDomainParts(user *schema.UserType, dropped dependency) {
	if user.Domain.BaseType.IsDefinedBy(dropped.typeOID) || dropped.isInText(user.Domain.Default) {
		d.requireCascade(describeObject(user))
		dropTypes(d, []*schema.UserType{user})
		return
	}
	updateDescriptor(d.statement, user, func(u *schema.UserType) {
		u.Domain.Checks = d.removeDependentChecks(u, u.Domain.Checks, dropped)
	})
}

// dropRelationParts edits user, a table or a composite type.
func (d *dropper) dropRelationParts(user *schema.Table, dropped dependency) {
	if user.Change != nil {
		pgerror.Raise(errChangeInProgress)
	}
	b := d.editTable(user)
	for _, column := range user.Columns {
		switch {
		case b.table.GetColumn(column.ID) == nil:
		case column.Type.IsDefinedBy(dropped.typeOID) || dropped.isInText(column.Generated):
			d.requireCascade(describeColumn(user, column))
			b.dropColumn(column, true)
		case dropped.isInText(column.Default):
			d.requireCascade("default value for " + describeColumn(user, column))
			b.table.GetColumn(column.ID).Default = ""
		}
	}
	b.table.Checks = d.removeDependentChecks(user, b.table.Checks, dropped)
	d.removeDependentTriggers(b.table, func(t *schema.Trigger) bool { return dropped.isInText(t.Condition) })
	for _, index := range slices.Clone(b.table.Indexes) {
		if dropped.isInText(index.Predicate) || slices.ContainsFunc(index.Columns, func(part schema.IndexColumn) bool {
			return part.Type.IsDefinedBy(dropped.typeOID) || dropped.isInText(part.Expression)
		}) {
			d.requireCascade("index " + index.Name)
			b.removeIndex(index.OID, d)
		}
	}
	rejectIf(b.needsRewrite, `DROP TYPE ... CASCADE to the primary key of table "%s"`, user.Name)
	b.finish()
}

func describeColumn(relation *schema.Table, column schema.Column) string {
	if relation.Kind == schema.CompositeKind {
		return "column " + column.Name + " of composite type " + relation.Name
	}
	return "column " + column.Name + " of " + describeObject(relation)
}
