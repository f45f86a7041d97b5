package ddl

import (
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

const (
	maxIndexColumns    = 32
	maxIndexesPerTable = 64
)

// indexParameters are accepted and ignored, by access method.
var indexParameters = map[string][]string{
	"btree": {"fillfactor", "deduplicate_items"}, "gin": {"fastupdate", "gin_pending_list_limit"},
	"hash": {"fillfactor"}, "brin": {"pages_per_range", "autosummarize"},
}

func checkIndexStorage(method, tablespace string, options []*pg_query.Node) {
	checkTablespace(tablespace)
	for name := range indexOptions(options) {
		if valid := indexParameters[method]; !slices.Contains(valid, name) {
			fail(pgerrcode.InvalidParameterValue,
				`unrecognized parameter "%s"; valid parameters of an index are: %s`, name, strings.Join(valid, ", "))
		}
	}
}

func (s *statement) createIndex(create *pg_query.IndexStmt) {
	index := schema.Index{
		Name: create.Idxname, Unique: create.Unique, NullsNotDistinct: create.NullsNotDistinct, IsInverted: create.AccessMethod == "gin",
	}
	// An ordered index answers every query that a hash or BRIN index does.
	rejectIf(indexParameters[create.AccessMethod] == nil, `index access method "%s"`, create.AccessMethod)
	checkIndexStorage(create.AccessMethod, create.TableSpace, create.Options)
	if index.IsInverted {
		checkInvertedIndex(create)
	}
	if create.Concurrent {
		s.requireImplicit("CREATE INDEX CONCURRENTLY")
	}
	b := s.editTable(requireOwner(s, s.resolveStoredRelation(create.Relation)))
	for _, element := range create.IndexParams {
		index.Columns = append(index.Columns, b.resolveIndexElement(element.GetIndexElem()))
	}
	for _, element := range create.IndexIncludingParams {
		column := b.resolveIndexElement(element.GetIndexElem())
		rejectIf(column.Column == 0, "an expression in INCLUDE")
		index.Include = append(index.Include, column.Column)
	}
	if create.WhereClause != nil {
		index.Predicate = b.storeExpression(create.WhereClause, "index predicate")
	}
	if !s.skipOn(create.IfNotExists, duplicateCodes, func() { b.addIndex(index, "idx") }) {
		b.finish()
	}
}

func checkInvertedIndex(create *pg_query.IndexStmt) {
	rejectIf(create.Unique, "a unique GIN index")
	rejectIf(len(create.IndexIncludingParams) > 0, "INCLUDE in a GIN index")
	for _, parameter := range create.IndexParams {
		element := parameter.GetIndexElem()
		rejectIf(element.Ordering != pg_query.SortByDir_SORTBY_DEFAULT ||
			element.NullsOrdering != pg_query.SortByNulls_SORTBY_NULLS_DEFAULT, "a sort order in a GIN index")
	}
}

func (b *tableBuilder) resolveIndexElement(element *pg_query.IndexElem) (column schema.IndexColumn) {
	column.Descending = element.Ordering == pg_query.SortByDir_SORTBY_DESC
	column.NullsFirst = element.NullsOrdering == pg_query.SortByNulls_SORTBY_NULLS_FIRST ||
		column.Descending && element.NullsOrdering != pg_query.SortByNulls_SORTBY_NULLS_LAST
	name := element.Name
	if element.Expr.GetColumnRef() != nil {
		name = getLastString(element.Expr.GetColumnRef().Fields)
	}
	if name != "" {
		if b.table.FindColumn(name) < 0 {
			fail(pgerrcode.UndefinedColumn, `column "%s" does not exist`, name)
		}
		column.Column = resolveColumn(b.table, name).ID
	} else {
		column.Expression = b.storeExpression(element.Expr, "index expression")
	}
	keyType := b.resolveKeyType(column)
	checkCollation(element.Collation, keyType)
	checkCollation(element.Expr.GetCollateClause().GetCollname(), keyType)
	if class := element.Opclass; len(class) > 0 && getLastString(class) != schema.GetDefaultOperatorClass(keyType).Name {
		column.OperatorClass = getLastString(class)
	}
	if len(element.Opclassopts) > 0 {
		fail(pgerrcode.InvalidParameterValue, "operator class %s has no options", getLastString(element.Opclass))
	}
	return column
}

func checkOperatorClass(index *schema.Index, position int, keyType types.Type) {
	name, class := index.Columns[position].OperatorClass, index.FindOperatorClass(position, keyType)
	switch {
	case name != "" && class.OID == 0:
		fail(pgerrcode.UndefinedObject, `operator class "%s" does not exist for access method "%s"`, name, index.GetMethodName())
	case name != "" && !class.Accepts(keyType):
		fail(pgerrcode.DatatypeMismatch, `operator class "%s" does not accept data type %s`, name, keyType.Base())
	case !keyType.IsOrdered() || !keyType.IsStorable() || index.IsInverted && class.OID == 0:
		fail(pgerrcode.UndefinedObject, `data type %s has no default operator class for access method "%s"`,
			keyType.Base(), index.GetMethodName())
	}
	// Such a class ignores trailing spaces, and the keys of the index do not.
	ignoresPadding := class.InputTypeName == "bpchar" && schema.GetDefaultOperatorClass(keyType).InputTypeName != "bpchar"
	rejectIf(index.Unique && ignoresPadding, "a unique index with operator class %s on type %s", name, keyType.Base())
}

// listNameParts returns the words that stand for the columns of index in a generated name.
func (b *tableBuilder) listNameParts(index *schema.Index) (parts []string) {
	for _, column := range index.Columns {
		if column.Expression == "" {
			parts = append(parts, b.table.GetColumn(column.Column).Name)
		} else {
			parts = append(parts, plan.InferIndexColumnName(parseExpression(column.Expression)))
		}
	}
	parts = append(parts, b.listColumnNames(index.Include)...)
	for i, name := range parts {
		for number := 1; slices.Contains(parts[:i], parts[i]); number++ {
			parts[i] = name + strconv.Itoa(number)
		}
	}
	return parts
}

// resolveKeyType returns the type of part, and validates its expression.
func (b *tableBuilder) resolveKeyType(part schema.IndexColumn) types.Type {
	if part.Expression == "" {
		return b.table.GetColumn(part.Column).Type
	}
	value := pgerror.Must(b.newRowScope().CompileExpression(parseExpression(part.Expression)))
	if !isImmutable(value) {
		fail(pgerrcode.InvalidObjectDefinition, "functions in index expression must be marked IMMUTABLE")
	}
	return value.Type()
}

// resolveIndexTypes validates the expressions and the types of index, and records the former's types.
func (b *tableBuilder) resolveIndexTypes(index *schema.Index) {
	if index.Predicate != "" && !isImmutable(b.compileCondition(index.Predicate, "WHERE")) {
		fail(pgerrcode.InvalidObjectDefinition, "functions in index predicate must be marked IMMUTABLE")
	}
	for i := range index.Columns {
		part := &index.Columns[i]
		keyType := b.resolveKeyType(*part)
		if part.Expression != "" {
			part.Type = keyType
		}
		checkOperatorClass(index, i, keyType)
	}
}

// completeIndex validates index, and gives it an OID and a name unless it has them.
func (b *tableBuilder) completeIndex(index *schema.Index, nameParts []string, label string) {
	if index.OID == 0 {
		b.requireCreate(b.table)
	}
	if len(index.Columns)+len(index.Include) > maxIndexColumns {
		fail(pgerrcode.TooManyColumns, "cannot use more than %d columns in an index", maxIndexColumns)
	}
	b.resolveIndexTypes(index)
	if index.Name == "" {
		index.Name = generateName(b.table.Name, nameParts, label, func(name string) bool {
			return b.isRelationNameUsed(name) || b.isConstraintNameUsed(name)
		})
	} else if b.isRelationNameUsed(index.Name) {
		failDuplicateRelation(index.Name)
	}
	if index.OID == 0 {
		index.OID = b.allocateOID()
	}
}

func (b *tableBuilder) addIndex(index schema.Index, label string) {
	if len(b.table.Indexes) >= maxIndexesPerTable {
		fail(pgerrcode.ProgramLimitExceeded, "tables can have at most %d indexes", maxIndexesPerTable)
	}
	b.completeIndex(&index, b.listNameParts(&index), label)
	b.table.Indexes = append(b.table.Indexes, index)
}

func (b *tableBuilder) dropViewsOnPrimaryKey(d *dropper) {
	for _, view := range b.listDependentViews(b.table.OID) {
		if plan.NeedsPrimaryKey(*b.command.newEnvironment(b.base), b.base.GetTable(view.OID), b.table.OID) {
			d.dropDependentRelation(view)
		}
	}
}

// removeIndex also removes the views, expressions and foreign keys that need the index.
func (b *tableBuilder) removeIndex(oid schema.OID, d *dropper) {
	b.dropOwnDependents(oid, d)
	d.dropIndexDependents(oid)
	if primary := b.table.PrimaryIndex(); primary.OID == oid {
		b.dropViewsOnPrimaryKey(d)
		*primary, b.needsRewrite = schema.Index{Hidden: true, Keyspace: primary.Keyspace}, true
	}
	b.table.Indexes = slices.DeleteFunc(b.table.Indexes, func(index schema.Index) bool { return index.OID == oid })
	for _, reference := range b.listReferences() {
		if b.table.FindUniqueIndex(reference.ForeignKey.ParentColumns) >= 0 {
			continue
		}
		d.dropDependentForeignKey(reference)
		if reference.Child == b.table {
			removeForeignKey(b.table, reference.ForeignKey.Name)
		}
	}
}

func (s *statement) dropIndex(owner *schema.Table, name string, cascades bool) {
	index := owner.FindIndex(name)
	if index.ConstraintOID != 0 {
		fail(pgerrcode.DependentObjectsStillExist, "cannot drop index %s because constraint %s on table %s requires it",
			name, name, owner.Name)
	}
	b := s.editTable(owner)
	b.removeIndex(index.OID, &dropper{s, "index " + name, cascades})
	b.finish()
}
