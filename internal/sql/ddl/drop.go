package ddl

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/schema"
)

// dropper removes the objects that depend on subject, or refuses to without CASCADE.
type dropper struct {
	*statement
	subject  string
	cascades bool
}

func describeObject(descriptor schema.Descriptor) string {
	return schema.GetNoun(descriptor) + " " + descriptor.GetObject().Name
}

func (d *dropper) requireCascade(dependent string) {
	if !d.cascades {
		pgerror.Raise(&pgerror.Error{Code: pgerrcode.DependentObjectsStillExist,
			Message: "cannot drop " + d.subject + " because other objects depend on it",
			Detail:  dependent + " depends on " + d.subject,
			Hint:    "Use DROP ... CASCADE to drop the dependent objects too."})
	}
	d.addNotice(pgerrcode.SuccessfulCompletion, "drop cascades to %s", dependent)
}

func (s *statement) dropObjects(drop *pg_query.DropStmt) {
	if drop.Concurrent {
		s.requireImplicit("DROP INDEX CONCURRENTLY")
	}
	d := &dropper{statement: s, cascades: isCascade(drop.Behavior)}
	var relations []*schema.Table
	var droppedTypes []schema.Descriptor
	for _, object := range drop.Objects {
		s.skipOn(drop.MissingOk, undefinedCodes, func() {
			switch kind, isRelation := relationKinds[drop.RemoveType]; {
			case isRelation:
				relations = append(relations,
					s.resolveDroppedRelation(newRangeVar(listStrings(object.GetList().Items)), kind))
			case isTypeKind(drop.RemoveType):
				droppedTypes = append(droppedTypes, s.resolveDroppedType(object.GetTypeName().Names, drop.RemoveType))
			case drop.RemoveType == pg_query.ObjectType_OBJECT_INDEX:
				name := newRangeVar(listStrings(object.GetList().Items))
				owner := s.resolveIndex(name)
				s.requireDropPrivilege(owner, owner.Namespace)
				s.dropIndex(owner, name.Relname, d.cascades)
			case drop.RemoveType == pg_query.ObjectType_OBJECT_EXTENSION:
				s.dropExtension(formatArgument(object))
			default:
				d.dropNamespace(requireOwner(s, s.resolveContainer(drop.RemoveType, formatArgument(object))))
			}
		})
	}
	d.dropRelations(relations...)
	dropTypes(d, droppedTypes)
}

// requireDropPrivilege checks that the user owns descriptor or its namespace.
func (s *statement) requireDropPrivilege(descriptor schema.Descriptor, namespace schema.OID) {
	if s.editor.CheckOwner(s.user, s.editor.GetNamespace(namespace)) != nil {
		requireOwner(s, descriptor)
	}
}

func (s *statement) resolveDroppedRelation(name *pg_query.RangeVar, kind schema.Kind) (relation *schema.Table) {
	err := pgerror.Catch(func() { relation = s.resolveRelation(name, kind) })
	if pgerror.GetCode(err) == pgerrcode.UndefinedTable {
		fail(pgerrcode.UndefinedTable, `%s "%s" does not exist`, kind, name.Relname)
	}
	pgerror.Raise(err)
	s.requireDropPrivilege(relation, relation.Namespace)
	if s.isIdentitySequence(relation) {
		fail(pgerrcode.DependentObjectsStillExist, "cannot drop sequence %s because an identity column requires it",
			relation.Name)
	}
	return relation
}

// dropRelations removes relations together, so dependencies among them need no CASCADE.
func (d *dropper) dropRelations(relations ...*schema.Table) {
	for _, relation := range relations {
		relations = append(slices.Clip(relations), d.editor.ListDescendants(relation)...)
	}
	for _, relation := range relations {
		relations = append(slices.Clip(relations), d.editor.ListOwnedSequences(relation.OID)...)
	}
	for _, relation := range relations {
		d.editor.Remove(relation.OID)
	}
	for _, relation := range relations {
		inner := &dropper{d.statement, describeObject(relation), d.cascades}
		for _, reference := range d.editor.ListReferences(relation.OID) {
			inner.dropDependentForeignKey(reference)
		}
		for _, view := range d.listDependentViews(relation.OID) {
			inner.dropDependentRelation(view)
		}
		inner.dropDependentExpressions(relation.OID)
		if relation.Kind != schema.SequenceKind {
			inner.dropTypeDependents(d.editor.GetRowType(relation))
		}
		for _, index := range relation.Indexes {
			if !index.Hidden {
				inner.dropIndexDependents(index.OID)
			}
		}
	}
}

// dropDependentExpressions removes the defaults, checks and triggers that name the relation or index oid.
func (d *dropper) dropDependentExpressions(oid schema.OID) {
	d.dropTriggersOfRelation(oid)
	hasDependentDefault := func(t *schema.Table) bool { return !t.HasQuery() && slices.Contains(t.Dependencies, oid) }
	for _, user := range d.editor.FilterTables(hasDependentDefault) {
		updateDescriptor(d.statement, user, func(t *schema.Table) { d.dropDependentDefaults(t, oid) })
	}
	hasDependentCheck := func(t *schema.Table) bool {
		return slices.ContainsFunc(t.Checks, func(c schema.Check) bool { return namesRelation(c, oid) })
	}
	for _, user := range d.editor.FilterTables(hasDependentCheck) {
		updateDescriptor(d.statement, user, func(t *schema.Table) { d.dropDependentChecks(t, oid) })
	}
	isInText := func(text string) bool { return slices.Contains(schema.ListDefaultSequences(text), oid) }
	for _, user := range d.editor.FilterDescriptors(func(user schema.Descriptor) bool {
		_, isType := user.(*schema.UserType)
		return isType && slices.ContainsFunc(copyStoredExpressions(user), isInText)
	}) {
		d.dropDependentParts(user, dependency{isInTree: func(tree *pg_query.Node) bool { return isInText(formatExpression(tree)) }})
	}
}

// dropIndexDependents removes the views, defaults and checks that have a regclass literal of the index oid.
func (d *dropper) dropIndexDependents(oid schema.OID) {
	literal := schema.FormatSequenceReference(oid)
	for _, view := range d.editor.FilterTables(func(t *schema.Table) bool { return strings.Contains(t.Query, literal) }) {
		d.dropDependentRelation(view)
	}
	d.dropDependentExpressions(oid)
}

func (d *dropper) dropDependentRelation(relation *schema.Table) {
	if d.editor.GetTable(relation.OID) != nil {
		d.requireCascade(describeObject(relation))
		d.dropRelations(relation)
	}
}

func (d *dropper) dropDependentForeignKey(reference schema.Reference) {
	d.requireCascade("constraint " + reference.ForeignKey.Name + " on table " + reference.Child.Name)
	updateDescriptor(d.statement, reference.Child, func(t *schema.Table) {
		removeForeignKey(t, reference.ForeignKey.Name)
	})
}

// dropDependentDefaults removes the defaults of user, a private copy, that call sequence.
func (d *dropper) dropDependentDefaults(user *schema.Table, sequence schema.OID) {
	for i, column := range user.Columns {
		if slices.Contains(schema.ListDefaultSequences(column.Default), sequence) {
			d.requireCascade("default value for column " + column.Name + " of table " + user.Name)
			user.Columns[i].Default = ""
		}
	}
	setDefaultDependencies(user)
}

// namesRelation is false for a partition's bound, which keeps the OID of a dropped relation as a number.
func namesRelation(check schema.Check, oid schema.OID) bool {
	return !check.IsPartitionBound && slices.Contains(schema.ListDefaultSequences(check.Expression), oid)
}

// dropDependentChecks removes the checks of user, a private copy, that name the relation oid.
func (d *dropper) dropDependentChecks(user *schema.Table, oid schema.OID) {
	user.Checks = slices.DeleteFunc(user.Checks, func(check schema.Check) bool {
		isDependent := namesRelation(check, oid)
		if isDependent {
			d.requireCascade("constraint " + check.Name + " on table " + user.Name)
		}
		return isDependent
	})
}

func (s *statement) listRelations(namespace schema.OID) []*schema.Table {
	return s.editor.FilterTables(func(t *schema.Table) bool { return t.Namespace == namespace })
}

func (d *dropper) dropNamespace(namespace schema.Descriptor) {
	inner := &dropper{d.statement, describeObject(namespace), d.cascades}
	relations := d.listRelations(namespace.GetObject().OID)
	for _, relation := range relations {
		if relation.Sequence == nil || relation.Sequence.OwnerTable == 0 {
			inner.requireCascade(describeObject(relation))
		}
	}
	inner.dropRelations(relations...)
	for _, routine := range d.listRoutines(namespace.GetObject().OID) {
		inner.requireCascade(d.describeRoutine(routine))
		d.editor.Remove(routine.OID)
	}
	userTypes := d.listUserTypes(namespace.GetObject().OID)
	for _, userType := range userTypes {
		inner.requireCascade(describeObject(userType))
	}
	dropTypes(inner, userTypes)
	for _, configuration := range d.editor.ListSearchConfigurations(d.resolver.Database) {
		if configuration.Namespace == namespace.GetObject().OID {
			inner.requireCascade(describeObject(configuration))
			inner.dropConfiguration(configuration)
		}
	}
	inner.dropDependentExtensions(namespace.GetObject().OID)
	d.unpublishNamespace(namespace.GetObject().OID)
	d.editor.Remove(namespace.GetObject().OID)
	d.removeDefaultGrants(func(rule *schema.DefaultGrant) bool { return rule.Namespace == namespace.GetObject().OID })
}

// ListTriggeredTables returns the tables whose triggers request fires, which only a TRUNCATE does.
func (m *Manager) ListTriggeredTables(request *Request) (tables []*schema.Table, err error) {
	if truncate := request.Statement.GetTruncateStmt(); truncate != nil {
		s := m.newCommand(request).newStatement(request.Context.Ctx, request.Context.Txn, request.Environment.Catalog)
		err = pgerror.Catch(func() { tables = s.listTruncatedTables(truncate) })
	}
	return slices.DeleteFunc(tables, func(t *schema.Table) bool { return len(t.ListTriggers(schema.Truncate)) == 0 }), err
}

func (s *statement) listTruncatedTables(truncate *pg_query.TruncateStmt) (targets []*schema.Table) {
	for _, name := range truncate.Relations {
		target := s.resolveRelation(name.GetRangeVar(), schema.TableKind)
		if target.PartitionKey != nil && !name.GetRangeVar().Inh {
			fail(pgerrcode.WrongObjectType, "cannot truncate only a partitioned table")
		} else if !slices.Contains(targets, target) {
			targets = append(targets, target)
		}
	}
	for i := 0; i < len(targets); i++ {
		isParent := func(t *schema.Table) bool { return t.OID == targets[i].PartitionBound.Parent }
		if targets[i].PartitionBound == nil || !slices.ContainsFunc(targets[:i], isParent) {
			s.requirePrivilege(targets[i], schema.Truncate)
		}
		for _, partition := range s.editor.ListPartitions(targets[i]) {
			if !slices.Contains(targets, partition) {
				targets = append(targets, partition)
			}
		}
		for _, reference := range s.editor.ListReferences(targets[i].OID) {
			child := reference.Child
			containsChild := func(t *schema.Table) bool { return t == child || slices.Contains(s.editor.ListDescendants(t), child) }
			if s.Context.TruncatesAlone || slices.ContainsFunc(targets, containsChild) {
				continue
			}
			if !isCascade(truncate.Behavior) {
				pgerror.Raise(&pgerror.Error{Code: pgerrcode.FeatureNotSupported,
					Message: "cannot truncate a table referenced in a foreign key constraint",
					Detail:  `Table "` + child.Name + `" references "` + targets[i].Name + `".`,
					Hint:    `Truncate table "` + child.Name + `" at the same time, or use TRUNCATE ... CASCADE.`})
			}
			s.addNotice(pgerrcode.SuccessfulCompletion, `truncate cascades to table "%s"`, child.Name)
			targets = append(targets, child)
		}
	}
	return targets
}

// truncateTables gives the tables new, empty storage. The old storage is collected later.
func (s *statement) truncateTables(truncate *pg_query.TruncateStmt) {
	for _, target := range s.listTruncatedTables(truncate) {
		updateDescriptor(s, target, func(t *schema.Table) {
			s.assignStorage(t, true)
			t.LastTruncation = schema.Truncation{
				StorageID: t.PrimaryIndex().StorageID, Cascades: isCascade(truncate.Behavior), RestartsSequences: truncate.RestartSeqs,
			}
		})
		s.emptiedTables = append(s.emptiedTables, target.OID)
		if truncate.RestartSeqs {
			for _, sequence := range s.editor.ListOwnedSequences(target.OID) {
				updateDescriptor(s, requireOwner(s, sequence), func(t *schema.Table) {
					s.setSequenceOptions(t, map[string]*pg_query.Node{"restart": nil})
				})
			}
		}
	}
}
