package ddl

import (
	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

func (s *statement) renameObject(rename *pg_query.RenameStmt) {
	oldName, newName := rename.Subname, rename.Newname
	switch kind := rename.RenameType; {
	case kind == pg_query.ObjectType_OBJECT_DATABASE:
		s.renameDatabase(oldName, newName)
	case kind == pg_query.ObjectType_OBJECT_SCHEMA:
		s.renameNamespace(requireOwner(s, pgerror.Must(s.resolver.ResolveNamespace(oldName))), newName)
	case isTypeKind(kind):
		renamed := s.resolveOwnedType(rename.Object.GetList().Items, kind)
		s.moveType(renamed, schema.GetTypeNamespace(renamed), newName)
	case kind == pg_query.ObjectType_OBJECT_ATTRIBUTE:
		s.renameColumn(requireOwner(s, s.resolveColumnOwner(rename.Relation)), oldName, newName)
	case kind == pg_query.ObjectType_OBJECT_DOMCONSTRAINT:
		s.updateDomain(rename.Object.GetList().Items,
			func(u *schema.UserType) { nameDomainCheck(u, resolveDomainCheck(u, oldName), newName) })
	case kind == pg_query.ObjectType_OBJECT_ROLE:
		s.renameRole(oldName, newName)
	case kind == pg_query.ObjectType_OBJECT_INDEX ||
		kind == pg_query.ObjectType_OBJECT_TABLE && s.isIndexName(rename.Relation):
		s.skipOn(rename.MissingOk, undefinedCodes, func() {
			s.renameIndex(s.requireCreate(s.resolveOwnedIndex(rename.Relation)), rename.Relation.Relname, newName)
		})
	default:
		relation := s.resolveAlteredRelation(rename.Relation, getAlteredType(rename), rename.MissingOk)
		if relation != nil {
			s.renameWithinRelation(relation, kind, oldName, newName)
		}
	}
}

// getAlteredType returns the type of object that follows the keyword ALTER.
func getAlteredType(rename *pg_query.RenameStmt) pg_query.ObjectType {
	switch rename.RenameType {
	case pg_query.ObjectType_OBJECT_COLUMN:
		return rename.RelationType
	case pg_query.ObjectType_OBJECT_TABCONSTRAINT:
		return pg_query.ObjectType_OBJECT_TABLE
	case pg_query.ObjectType_OBJECT_ATTRIBUTE:
		return pg_query.ObjectType_OBJECT_TYPE
	case pg_query.ObjectType_OBJECT_DOMCONSTRAINT:
		return pg_query.ObjectType_OBJECT_DOMAIN
	}
	return rename.RenameType
}

func (s *statement) renameWithinRelation(relation *schema.Table, kind pg_query.ObjectType, oldName, newName string) {
	switch kind {
	case pg_query.ObjectType_OBJECT_COLUMN:
		s.renameColumn(relation, oldName, newName)
	case pg_query.ObjectType_OBJECT_TABCONSTRAINT:
		s.renameConstraint(relation, oldName, newName)
	default:
		s.requireUnusedName(s.requireCreate(relation).Namespace, newName)
		s.replaceRelationName(relation, s.editor.GetNamespace(relation.Namespace).Name, newName)
		updateDescriptor(s, relation, func(t *schema.Table) { t.Name = newName })
	}
}

// replaceRelationName updates the stored text that names relation.
func (s *statement) replaceRelationName(relation *schema.Table, namespaceName, relationName string) {
	s.renameInViews(relation, namespaceName, relationName)
	isColocated := func(t *schema.Table) bool {
		return relation.Kind == schema.TableKind && t.Kind == schema.TableKind && t.OID != relation.OID &&
			t.PrimaryIndex().Keyspace == relation.PrimaryIndex().Keyspace
	}
	for _, colocated := range s.editor.FilterTables(isColocated) {
		for i, parameter := range colocated.Parameters {
			if parameter.Name == "colocate_with" && parameter.Value != "" &&
				parseRelationName(parameter.Value).Relname == relation.Name {
				updateDescriptor(s, colocated, func(t *schema.Table) {
					t.Parameters[i].Value = types.QuoteIdentifier(namespaceName) + "." +
						types.QuoteIdentifier(relationName)
				})
			}
		}
	}
}

func (s *statement) renameIndex(owner *schema.Table, oldName, newName string) {
	s.requireUnusedName(owner.Namespace, newName)
	if owner.FindIndex(oldName).ConstraintOID != 0 {
		s.editTable(owner).requireUnusedConstraintName(newName)
	}
	updateDescriptor(s, owner, func(t *schema.Table) { t.FindIndex(oldName).Name = newName })
}

func (s *statement) renameConstraint(owner *schema.Table, oldName, newName string) {
	b := s.editTable(owner)
	constraint, _ := resolveConstraint(b.table, oldName)
	if constraint == nil {
		s.renameIndex(owner, oldName, newName)
		return
	}
	b.requireUnusedConstraintName(newName)
	constraint.Name = newName
	b.finish()
}

func (s *statement) renameColumn(relation *schema.Table, oldName, newName string) {
	if relation.Kind == schema.SequenceKind {
		fail(pgerrcode.WrongObjectType, `cannot rename columns of relation "%s"`, relation.Name)
	}
	id := resolveColumn(relation, oldName).ID
	requireUnusedColumnName(relation, newName)
	checkColumnName(relation, newName)
	s.renameColumnInViews(relation, oldName, newName)
	s.renameFieldUses(relation, relation.GetColumn(id), newName)
	updateDescriptor(s, relation, func(t *schema.Table) {
		t.GetColumn(id).Name = newName
		for i, parameter := range t.Parameters {
			if parameter.Name == "region_column" && t.Locality.RegionColumn == id ||
				parameter.Name == schema.TTLColumnParameter && parameter.Value == oldName {
				t.Parameters[i].Value = newName
			}
			if parameter.Name == "region_from" {
				t.Parameters[i].Value = renameInColumnList(parameter.Value, oldName, newName)
			}
		}
		renameColumnInTriggers(t, oldName, newName)
		for _, text := range listRowExpressions(t) {
			s.checkCancellation()
			expression := parseExpression(*text)
			for _, reference := range parse.ListNodes[*pg_query.ColumnRef](expression) {
				if getLastString(reference.Fields) == oldName {
					reference.Fields = []*pg_query.Node{pg_query.MakeStrNode(newName)}
				}
			}
			*text = formatExpression(expression)
		}
	})
}

func (s *statement) renameNamespace(namespace *schema.Namespace, newName string) {
	rejectIf(namespace.IsTemporary(), "renaming a temporary schema")
	s.requireNewNamespace(newName)
	for _, relation := range s.listRelations(namespace.OID) {
		s.replaceRelationName(relation, newName, relation.Name)
	}
	updateDescriptor(s, namespace, func(n *schema.Namespace) { n.Name = newName })

}

// setNamespace implements ALTER ... SET SCHEMA.
func (s *statement) setNamespace(alter *pg_query.AlterObjectSchemaStmt) {
	if isTypeKind(alter.ObjectType) {
		moved := s.resolveOwnedType(alter.Object.GetList().Items, alter.ObjectType)
		if namespace := s.resolveCreationNamespace(alter.Newschema); namespace.OID != schema.GetTypeNamespace(moved) {
			s.moveType(moved, namespace.OID, moved.GetObject().Name)
		}
		return
	}
	relation := s.resolveAlteredRelation(alter.Relation, alter.ObjectType, alter.MissingOk)
	if relation == nil {
		return
	}
	if relation.Sequence != nil && relation.Sequence.OwnerTable != 0 {
		fail(pgerrcode.FeatureNotSupported, "cannot move an owned sequence into another schema")
	}
	rejectIf(relation.IsTemporary(), "moving a temporary %s to another schema", relation.Kind)
	namespace := s.resolveCreationNamespace(alter.Newschema)
	if namespace.OID == relation.Namespace {
		return
	}
	for _, moved := range append(s.editor.ListOwnedSequences(relation.OID), relation) {
		s.requireUnusedName(namespace.OID, moved.Name)
		for _, index := range moved.Indexes {
			if !index.Hidden {
				s.requireUnusedName(namespace.OID, index.Name)
			}
		}
		s.replaceRelationName(moved, namespace.Name, moved.Name)
		updateDescriptor(s, moved, func(t *schema.Table) { t.Namespace = namespace.OID })
	}
}
