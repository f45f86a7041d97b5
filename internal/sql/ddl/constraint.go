package ddl

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// addConstraints adds CHECK, PRIMARY KEY, UNIQUE and FOREIGN KEY constraints, in that order.
func (b *tableBuilder) addConstraints(constraints []*pg_query.Constraint) {
	b.checkGeneratedColumns()
	b.constraintNames = nameGenerator{}
	for _, constraint := range sortConstraints(constraints) {
		b.checkCancellation()
		rejectIf(constraint.Deferrable && constraint.Contype != pg_query.ConstrType_CONSTR_FOREIGN,
			"a DEFERRABLE constraint other than a foreign key")
		rejectIf(constraint.Contype == pg_query.ConstrType_CONSTR_EXCLUSION, "an EXCLUDE constraint")
		if constraint.Conname != "" {
			isKey := constraint.Contype == pg_query.ConstrType_CONSTR_PRIMARY || constraint.Contype == pg_query.ConstrType_CONSTR_UNIQUE
			if isKey && constraint.Conname != constraint.Indexname && b.isRelationNameUsed(constraint.Conname) {
				failDuplicateRelation(constraint.Conname) // PostgreSQL creates the key's index first.
			}
			b.requireUnusedConstraintName(constraint.Conname)
		}
		if constraint.Contype != pg_query.ConstrType_CONSTR_CHECK {
			// PostgreSQL looks a new table up again to add its keys.
			b.requirePrivilege(b.editor.GetNamespace(b.table.Namespace), schema.Usage)
		}
		switch constraint.Contype {
		case pg_query.ConstrType_CONSTR_CHECK:
			b.addCheck(constraint)
		case pg_query.ConstrType_CONSTR_PRIMARY, pg_query.ConstrType_CONSTR_UNIQUE:
			b.addKey(constraint)
		case pg_query.ConstrType_CONSTR_FOREIGN:
			b.addForeignKey(constraint)
		}
	}
}

func (b *tableBuilder) requireUnusedConstraintName(name string) {
	if b.isConstraintNameUsed(name) {
		fail(pgerrcode.DuplicateObject, `constraint "%s" for relation "%s" already exists`, name, b.table.Name)
	}
}

func (b *tableBuilder) newConstraint(
	definition *pg_query.Constraint, columns []kvrow.ColumnID, nameParts []string, label string,
) schema.Constraint {
	name := definition.Conname
	if name == "" {
		name = b.constraintNames.generateName(b.table.Name, nameParts, label, b.isConstraintNameUsed)
	}
	return schema.Constraint{
		OID: b.allocateOID(), Name: name, Columns: columns, NotValid: definition.SkipValidation && b.original != nil,
	}
}

func (b *tableBuilder) addCheck(definition *pg_query.Constraint) {
	text := b.storeExpression(definition.RawExpr, "check constraint")
	b.compileCondition(text, "CHECK")
	columns, nameParts := listUsedColumns(b.table, text), []string(nil)
	if len(columns) == 1 {
		nameParts = b.listColumnNames(columns)
	}
	b.table.Checks = append(b.table.Checks, schema.Check{
		Constraint: b.newConstraint(definition, columns, nameParts, "check"), Expression: text,
	})
}

// resolveKeyColumns returns the distinct columns names of owner. usage completes the error message.
func resolveKeyColumns(owner *schema.Table, names []*pg_query.Node, usage string) (ids []kvrow.ColumnID) {
	for _, name := range listStrings(names) {
		ordinal := owner.FindColumn(name)
		if ordinal < 0 {
			fail(pgerrcode.UndefinedColumn, `column "%s" %s does not exist`, name, usage)
		}
		if slices.Contains(ids, owner.Columns[ordinal].ID) {
			fail(pgerrcode.DuplicateColumn, `column "%s" %s appears twice`, name, usage)
		}
		ids = append(ids, owner.Columns[ordinal].ID)
	}
	return ids
}

// mergeEqualKeys returns constraints without each UNIQUE constraint that repeats the primary key or an earlier one.
// As in PostgreSQL, the key that stays has the first name among them.
func mergeEqualKeys(constraints []*pg_query.Constraint) (merged []*pg_query.Constraint) {
	keys := map[string]*pg_query.Constraint{}
	for _, constraint := range sortConstraints(constraints) {
		isUnique := constraint.Contype == pg_query.ConstrType_CONSTR_UNIQUE
		if isUnique || constraint.Contype == pg_query.ConstrType_CONSTR_PRIMARY {
			signature := fmt.Sprintf("%q %q %t %t %q", listStrings(constraint.Keys), listStrings(constraint.Including),
				constraint.NullsNotDistinct, constraint.Deferrable, constraint.Indexname)
			if key := keys[signature]; key != nil && isUnique {
				key.Conname = cmp.Or(key.Conname, constraint.Conname)
				continue
			}
			constraint = proto.CloneOf(constraint)
			keys[signature] = constraint
		}
		merged = append(merged, constraint)
	}
	return merged
}

func sortConstraints(constraints []*pg_query.Constraint) []*pg_query.Constraint {
	return slices.SortedStableFunc(slices.Values(constraints), func(first, second *pg_query.Constraint) int {
		return int(first.Contype - second.Contype)
	})
}

// addKey adds a PRIMARY KEY or UNIQUE constraint.
func (b *tableBuilder) addKey(definition *pg_query.Constraint) {
	checkIndexStorage("btree", definition.Indexspace, definition.Options)
	index := schema.Index{Name: definition.Conname, Unique: true, NullsNotDistinct: definition.NullsNotDistinct,
		Include: resolveKeyColumns(b.table, definition.Including, "named in key")}
	for _, id := range resolveKeyColumns(b.table, definition.Keys, "named in key") {
		index.Columns = append(index.Columns, schema.IndexColumn{Column: id})
	}
	if definition.Indexname != "" {
		index = b.takeIndex(definition.Indexname)
		index.Name = cmp.Or(definition.Conname, index.Name)
	}
	index.ConstraintOID = b.allocateOID()
	if definition.Contype == pg_query.ConstrType_CONSTR_PRIMARY {
		b.setPrimaryKey(index)
	} else {
		b.addIndex(index, "key")
	}
}

// takeIndex removes and returns the index of ADD CONSTRAINT ... USING INDEX.
func (b *tableBuilder) takeIndex(name string) schema.Index {

	if b.table.FindIndex(name) == nil {
		fail(pgerrcode.UndefinedObject, `index "%s" does not exist`, name)
	}
	index := *b.table.FindIndex(name)
	if index.ConstraintOID != 0 {
		fail(pgerrcode.ObjectNotInPrerequisiteState, `index "%s" is already associated with a constraint`, name)
	}
	isSpecial := func(column schema.IndexColumn) bool { return column != schema.IndexColumn{Column: column.Column} }
	if !index.Unique || index.Predicate != "" || slices.ContainsFunc(index.Columns, isSpecial) {
		fail(pgerrcode.WrongObjectType, `"%s" is not a unique index on all rows and on plain columns`, name)
	}
	b.table.Indexes = slices.DeleteFunc(b.table.Indexes, func(other schema.Index) bool {
		return other.OID == index.OID
	})
	return index
}

func (b *tableBuilder) setPrimaryKey(index schema.Index) {
	if !b.table.PrimaryIndex().Hidden {
		fail(pgerrcode.InvalidTableDefinition, `multiple primary keys for table "%s" are not allowed`, b.table.Name)
	}
	b.table.Columns = slices.DeleteFunc(b.table.Columns, func(column schema.Column) bool { return column.Hidden })
	for _, id := range index.ListColumnIDs() {
		b.table.GetColumn(id).NotNull = true
	}
	b.completeIndex(&index, nil, "pkey")
	index.Keyspace = b.table.PrimaryIndex().Keyspace
	b.table.Indexes[0], b.needsRewrite = index, true
}

func (b *tableBuilder) addForeignKey(definition *pg_query.Constraint) {
	rejectIf(len(definition.FkDelSetCols) > 0, "a column list in ON DELETE SET")
	parent := b.getTable(b.resolveRelation(definition.Pktable, schema.TableKind).OID)
	b.requirePrivilege(parent, schema.References)
	checkReferencePersistence(b.table, parent)
	rejectIf(parent.PartitionKey != nil || parent == b.table && b.Statement.GetCreateStmt().GetPartspec() != nil,
		"a foreign key that references a partitioned table")
	const usage = "referenced in foreign key constraint"
	columns := resolveKeyColumns(b.table, definition.FkAttrs, usage)
	key := schema.ForeignKey{Constraint: b.newConstraint(definition, columns, b.listColumnNames(columns), "fkey"),
		Parent: parent.OID, ParentColumns: resolveKeyColumns(parent, definition.PkAttrs, usage),
		MatchFull: definition.FkMatchtype == "f",
		OnUpdate:  schema.Action(definition.FkUpdAction[0]), OnDelete: schema.Action(definition.FkDelAction[0]),
		Deferrable: definition.Deferrable, InitiallyDeferred: definition.Initdeferred}
	if len(key.ParentColumns) == 0 {
		if parent.PrimaryIndex().Hidden {
			fail(pgerrcode.UndefinedObject, `there is no primary key for referenced table "%s"`, parent.Name)
		}
		key.ParentColumns = parent.PrimaryIndex().ListColumnIDs()
	}
	if parent.FindUniqueIndex(key.ParentColumns) < 0 {
		fail(pgerrcode.InvalidForeignKey, `there is no unique constraint matching given keys for referenced table "%s"`,
			parent.Name)
	}
	if len(key.ParentColumns) != len(columns) {
		fail(pgerrcode.InvalidForeignKey, "number of referencing and referenced columns for foreign key disagree")
	}
	assignsColumns := key.OnUpdate != schema.NoAction && key.OnUpdate != schema.Restrict ||
		key.OnDelete == schema.SetNull || key.OnDelete == schema.SetDefault
	if assignsColumns && slices.ContainsFunc(columns, func(id kvrow.ColumnID) bool {
		return b.table.GetColumn(id).Generated != ""
	}) {
		fail(pgerrcode.SyntaxError, "invalid action for foreign key constraint containing generated column")
	}
	checkForeignKeyTypes(b.table, parent, &key)
	b.table.ForeignKeys = append(b.table.ForeignKeys, key)
}

func checkForeignKeyTypes(child, parent *schema.Table, key *schema.ForeignKey) {
	for i, id := range key.Columns {
		from, to := child.GetColumn(id), parent.GetColumn(key.ParentColumns[i])
		if !table.HaveEqualKeys(from.Type, to.Type) {
			rejectIf(from.Type.Category() == to.Type.Category(), "a foreign key from type %s to type %s",
				from.Type.Base(), to.Type.Base())
			err := pgerror.New(pgerrcode.DatatypeMismatch, `foreign key constraint "%s" cannot be implemented`,
				key.Name)
			err.Detail = fmt.Sprintf(`Key columns "%s" and "%s" are of incompatible types: %s and %s.`,
				from.Name, to.Name, from.Type.Base(), to.Type.Base())
			pgerror.Raise(err)
		}
	}
}

func resolveConstraint(owner *schema.Table, name string) (*schema.Constraint, *schema.Index) {
	constraint, index := findConstraint(owner, name)
	if constraint == nil && index == nil {
		fail(pgerrcode.UndefinedObject, `constraint "%s" of relation "%s" does not exist`, name, owner.Name)
	}
	return constraint, index
}

func (b *tableBuilder) dropConstraint(name string, cascades bool) {
	if _, index := resolveConstraint(b.table, name); index != nil {
		b.removeIndex(index.OID, &dropper{b.statement, "constraint " + name + " on table " + b.table.Name, cascades})
	}
	b.table.Checks = slices.DeleteFunc(b.table.Checks, func(c schema.Check) bool { return c.Name == name })
	removeForeignKey(b.table, name)
	if trigger := b.table.FindConstraintTrigger(name); trigger != nil {
		fail(pgerrcode.DependentObjectsStillExist, "cannot drop constraint %s on table %s because trigger %s on table %s requires it",
			name, b.table.Name, trigger.Name, b.table.Name)
	}
}

func removeForeignKey(child *schema.Table, name string) {
	child.ForeignKeys = slices.DeleteFunc(child.ForeignKeys, func(k schema.ForeignKey) bool { return k.Name == name })
}
