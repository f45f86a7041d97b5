package ddl

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// This file defines partition keys and bounds. partition_inherit.go keeps the partitions in line with their parents.

// maxPartitionDepth bounds the levels of partitioning, and maxPartitionCount the partitions of one table.
const maxPartitionDepth, maxPartitionCount = 16, 4096

func (b *tableBuilder) setPartitionKey(specification *pg_query.PartitionSpec) {
	rejectIf(specification.Strategy == pg_query.PartitionStrategy_PARTITION_STRATEGY_HASH, "hash partitioning")
	key := &schema.PartitionKey{IsRange: specification.Strategy == pg_query.PartitionStrategy_PARTITION_STRATEGY_RANGE}
	if !key.IsRange && len(specification.PartParams) > 1 {
		fail(pgerrcode.InvalidObjectDefinition, `cannot use "list" partition strategy with more than one column`)
	} else if len(specification.PartParams) > maxIndexColumns {
		fail(pgerrcode.TooManyColumns, "cannot partition using more than %d columns", maxIndexColumns)
	}
	for _, node := range specification.PartParams {
		element := node.GetPartitionElem()
		text := types.QuoteIdentifier(element.Name)
		if element.Expr != nil {
			text = b.storeExpression(element.Expr, "partition key expression")
		} else if b.table.FindColumn(element.Name) < 0 {
			fail(pgerrcode.UndefinedColumn, `column "%s" named in partition key does not exist`, element.Name)
		}
		keyType := b.resolveKeyType(schema.IndexColumn{Expression: text})
		checkCollation(element.Collation, keyType)
		checkOperatorClass(&schema.Index{Columns: make([]schema.IndexColumn, 1)}, 0, keyType)
		for _, id := range listUsedColumns(b.table, text) {
			if b.table.GetColumn(id).Generated != "" {
				fail(pgerrcode.InvalidObjectDefinition, "cannot use generated column in partition key")
			}
		}
		key.Expressions = append(key.Expressions, text)
	}
	b.table.PartitionKey = key
}

// checkPartitionKey completes each edit of a partitioned table.
func (b *tableBuilder) checkPartitionKey() {
	expressions := b.table.PartitionKey.Expressions
	if b.original != nil {
		for _, id := range listUsedColumns(b.original, expressions...) {
			if old, column := b.original.GetColumn(id), b.table.GetColumn(id); column == nil || !column.Type.IsExactly(old.Type) || b.isConverted(id) {
				fail(pgerrcode.InvalidTableDefinition, `cannot alter column "%s" because it is part of the partition key of relation "%s"`,
					old.Name, b.table.Name)
			}
		}
	}
	for _, index := range b.table.Indexes {
		lacksKey := func(expression string) bool {
			ids := listUsedColumns(b.table, expression)
			return parseExpression(expression).GetColumnRef() == nil || !slices.Contains(index.ListColumnIDs(), ids[0])
		}
		if index.Unique && !index.Hidden && slices.ContainsFunc(expressions, lacksKey) {
			fail(pgerrcode.FeatureNotSupported, "unique constraint on partitioned table must include all partitioning columns")
		}
	}
}

func (s *statement) resolvePartitionedTable(name *pg_query.RangeVar) *schema.Table {
	parent := s.resolveOwnedRelation(name, schema.TableKind)
	if parent.PartitionKey == nil {
		fail(pgerrcode.InvalidObjectDefinition, `"%s" is not partitioned`, parent.Name)
	}
	return parent
}

// storeBoundValue returns the stored form of node as a value of type t.
func (s *statement) storeBoundValue(node *pg_query.Node, t types.Type, isRange bool) string {
	name := strings.ToUpper(strings.Join(listStrings(node.GetColumnRef().GetFields()), "."))
	if isRange && (name == schema.MinimumBound || name == schema.MaximumBound) {
		return name
	} else if len(parse.ListNodes[*pg_query.ColumnRef](node))+len(parse.ListNodes[*pg_query.SubLink](node)) > 0 {
		fail(pgerrcode.FeatureNotSupported, "cannot use column reference or subquery in partition bound expression")
	}
	rejectParameters(node)
	scope := s.newScope()
	scope.Environment.HasBoundCalls = false
	value := pgerror.Must(pgerror.Must(scope.CompileAssignment(node, t, "partition bound")).Eval(scope.NewState(s.Context)))
	if value.IsNull() && isRange {
		fail(pgerrcode.InvalidObjectDefinition, "cannot specify NULL in range bound")
	} else if value.IsNull() {
		return schema.NullBound
	}
	return formatTypedLiteral(types.FormatText(nil, t, value), t.Base().WithoutModifier())
}

// addPartition returns the bound of a new partition of parent, and makes parent list it.
func (s *statement) addPartition(parent, partition *schema.Table, specification *pg_query.PartitionBoundSpec) *schema.PartitionBound {
	key, bound := parent.PartitionKey, &schema.PartitionBound{Parent: parent.OID, IsDefault: specification.IsDefault}
	if partition.IsTemporary() != parent.IsTemporary() {
		fail(pgerrcode.WrongObjectType, `cannot create a %s relation as partition of %s relation "%s"`,
			describePersistence(partition), describePersistence(parent), parent.Name)
	}
	if strategy := map[bool]string{false: "list", true: "range"}[key.IsRange]; !bound.IsDefault && specification.Strategy != strategy[:1] {
		fail(pgerrcode.InvalidTableDefinition, "invalid bound specification for a %s partition", strategy)
	} else if len(key.Partitions) == maxPartitionCount {
		fail(pgerrcode.ProgramLimitExceeded, "a table can have at most %d partitions", maxPartitionCount)
	}
	b := &tableBuilder{statement: s, table: parent}
	storeValue := func(node *pg_query.Node, position int) string {
		return s.storeBoundValue(node, b.resolveKeyType(schema.IndexColumn{Expression: key.Expressions[position]}), key.IsRange)
	}
	storeLimit := func(nodes []*pg_query.Node, keyword string) (values []string) {
		if len(nodes) != len(key.Expressions) {
			fail(pgerrcode.InvalidTableDefinition, "%s must specify exactly one value per partitioning column", keyword)
		}
		for i, node := range nodes {
			if values = append(values, storeValue(node, i)); i > 0 && isInfiniteBound(values[i-1]) && values[i] != values[i-1] {
				fail(pgerrcode.DatatypeMismatch, "every bound following %s must also be %[1]s", values[i-1])
			}
		}
		return values
	}
	for _, node := range specification.Listdatums {
		if value := storeValue(node, 0); !slices.Contains(bound.Values, value) {
			bound.Values = append(bound.Values, value)
		}
	}
	if key.IsRange && !bound.IsDefault {
		bound.From, bound.To = storeLimit(specification.Lowerdatums, "FROM"), storeLimit(specification.Upperdatums, "TO")
	}
	s.checkBound(parent, partition.Name, bound)
	updateDescriptor(s, parent, func(t *schema.Table) { t.PartitionKey.Partitions = append(t.PartitionKey.Partitions, partition.OID) })
	return bound
}

func isInfiniteBound(value string) bool {
	return value == schema.MinimumBound || value == schema.MaximumBound
}

func (s *statement) checkBound(parent *schema.Table, name string, bound *schema.PartitionBound) {
	values := pgerror.Must(plan.EvaluateBound(s.Environment, bound))
	if len(values.From) > 0 && slices.CompareFunc(values.From, values.To, plan.BoundValue.Compare) >= 0 {
		fail(pgerrcode.InvalidObjectDefinition, `empty range bound specified for partition "%s"`, name)
	}
	for _, sibling := range s.editor.ListPartitions(parent) {
		switch other := sibling.PartitionBound; {
		case bound.IsDefault && other.IsDefault:
			fail(pgerrcode.InvalidObjectDefinition, `partition "%s" conflicts with existing default partition "%s"`, name, sibling.Name)
		case !bound.IsDefault && !other.IsDefault && values.Overlaps(pgerror.Must(plan.EvaluateBound(s.Environment, other))):
			fail(pgerrcode.InvalidObjectDefinition, `partition "%s" would overlap partition "%s"`, name, sibling.Name)
		}
	}
}

// formatBoundCondition returns a condition, which is never NULL, for the rows of parent within bound.
func (s *statement) formatBoundCondition(parent *schema.Table, bound *schema.PartitionBound) string {
	keys := slices.Clone(parent.PartitionKey.Expressions)
	for i := range keys {
		keys[i] = "(" + keys[i] + ")"
	}
	switch values := slices.DeleteFunc(slices.Clone(bound.Values), func(value string) bool { return value == schema.NullBound }); {
	case bound.IsDefault:
		conditions := []string{"false"}
		for _, sibling := range s.editor.ListPartitions(parent) {
			if other := sibling.PartitionBound; other != nil && !other.IsDefault {
				conditions = append(conditions, s.formatBoundCondition(parent, other))
			}
		}
		return "NOT (" + strings.Join(conditions, " OR ") + ")"
	case bound.From != nil:
		return "(" + strings.Join(keys, " IS NOT NULL AND ") + " IS NOT NULL AND " + formatLimitCondition(keys, bound.From, ">=", ">", "true", "false") +
			" AND " + formatLimitCondition(keys, bound.To, "<", "<=", "false", "true") + ")"
	case len(values) == 0:
		return keys[0] + " IS NULL"
	case len(values) < len(bound.Values):
		return "(" + keys[0] + " IS NULL OR " + keys[0] + " IN (" + strings.Join(values, ", ") + "))"
	default:
		return "(" + keys[0] + " IS NOT NULL AND " + keys[0] + " IN (" + strings.Join(values, ", ") + "))"
	}
}

// formatLimitCondition compares keys with the finite values of limit. The operator and the result without such values
// depend on whether MAXVALUE follows.
func formatLimitCondition(keys, limit []string, operator, maximumOperator, minimumResult, maximumResult string) string {
	count, result := len(limit), minimumResult
	if infinite := slices.IndexFunc(limit, isInfiniteBound); infinite >= 0 {
		if count = infinite; limit[infinite] == schema.MaximumBound {
			operator, result = maximumOperator, maximumResult
		}
	}
	if count == 0 {
		return result
	}
	return "(" + strings.Join(keys[:count], ", ") + ") " + operator + " (" + strings.Join(limit[:count], ", ") + ")"
}

// startPartition gives a new table the columns of its parent, and returns that.
func (b *tableBuilder) startPartition(create *pg_query.CreateStmt) *schema.Table {
	parent := b.resolvePartitionedTable(create.InhRelations[0].GetRangeVar())
	for _, column := range parent.Columns {
		if !column.Hidden {
			b.copyColumn(&column, likeDefaults|likeGenerated).Comment = ""
		}
	}
	b.table.PartitionBound = b.addPartition(parent, b.table, create.Partbound)
	return b.editor.GetTable(parent.OID)
}

// alterPartitions runs ATTACH PARTITION or DETACH PARTITION on the table or index of alter.
func (s *statement) alterPartitions(alter *pg_query.AlterTableStmt, command *pg_query.AlterTableCmd) {
	definition := command.Def.GetPartitionCmd()
	if alter.Objtype == pg_query.ObjectType_OBJECT_INDEX {
		s.attachIndex(alter.Relation, definition.Name)
		return
	} else if s.resolveAlteredRelation(alter.Relation, alter.Objtype, alter.MissingOk) == nil {
		return
	}
	parent := s.resolvePartitionedTable(alter.Relation)
	if command.Subtype == pg_query.AlterTableType_AT_DetachPartition {
		s.detachPartition(parent, s.resolveRelation(definition.Name, schema.TableKind))
		return
	}
	partition := s.resolveOwnedRelation(definition.Name, schema.TableKind)
	if partition.PartitionBound != nil {
		fail(pgerrcode.WrongObjectType, `"%s" is already a partition`, partition.Name)
	} else if partition == parent || slices.Contains(s.editor.ListDescendants(partition), parent) {
		fail(pgerrcode.DuplicateTable, "circular inheritance not allowed")
	}
	checkPartitionColumns(parent, partition)
	bound := s.addPartition(parent, partition, definition.Bound)
	updateDescriptor(s, partition, func(t *schema.Table) { t.PartitionBound = bound })
}

func checkPartitionColumns(parent, partition *schema.Table) {
	for _, column := range partition.Columns {
		if !column.Hidden && parent.FindColumn(column.Name) < 0 {
			fail(pgerrcode.DatatypeMismatch, `table "%s" contains column "%s" not found in parent "%s"`, partition.Name, column.Name, parent.Name)
		}
	}
	for i, ordinal := range parent.MapColumns(partition) {
		switch column := parent.Columns[i]; {
		case column.Hidden:
		case ordinal < 0:
			fail(pgerrcode.DatatypeMismatch, `child table is missing column "%s"`, column.Name)
		case !column.Type.IsExactly(partition.Columns[ordinal].Type):
			fail(pgerrcode.DatatypeMismatch, `child table "%s" has different type for column "%s"`, partition.Name, column.Name)
		case column.NotNull && !partition.Columns[ordinal].NotNull:
			fail(pgerrcode.DatatypeMismatch, `column "%s" in child table must be marked NOT NULL`, column.Name)
		case column.Generated != partition.Columns[ordinal].Generated:
			fail(pgerrcode.DatatypeMismatch, `column "%s" in child table has a conflicting generation expression`, column.Name)
		}
	}
}

func (s *statement) removeFromParent(parent *schema.Table, partition schema.OID) {
	updateDescriptor(s, parent, func(t *schema.Table) {
		t.PartitionKey.Partitions = slices.DeleteFunc(t.PartitionKey.Partitions, func(oid schema.OID) bool { return oid == partition })
	})
}

func (s *statement) detachPartition(parent, partition *schema.Table) {
	if partition.PartitionBound == nil || partition.PartitionBound.Parent != parent.OID {
		fail(pgerrcode.UndefinedTable, `relation "%s" is not a partition of relation "%s"`, partition.Name, parent.Name)
	}
	s.removeFromParent(parent, partition.OID)
	updateDescriptor(s, partition, s.editor.DetachFromParent)
}

// attachIndex implements ALTER INDEX ... ATTACH PARTITION.
func (s *statement) attachIndex(parentName, name *pg_query.RangeVar) {
	parent, partition := s.resolveOwnedIndex(parentName), s.resolveOwnedIndex(name)
	model, index := parent.FindIndex(parentName.Relname), partition.FindIndex(name.Relname)
	if partition.PartitionBound == nil || partition.PartitionBound.Parent != parent.OID || !matchesIndex(parent, model, partition, index) {
		fail(pgerrcode.InvalidObjectDefinition, `cannot attach index "%s" as a partition of index "%s"`, index.Name, model.Name)
	}
	updateDescriptor(s, partition, func(t *schema.Table) { t.FindIndex(index.Name).Inherited = model.OID })
}
