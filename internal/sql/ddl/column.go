package ddl

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/builtin"
	"regionsql/internal/sql/dml"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
	"regionsql/internal/sql/types"
)

var serialTypes = map[string]types.Type{"smallserial": types.Int2, "serial2": types.Int2,
	"serial": types.Int4, "serial4": types.Int4, "bigserial": types.Int8, "serial8": types.Int8}

func checkColumnType(column *schema.Column) {
	rejectIf(column.Type.Contains(types.TID.Is), "a column of type tid")
	if !column.Type.IsStorable() {
		fail(pgerrcode.InvalidTableDefinition, `column "%s" has pseudo-type %s`, column.Name, column.Type)
	}
}

// checkCollation accepts the collations that compare bytes.
func checkCollation(name []*pg_query.Node, t types.Type) {
	if len(name) == 0 {
		return
	}
	collation := getLastString(name)
	rejectIf(!slices.Contains([]string{"default", "C", "POSIX", "ucs_basic"}, collation), `collation "%s"`, collation)
	scalar := t
	if t.IsArray() {
		scalar = t.Element()
	}
	if scalar.Category() != types.StringCategory {
		fail(pgerrcode.DatatypeMismatch, "collations are not supported by type %s", t.Base())
	}
}

// setCollation applies the COLLATE clause of a column, which may be nil.
func (s *statement) setCollation(column *schema.Column, clause *pg_query.CollateClause) {
	column.Collation = ""
	if domain := s.editor.GetDomain(column.Type); domain != nil && clause == nil {
		column.Collation = domain.Collation
	}
	if clause == nil {
		return
	}
	checkCollation(clause.Collname, column.Type)
	name := getLastString(clause.Collname)
	if name != "default" || column.Type.Is(types.Name) {
		column.Collation = name
	}
}

// checkColumnOptions accepts the options of a column, which only tune PostgreSQL's planner.
func checkColumnOptions(options []*pg_query.Node) {
	for name := range indexOptions(options) {
		if name != "n_distinct" && name != "n_distinct_inherited" {
			fail(pgerrcode.InvalidParameterValue, `unrecognized parameter "%s"`, name)
		}
	}
}

// addColumn adds a column, and returns its other constraints in the form of table constraints.
func (b *tableBuilder) addColumn(definition *pg_query.ColumnDef) (constraints []*pg_query.Constraint) {
	column := appendColumn(b.table, schema.Column{Name: definition.Colname})
	if serialType, ok := serialTypes[getLastString(definition.TypeName.Names)]; ok {
		rejectIf(len(definition.TypeName.ArrayBounds) > 0, "an array of serial")
		column.Type = serialType
		b.addOwnedSequence(column, nil)
	} else {
		column.Type = b.resolveColumnType(definition.TypeName)
	}
	checkColumnType(column)
	b.setCollation(column, definition.CollClause)
	constraints = b.applyColumnConstraints(column, definition, false)
	if b.original != nil {
		b.initializeExistingRows(column)
	}
	return constraints
}

// applyColumnConstraints returns those constraints of definition that are not attributes of column, in the form of
// table constraints. With isInherited, a default replaces that of the parent.
func (b *tableBuilder) applyColumnConstraints(
	column *schema.Column, definition *pg_query.ColumnDef, isInherited bool,
) (constraints []*pg_query.Constraint) {
	isNullable := false
	for _, node := range definition.Constraints {
		switch constraint := node.GetConstraint(); constraint.Contype {
		case pg_query.ConstrType_CONSTR_NULL:
			isNullable = true
		case pg_query.ConstrType_CONSTR_NOTNULL:
			column.NotNull = true
		case pg_query.ConstrType_CONSTR_DEFAULT, pg_query.ConstrType_CONSTR_IDENTITY,
			pg_query.ConstrType_CONSTR_GENERATED:
			if rejectIf(isInherited && constraint.Contype != pg_query.ConstrType_CONSTR_DEFAULT, "an identity or generated column of a partition"); isInherited {
				column.Default = ""
			}
			b.addValueSource(column, constraint)
		case pg_query.ConstrType_CONSTR_ATTR_NOT_DEFERRABLE, pg_query.ConstrType_CONSTR_ATTR_IMMEDIATE:
		case pg_query.ConstrType_CONSTR_ATTR_DEFERRABLE, pg_query.ConstrType_CONSTR_ATTR_DEFERRED:
			if len(constraints) == 0 {
				fail(pgerrcode.SyntaxError, "misplaced DEFERRABLE clause")
			}
			last := constraints[len(constraints)-1]
			last.Deferrable = true
			last.Initdeferred = last.Initdeferred || constraint.Contype == pg_query.ConstrType_CONSTR_ATTR_DEFERRED
		default:
			constraint = proto.CloneOf(constraint)
			constraint.Keys = []*pg_query.Node{pg_query.MakeStrNode(column.Name)}
			constraint.FkAttrs = constraint.Keys
			constraints = append(constraints, constraint)
		}
	}
	if isNullable && column.NotNull {
		fail(pgerrcode.SyntaxError, `conflicting NULL/NOT NULL declarations for column "%s" of table "%s"`,
			column.Name, b.table.Name)
	}
	return constraints
}

// addValueSource applies a DEFAULT, identity or generation clause.
func (b *tableBuilder) addValueSource(column *schema.Column, constraint *pg_query.Constraint) {
	if column.Default != "" || column.Generated != "" {
		fail(pgerrcode.SyntaxError, `multiple default values specified for column "%s" of table "%s"`,
			column.Name, b.table.Name)
	}
	switch constraint.Contype {
	case pg_query.ConstrType_CONSTR_DEFAULT:
		b.setDefault(column, constraint.RawExpr)
	case pg_query.ConstrType_CONSTR_GENERATED:
		b.generations[column.ID] = constraint.RawExpr
		b.storeGeneration(column)
	default:
		if !column.Type.IsInteger() || column.Type.IsDomain() {
			fail(pgerrcode.InvalidParameterValue, "identity column type must be smallint, integer, or bigint")
		}
		column.Identity = schema.Identity(constraint.GeneratedWhen[0])
		b.addOwnedSequence(column, constraint.Options)
	}
}

func (b *tableBuilder) storeGeneration(column *schema.Column) {
	column.Generated = b.storeExpression(b.generations[column.ID], "column generation expression")
}

// bindGenerations follows the last new column. An expression that names a later column did not compile before, so its
// calls and literals are not bound yet.
func (b *tableBuilder) bindGenerations() {
	for i := range b.table.Columns {
		if column := &b.table.Columns[i]; b.generations[column.ID] != nil && column.Generated != "" {
			b.storeGeneration(column)
		}
	}
}

// setDefault removes the default if node is nil.
func (b *tableBuilder) setDefault(column *schema.Column, node *pg_query.Node) {
	if column.Identity != 0 || column.Generated != "" {
		fail(pgerrcode.SyntaxError, `column "%s" of relation "%s" is an identity or generated column`,
			column.Name, b.table.Name)
	}
	column.Default = ""
	if node == nil || b.isAbsentDefault(node) || node.GetAConst().GetIsnull() && !column.Type.IsDomain() { // NULL overrides a domain's default.
		return
	}
	if len(parse.ListNodes[*pg_query.ColumnRef](node)) > 0 {
		fail(pgerrcode.FeatureNotSupported, "cannot use column reference in DEFAULT expression")
	}
	column.Default = b.storeExpression(node, "DEFAULT expression")
	compileValue(b.newScope(), column.Default, column)
	if literal := node.GetAConst().GetSval(); literal != nil {
		// As in PostgreSQL, a literal is read now, and is shown with its type.
		column.Default = b.storeDefaultLiteral(literal.Sval, column.Type)
	}
}

func formatTypedLiteral(text string, t types.Type) string {
	switch {
	case t.Is(types.Bool):
		return strconv.FormatBool(text == "t")
	case t.Is(types.Int4) && text != "" && text[0] != '-':
		return text
	}
	// A cast to "character" would truncate to one character.
	name := t.GetQualifiedName()
	if strings.TrimSuffix(name, "[]") == "character" {
		name = strings.Replace(name, "character", "bpchar", 1)
	} else if strings.TrimSuffix(name, "[]") == "bit" { // Likewise.
		name = strings.Replace(name, "bit", `"bit"`, 1)
	}
	return types.QuoteLiteral(text) + "::" + name
}

// checkGeneratedColumns validates the generation expressions once all columns are known.
func (b *tableBuilder) checkGeneratedColumns() {
	for _, column := range b.table.Columns {
		isUnchanged := b.keepsColumnTypes(append(listUsedColumns(b.table, column.Generated), column.ID))
		if column.Generated != "" && !isUnchanged &&
			!isImmutable(compileValue(b.newRowScope(), column.Generated, &column)) {
			fail(pgerrcode.InvalidObjectDefinition, "generation expression is not immutable")
		}
		for _, id := range listUsedColumns(b.table, column.Generated) {
			if used := b.table.GetColumn(id); used.Generated != "" {
				fail(pgerrcode.InvalidObjectDefinition,
					`cannot use generated column "%s" in column generation expression`, used.Name)
			}
		}
	}
}

// initializeExistingRows gives a new column its value in the stored rows. A default that is the
// same for all rows is kept in the descriptor, so no row is written.
func (b *tableBuilder) initializeExistingRows(column *schema.Column) {
	b.needsRewrite = b.needsRewrite || column.Generated != ""
	text := b.editor.GetEffectiveDefault(column)
	if text != "" || column.Generated != "" {
		b.requireUnstoredRowType(b.table)
	}
	if column.Generated != "" || text == "" && !column.Type.IsDomain() {
		return
	}
	scope := b.newScope()
	value := compileValue(scope, cmp.Or(text, "NULL"), column)
	// A value that the domain excludes is an error only if the table has a row.
	isExcluded := func() bool {
		_, err := value.Eval(scope.NewState(b.Context))
		return pgerrcode.IsIntegrityConstraintViolation(pgerror.GetCode(err))
	}
	if exec.IsVolatile(value) || column.Type.ContainsDomain() && isExcluded() {
		b.change.Fill, b.fillDefaults[column.ID] = append(b.change.Fill, column.ID), cmp.Or(text, "NULL")
		if sequence := b.findOwnedSequence(column); sequence != nil {
			b.change.Sequences[column.ID] = sequence
		}
		b.needsOneTransaction = b.needsOneTransaction || !exec.IsVolatile(value) || !dml.CanFillOnline(value)
		return
	}
	encoded := choose(b.statement, func() string {
		if missing := pgerror.Must(value.Eval(scope.NewState(b.Context))); !missing.IsNull() {
			return string(types.AppendField(kvrow.NewRow(nil), column.ID, column.Type, missing))
		}
		return ""
	})
	if encoded != "" {
		column.Missing = []byte(encoded)
	}
}

func (b *tableBuilder) dropNotNull(column *schema.Column) {
	switch {
	case slices.Contains(b.table.PrimaryIndex().ListColumnIDs(), column.ID):
		fail(pgerrcode.InvalidTableDefinition, `column "%s" is in a primary key`, column.Name)
	case column.ID == b.table.Locality.RegionColumn:
		fail(pgerrcode.InvalidTableDefinition, `column "%s" is the region column`, column.Name)
	case column.Identity != 0:
		fail(pgerrcode.SyntaxError, `column "%s" of relation "%s" is an identity column`, column.Name, b.table.Name)
	}
	column.NotNull = false
}

func (b *tableBuilder) usesColumn(index *schema.Index, id kvrow.ColumnID) bool {
	return slices.Contains(slices.Concat(index.ListColumnIDs(), index.Include, b.listExpressionColumns(index)), id)
}

// listExpressionColumns returns the columns that the expressions and the predicate of index use.
func (b *tableBuilder) listExpressionColumns(index *schema.Index) []kvrow.ColumnID {
	texts := []string{index.Predicate}
	for _, column := range index.Columns {
		texts = append(texts, column.Expression)
	}
	return listUsedColumns(b.table, texts...)
}

// dropColumn changes the descriptor only. The stored values disappear as their rows are updated.
func (b *tableBuilder) dropColumn(column schema.Column, cascades bool) {
	if column.ID == b.table.Locality.RegionColumn {
		fail(pgerrcode.DependentObjectsStillExist, `cannot drop column %s of table %s because it is the region column`,
			column.Name, b.table.Name)
	}
	b.table.Parameters = slices.DeleteFunc(b.table.Parameters, func(p schema.Parameter) bool {
		return p.Name == "region_from" && slices.Contains(splitColumnList(p.Value), column.Name)
	})
	d := &dropper{b.statement, describeColumn(b.table, column), cascades}
	for _, view := range b.listViewsOnColumn(b.original, column.ID) {
		d.dropDependentRelation(view)
	}
	d.dropFieldDependents(b.original, column)
	d.removeDependentTriggers(b.table, func(t *schema.Trigger) bool { return usesColumnInTrigger(t, &column) })
	b.dropEntriesOnColumn(column.ID, d)
	for _, other := range slices.Clone(b.table.Columns) {
		if slices.Contains(listUsedColumns(b.table, other.Generated), column.ID) {
			d.requireCascade("column " + other.Name + " of table " + b.table.Name)
			b.dropColumn(other, true)
		}
	}
	b.table.Checks = slices.DeleteFunc(b.table.Checks, func(c schema.Check) bool {
		return slices.Contains(c.Columns, column.ID)
	})
	b.table.ForeignKeys = slices.DeleteFunc(b.table.ForeignKeys, func(k schema.ForeignKey) bool {
		return slices.Contains(k.Columns, column.ID)
	})
	for _, index := range slices.Clone(b.table.Indexes) {
		if b.usesColumn(&index, column.ID) {
			b.removeIndex(index.OID, d)
		}
	}
	b.dropColumnFromViews(b.table, column.Name)
	b.dropColumnFromJoinAliases(column.ID)
	b.table.Columns = slices.DeleteFunc(b.table.Columns, func(c schema.Column) bool { return c.ID == column.ID })
	for _, partition := range b.editor.ListDescendants(b.table) { // Their copies of the column follow.
		if ordinal := partition.FindColumn(column.Name); ordinal >= 0 {
			updateDescriptor(b.statement, partition, func(t *schema.Table) {
				t.Columns[ordinal].Default = ""
				setDefaultDependencies(t)
			})
		}
	}
	b.dropOwnedSequences(column.ID, d)
}

// hasSameEncoding reports whether each stored value of type from is, unchanged, the converted value of type to.
func hasSameEncoding(from, to types.Type) bool {
	fromScale, _, fromMaximum, isFromInteger := from.EscrowRange()
	toScale, _, toMaximum, isToInteger := to.EscrowRange()
	fromLength, isFromLimited := from.MaxLength()
	toLength, isToLimited := to.MaxLength()
	isWiderNumber := isFromInteger && isToInteger && fromScale == toScale && fromMaximum <= toMaximum
	isWiderText := table.IsText(from) && !to.Is(types.Name) && (!isToLimited || isFromLimited && fromLength <= toLength)
	return from.IsExactly(to) || from.StripDomain().IsExactly(to) ||
		!to.HasDomain() && table.HaveEqualKeys(from, to) && (isWiderNumber || isWiderText)
}

// isPlainConversion reports whether using is absent, the column itself, or the column cast to its new type.
func (b *tableBuilder) isPlainConversion(using *pg_query.Node, column *schema.Column) bool {
	cast := using.GetTypeCast()
	if cast != nil && pgerror.Must(plan.ResolveType(b.resolver, cast.TypeName)).IsExactly(column.Type) {
		using = cast.Arg
	}
	return using == nil || slices.Equal(listStrings(using.GetColumnRef().GetFields()), []string{column.Name})
}

func (b *tableBuilder) alterColumnType(name string, definition *pg_query.ColumnDef) {
	column, old := resolveColumn(b.table, name), resolveColumn(b.original, name)
	if _, isConverted := b.change.Conversions[column.ID]; isConverted || !column.Type.IsExactly(old.Type) {
		fail(pgerrcode.FeatureNotSupported, `cannot alter type of column "%s" twice`, name)
	}
	if len(b.listViewsOnColumn(b.original, column.ID)) > 0 {
		fail(pgerrcode.FeatureNotSupported, "cannot alter type of a column used by a view or rule")
	}
	if slices.ContainsFunc(b.table.Triggers, func(t *schema.Trigger) bool { return usesColumnInTrigger(t, column) }) {
		fail(pgerrcode.FeatureNotSupported, "cannot alter type of a column used in a trigger definition")
	}
	if slices.ContainsFunc(b.table.Columns, func(c schema.Column) bool {
		return slices.Contains(listUsedColumns(b.table, c.Generated), column.ID)
	}) {
		fail(pgerrcode.FeatureNotSupported, "cannot alter type of a column used by a generated column")
	}
	if column.Generated != "" && definition.RawDefault != nil {
		fail(pgerrcode.InvalidColumnDefinition, "cannot specify USING when altering type of generated column")
	}
	column.Type = b.resolveColumnType(definition.TypeName)
	checkColumnType(column)
	b.setCollation(column, definition.CollClause)
	b.keepLiteralTypes(column.ID)
	// Another collation can change the results of index expressions and checks.
	keepsValues := hasSameEncoding(old.Type, column.Type) && old.Collation == column.Collation
	if using := definition.RawDefault; !b.isPlainConversion(using, column) || !keepsValues {
		b.addConversion(column, using)
	} else if !column.Type.Is(old.Type) {
		b.invalidateExpressions(column.ID)
	}
	if column.Default != "" && pgerror.Catch(func() { compileValue(b.newScope(), column.Default, column) }) != nil {
		fail(pgerrcode.DatatypeMismatch, `default for column "%s" cannot be cast automatically to type %s`,
			name, column.Type.Base())
	}
	if sequence := b.findOwnedSequence(column); column.Identity != 0 {
		updateDescriptor(b.statement, sequence, func(t *schema.Table) {
			b.setSequenceOptions(t, map[string]*pg_query.Node{
				"as": {Node: &pg_query.Node_TypeName{TypeName: definition.TypeName}},
			})
		})
	}
}

func (b *tableBuilder) addConversion(column *schema.Column, using *pg_query.Node) {
	text := types.QuoteIdentifier(column.Name)
	if using != nil {
		text = b.storeRowExpression(b.original, using, "transform expression")
	}
	scope := b.newScope()
	scope.AddRow(b.original, b.original.Name)
	value, err := scope.CoerceAssignment(pgerror.Must(scope.CompileExpression(parseExpression(text))),
		column.Type, column.Name)
	if pgerror.GetCode(err) == pgerrcode.DatatypeMismatch {
		mismatch := pgerror.New(pgerrcode.DatatypeMismatch, `column "%s" cannot be cast automatically to type %s`,
			column.Name, column.Type.Base())
		mismatch.Hint = `You might need to specify "USING ` + types.QuoteIdentifier(column.Name) + "::" +
			column.Type.String() + `".`
		err = mismatch
	}
	pgerror.Raise(err)
	// Casts depend on the catalog, for reg* types, or on the time and the settings, which schema.Change records.
	b.needsOneTransaction = b.needsOneTransaction || exec.NeedsPlan(value) || exec.Contains(value, func(e exec.Expr) bool {
		call, ok := e.(*exec.Call)
		return ok && call.Function.Volatility != builtin.Immutable || dml.UsesObjectNames(e)
	})
	b.change.Conversions[column.ID], column.Missing, b.needsRewrite = text, nil, true
}

// keepsColumnTypes reports whether the original table has the columns ids, with the same types and collations.
// An expression over them is not validated again: an earlier release may have stored one that this one rejects.
func (b *tableBuilder) keepsColumnTypes(ids []kvrow.ColumnID) bool {
	return b.original != nil && !slices.ContainsFunc(ids, func(id kvrow.ColumnID) bool {
		old, column := b.original.GetColumn(id), b.table.GetColumn(id)
		return old == nil || column == nil || !old.Type.IsExactly(column.Type) || old.Collation != column.Collation
	})
}

// checkColumnTypes validates everything that depends on the types of columns.
func (b *tableBuilder) checkColumnTypes() {
	for _, check := range b.table.Checks {
		if !b.keepsColumnTypes(check.Columns) {
			b.compileCondition(check.Expression, "CHECK")
		}
	}
	for i := range b.table.Indexes {
		index := &b.table.Indexes[i]
		keyColumns := slices.DeleteFunc(index.ListColumnIDs(), func(id kvrow.ColumnID) bool { return id == 0 })
		if !b.keepsColumnTypes(append(keyColumns, b.listExpressionColumns(index)...)) {
			b.resolveIndexTypes(index)
		}
	}
	for _, key := range b.table.ForeignKeys {
		checkForeignKeyTypes(b.table, b.getTable(key.Parent), &key)
	}
	for _, reference := range b.listReferences() {
		checkForeignKeyTypes(reference.Child, b.table, &reference.ForeignKey)
	}
	if column := b.table.GetColumn(b.table.Locality.RegionColumn); column != nil {
		checkRegionColumnType(column)
	}
}
