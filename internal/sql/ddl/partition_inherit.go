package ddl

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/kvrow"
	"regionsql/internal/sql/exec"
	"regionsql/internal/sql/parse"
	"regionsql/internal/sql/plan"
	"regionsql/internal/sql/schema"
)

// A statement edits only the table that it names. Afterwards each partition receives the difference between its
// parent's old and new descriptor. Its copy of an index, a constraint or a trigger has the original's OID in Inherited.

// propagateToPartitions follows the edits of a statement. Their row work cannot be online, since that has one table.
func (s *statement) propagateToPartitions() {
	for _, oid := range s.editor.ListChanged() {
		if dropped := s.base.GetTable(oid); dropped != nil && dropped.PartitionBound != nil && s.editor.GetTable(oid) == nil {
			if parent := s.editor.GetTable(dropped.PartitionBound.Parent); parent != nil {
				s.removeFromParent(parent, oid)
			}
		}
	}
	s.checkPublishedPartitions()
	changed := s.editor.ListChanged()
	for _, oid := range changed {
		original, edited := s.base.GetTable(oid), s.editor.GetTable(oid)
		if original == nil || edited == nil || edited.PartitionBound != nil && slices.Contains(changed, edited.PartitionBound.Parent) {
			continue
		}
		if edited.PartitionBound != nil {
			s.checkStillInherits(original, edited)
		}
		s.updatePartitions(edited, 1)
	}
}

// checkStillInherits rejects the changes of a partition that only its parent can make.
func (s *statement) checkStillInherits(original, edited *schema.Table) {
	countInherited := func(t *schema.Table) int {
		return len(slices.DeleteFunc(t.ListInheritedOIDs(), func(oid *schema.OID) bool { return *oid == 0 }))
	}
	if countInherited(edited) < countInherited(original) {
		fail(pgerrcode.InvalidTableDefinition, `cannot drop an inherited index, constraint or trigger of relation "%s"`, edited.Name)
	}
	if s.Statement.GetAlterTableStmt() != nil || s.Statement.GetRenameStmt().GetSubname() != "" {
		checkPartitionColumns(s.editor.GetTable(edited.PartitionBound.Parent), edited)
	}
}

// hasOnlyKeyword reports whether the statement names its table with ONLY.
func (s *statement) hasOnlyKeyword() bool {
	name := cmp.Or(s.Statement.GetAlterTableStmt().GetRelation(), s.Statement.GetIndexStmt().GetRelation(),
		s.Statement.GetRenameStmt().GetRelation())
	return name != nil && !name.Inh
}

// hasRecursiveCommand reports whether the statement has an ALTER TABLE command without ONLY that matches.
func (s *statement) hasRecursiveCommand(matches func(*pg_query.AlterTableCmd) bool) bool {
	return !s.hasOnlyKeyword() &&
		slices.ContainsFunc(s.Statement.GetAlterTableStmt().GetCmds(), func(node *pg_query.Node) bool { return matches(node.GetAlterTableCmd()) })
}

func isTriggerModeCommand(command *pg_query.AlterTableCmd) bool {
	_, setsMode := triggerModes[command.Subtype]
	return setsMode
}

// overridesPartitions reports whether the statement sets what a partition may have changed for itself. It then applies
// to the partitions even if it makes no difference to their parent.
func (s *statement) overridesPartitions() bool {
	return s.hasRecursiveCommand(func(command *pg_query.AlterTableCmd) bool {
		return command.Subtype == pg_query.AlterTableType_AT_ColumnDefault || command.Subtype == pg_query.AlterTableType_AT_DropNotNull ||
			isTriggerModeCommand(command)
	})
}

// checkOnlyKeyword rejects a statement with ONLY that needs to change the columns, checks or foreign keys of a partition.
// As in PostgreSQL, dropping an index or a foreign key always drops its copies.
func (b *tableBuilder) checkOnlyKeyword(parent, original *schema.Table) {
	if !b.hasOnlyKeyword() {
		return
	} else if len(b.table.ForeignKeys) > len(original.ForeignKeys) {
		fail(pgerrcode.WrongObjectType, `cannot use ONLY for foreign key on partitioned table "%s"`, parent.Name)
	}
	if b.changesColumnsOrChecks(original) {
		pgerror.Raise(&pgerror.Error{Code: pgerrcode.InvalidTableDefinition, Hint: "Do not specify the ONLY keyword.",
			Message: fmt.Sprintf(`this change of "%s" must be applied to its partition "%s" too`, parent.Name, original.Name)})
	}
}

func (b *tableBuilder) changesColumnsOrChecks(original *schema.Table) bool {
	extractDefinition := func(t *schema.Table) *schema.Table {
		return &schema.Table{
			Columns: slices.DeleteFunc(append([]schema.Column{}, t.Columns...), func(c schema.Column) bool { return c.Hidden }),
			Checks:  slices.DeleteFunc(append([]schema.Check{}, t.Checks...), func(c schema.Check) bool { return c.IsPartitionBound }),
		}
	}
	return len(b.change.Conversions) > 0 || !schema.Equal(extractDefinition(b.table), extractDefinition(original))
}

// checkPartitionPrivileges keeps the owner of parent from putting code into the partition original of another owner.
func (b *tableBuilder) checkPartitionPrivileges(parent, original *schema.Table) {
	isAlteration := b.Statement.GetAlterTableStmt() != nil || b.Statement.GetRenameStmt().GetRelation() != nil
	index := b.Statement.GetIndexStmt()
	// As in PostgreSQL, an index needs no privilege, unless its build may run user-defined code as an unrelated role.
	runsCode := index != nil && !b.editor.HasPrivilegesOf(parent.Owner, b.editor.GetExpressionRole(original)) &&
		b.addsUserDefinedCode(original)
	if b.Statement.GetCreateTrigStmt() != nil && !schema.Equal(b.table, original) {
		b.requirePrivilege(original, schema.CreateTrigger)
	} else if runsCode || isAlteration && b.changesColumnsOrChecks(original) {
		requireOwner(b.statement, original)
	}
}

// addsUserDefinedCode reports whether a row expression that original lacks calls a routine or uses a domain, which can get a check later.
func (b *tableBuilder) addsUserDefinedCode(original *schema.Table) (isFound bool) {
	existingCounts := map[string]int{}
	for _, text := range listRowExpressions(original) {
		existingCounts[*text]++
	}
	for _, text := range listRowExpressions(b.table) {
		if existingCounts[*text]--; existingCounts[*text] >= 0 {
			continue
		}
		scope, tree := b.newRowScope(), parseExpression(*text)
		scope.Environment.OnRoutineUse = func(*pg_query.FuncCall, *schema.Routine) { isFound = true }
		compiled := pgerror.Must(scope.CompileExpression(tree))
		isFound = isFound || exec.Contains(compiled, func(e exec.Expr) bool { return e.Type().ContainsDomain() })
		for _, name := range parse.ListNodes[*pg_query.TypeName](tree) { // Constant folding can remove a cast from compiled.
			isFound = isFound || pgerror.Must(plan.ResolveType(scope.Environment.NewResolver(), name)).ContainsDomain()
		}
	}
	return isFound
}

func (s *statement) updatePartitions(parent *schema.Table, depth int) {
	old := s.base.GetTable(parent.OID)
	if parent.PartitionKey == nil || old == nil {
		return
	} else if depth > maxPartitionDepth {
		fail(pgerrcode.ProgramLimitExceeded, "partitions can be nested at most %d deep", maxPartitionDepth)
	}
	unlisted := schema.Clone(parent)
	unlisted.PartitionKey.Partitions = old.PartitionKey.Partitions
	hasOnlyNewList := schema.Equal(unlisted, old) && s.editor.GetExpiryParameters(parent) == s.base.GetExpiryParameters(old)
	for _, partition := range s.editor.ListPartitions(parent) {
		isAttached := !slices.Contains(old.PartitionKey.Partitions, partition.OID)
		if s.base.GetTable(partition.OID) == nil || hasOnlyNewList && !isAttached && !partition.PartitionBound.IsDefault && !s.overridesPartitions() {
			continue
		}
		if s.rowWork != nil {
			s.partitionWork, s.rowWork = append(s.partitionWork, s.rowWork), nil
		}
		for _, column := range old.Columns {
			if renamed := parent.GetColumn(column.ID); renamed != nil && renamed.Name != column.Name && !isAttached {
				s.renameColumn(partition, column.Name, renamed.Name)
			}
		}
		b := s.editTable(s.editor.GetTable(partition.OID))
		if isAttached {
			b.inheritObjects(parent, new(schema.Table))
			b.followParentParameters(parent, nil)
		} else {
			b.inheritColumns(parent, old)
			b.inheritObjects(parent, old)
			b.inheritLocality(parent, old)
			b.followParentParameters(parent, old)
			b.checkOnlyKeyword(parent, partition)
			b.checkPartitionPrivileges(parent, partition)
		}
		if !schema.Equal(b.table, b.original) || len(b.change.Conversions) > 0 {
			b.finish()
		}
		if s.rowWork != nil {
			s.partitionWork, s.rowWork = append(s.partitionWork, s.rowWork), nil
		}
		s.updatePartitions(s.editor.GetTable(partition.OID), depth+1)
	}
}

func (b *tableBuilder) inheritColumns(parent, old *schema.Table) {
	for _, column := range old.Columns {
		if ordinal := b.table.FindColumn(column.Name); !column.Hidden && parent.GetColumn(column.ID) == nil && ordinal >= 0 {
			b.dropColumn(b.table.Columns[ordinal], b.hasCascade())
		}
	}
	for _, node := range b.Statement.GetAlterTableStmt().GetCmds() {
		if command := node.GetAlterTableCmd(); command.Subtype == pg_query.AlterTableType_AT_AlterColumnType {
			b.applyCommand(command)
		}
	}
	for _, column := range parent.Columns {
		previous := old.GetColumn(column.ID)
		switch {
		case column.Hidden:
		case previous == nil:
			b.inheritNewColumn(parent, &column)
		default:
			own := resolveColumn(b.table, column.Name)
			isSetBy := func(subtype pg_query.AlterTableType) bool {
				return b.hasRecursiveCommand(func(c *pg_query.AlterTableCmd) bool { return c.Subtype == subtype && c.Name == column.Name })
			}
			if column.NotNull != previous.NotNull || isSetBy(pg_query.AlterTableType_AT_DropNotNull) {
				own.NotNull = column.NotNull || slices.Contains(b.table.PrimaryIndex().ListColumnIDs(), own.ID)
			}
			if column.Default != previous.Default && column.Identity == 0 && !b.hasOnlyKeyword() || isSetBy(pg_query.AlterTableType_AT_ColumnDefault) {
				own.Default = column.Default
			}
			own.Generated = column.Generated
		}
	}
	b.checkColumnTypes()
}

func (b *tableBuilder) inheritNewColumn(parent *schema.Table, source *schema.Column) {
	b.hideNewColumnFromViews(b.table, source.Name)
	column := b.copyColumn(source, likeDefaults|likeGenerated)
	column.Default = source.Default // That of an identity column fills the existing rows.
	b.initializeExistingRows(column)
	for _, sequence := range b.editor.ListOwnedSequences(parent.OID) {
		if sequence.Sequence.OwnerColumn == source.ID {
			b.change.Sequences[column.ID] = sequence
		}
	}
}

func mapColumnIDs(parent, partition *schema.Table) map[kvrow.ColumnID]kvrow.ColumnID {
	ids := map[kvrow.ColumnID]kvrow.ColumnID{}
	for i, ordinal := range parent.MapColumns(partition) {
		if ordinal >= 0 {
			ids[parent.Columns[i].ID] = partition.Columns[ordinal].ID
		}
	}
	return ids
}

func translateIDs(source []kvrow.ColumnID, ids map[kvrow.ColumnID]kvrow.ColumnID) (translated []kvrow.ColumnID) {
	for _, id := range source {
		translated = append(translated, ids[id])
	}
	return translated
}

// matchesIndex reports whether index, of partition, can stand for model, of parent.
func matchesIndex(parent *schema.Table, model *schema.Index, partition *schema.Table, index *schema.Index) bool {
	ids := mapColumnIDs(parent, partition)
	isSameColumn := func(a, b schema.IndexColumn) bool {
		return ids[a.Column] == b.Column && a.Expression == b.Expression && a.OperatorClass == b.OperatorClass
	}
	return !index.Hidden && slices.EqualFunc(model.Columns, index.Columns, isSameColumn) && slices.Equal(translateIDs(model.Include, ids), index.Include) &&
		model.Unique == index.Unique && model.NullsNotDistinct == index.NullsNotDistinct && model.IsInverted == index.IsInverted &&
		model.Predicate == index.Predicate && (model.ConstraintOID == 0 || index.ConstraintOID != 0)
}

// inheritObjects gives the partition what parent has and old lacks, and removes what parent has lost.
func (b *tableBuilder) inheritObjects(parent, old *schema.Table) {
	ids := mapColumnIDs(parent, b.table)
	b.inheritIndexes(parent, old, ids)
	b.inheritChecks(parent, ids)
	b.inheritForeignKeys(parent, ids)
	b.inheritTriggers(parent, old, ids)
	b.updatePartitionCheck(parent)
}

func (b *tableBuilder) inheritIndexes(parent, old *schema.Table, ids map[kvrow.ColumnID]kvrow.ColumnID) {
	hasIndex := func(t *schema.Table, oid schema.OID) bool {
		return slices.ContainsFunc(t.Indexes, func(index schema.Index) bool { return index.OID == oid })
	}
	for _, index := range slices.Clone(b.table.Indexes) {
		if index.Inherited != 0 && !hasIndex(parent, index.Inherited) {
			b.removeIndex(index.OID, &dropper{b.statement, "index " + index.Name, b.hasCascade()})
		}
	}
	for i, model := range schema.Clone(parent).Indexes {
		if model.Hidden || hasIndex(old, model.OID) || old.OID != 0 && b.hasOnlyKeyword() {
			continue
		}
		findMatch := func() int {
			return slices.IndexFunc(b.table.Indexes, func(index schema.Index) bool {
				return index.Inherited == 0 && matchesIndex(parent, &parent.Indexes[i], b.table, &index)
			})
		}
		if model.Comment = ""; findMatch() < 0 {
			b.copyIndex(model, i == 0, ids)
		}
		b.table.Indexes[findMatch()].Inherited = model.OID
	}
}

func (b *tableBuilder) inheritChecks(parent *schema.Table, ids map[kvrow.ColumnID]kvrow.ColumnID) {
	b.table.Checks = slices.DeleteFunc(b.table.Checks, func(own schema.Check) bool {
		return own.Inherited != 0 && !slices.ContainsFunc(parent.Checks, func(model schema.Check) bool { return model.OID == own.Inherited })
	})
	for _, model := range parent.Checks {
		if model.IsPartitionBound {
			continue
		}
		position := slices.IndexFunc(b.table.Checks, func(own schema.Check) bool { return own.Inherited == model.OID || own.Name == model.Name })
		if position < 0 {
			b.requireUnusedConstraintName(model.Name)
			position, b.table.Checks = len(b.table.Checks), append(b.table.Checks, schema.Check{Expression: model.Expression,
				Constraint: schema.Constraint{OID: b.allocateOID(), Columns: translateIDs(model.Columns, ids), NotValid: model.NotValid && b.original != nil}})
		}
		own := &b.table.Checks[position]
		if own.Inherited == 0 && own.Expression != model.Expression {
			fail(pgerrcode.DatatypeMismatch, `child table "%s" has different definition for check constraint "%s"`, b.table.Name, model.Name)
		}
		own.Inherited, own.Name, own.NotValid = model.OID, model.Name, own.NotValid && model.NotValid
	}
}

func (b *tableBuilder) inheritForeignKeys(parent *schema.Table, ids map[kvrow.ColumnID]kvrow.ColumnID) {
	b.table.ForeignKeys = slices.DeleteFunc(b.table.ForeignKeys, func(own schema.ForeignKey) bool {
		return own.Inherited != 0 && !slices.ContainsFunc(parent.ForeignKeys, func(model schema.ForeignKey) bool { return model.OID == own.Inherited })
	})
	for _, model := range parent.ForeignKeys {
		copied := model
		copied.Constraint, copied.SharedRegion = schema.Constraint{Columns: translateIDs(model.Columns, ids)}, schema.SharedRegion{}
		position := slices.IndexFunc(b.table.ForeignKeys, func(own schema.ForeignKey) bool {
			inherited := own.Inherited
			own.Constraint, own.SharedRegion = schema.Constraint{Columns: own.Columns}, schema.SharedRegion{}
			return inherited == model.OID || inherited == 0 && reflect.DeepEqual(own, copied)
		})
		if position < 0 {
			if copied.OID, copied.Name, copied.NotValid = b.allocateOID(), model.Name, model.NotValid && b.original != nil; b.isConstraintNameUsed(model.Name) {
				copied.Name = generateName(b.table.Name, b.listColumnNames(copied.Columns), "fkey", b.isConstraintNameUsed)
			}
			position, b.table.ForeignKeys = len(b.table.ForeignKeys), append(b.table.ForeignKeys, copied)
		}
		own := &b.table.ForeignKeys[position]
		own.Inherited, own.NotValid = model.OID, own.NotValid && model.NotValid
	}
}

func (b *tableBuilder) inheritTriggers(parent, old *schema.Table, ids map[kvrow.ColumnID]kvrow.ColumnID) {
	existing := slices.Clone(b.table.Triggers)
	b.table.Triggers = slices.DeleteFunc(b.table.Triggers, func(own *schema.Trigger) bool { return own.Inherited != 0 })
	for _, copied := range schema.Clone(parent).Triggers {
		if !copied.IsRowLevel {
			continue
		}
		previous, constraint := old.GetTrigger(copied.OID), copied.Constraint
		copied.Inherited, copied.Columns, copied.Comment = copied.OID, translateIDs(copied.Columns, ids), ""
		if position := slices.IndexFunc(existing, func(own *schema.Trigger) bool { return own.Inherited == copied.Inherited }); position >= 0 {
			own := existing[position]
			setsMode := func(c *pg_query.AlterTableCmd) bool {
				return isTriggerModeCommand(c) && cmp.Or(c.Name, copied.Name) == copied.Name
			}
			copied.OID, copied.Constraint, copied.Comment = own.OID, own.Constraint, own.Comment
			if previous.Mode == copied.Mode && !b.hasRecursiveCommand(setsMode) || b.hasOnlyKeyword() {
				copied.Mode = own.Mode
			}
		} else if copied.OID = b.allocateOID(); constraint != nil {
			constraint.OID = b.allocateOID()
		}
		requireUnusedTriggerName(b.table, copied.Name)
		b.table.Triggers = append(b.table.Triggers, copied)
	}
	sortTriggers(b.table)
}

// updatePartitionCheck makes the partition's check enforce its bound and those of its ancestors. Only a new partition
// narrows the bounds of others, so only then does the check get a new OID, for which the rows are validated.
func (b *tableBuilder) updatePartitionCheck(parent *schema.Table) {
	text := b.formatBoundCondition(parent, b.table.PartitionBound)
	if outer := parent.FindPartitionCheck(); outer != nil {
		text = fmt.Sprintf("(%s) AND %s", outer.Expression, text)
	}
	if b.table.FindPartitionCheck() == nil {
		b.table.Checks = append(b.table.Checks, schema.Check{IsPartitionBound: true})
	}
	check, commands := b.table.FindPartitionCheck(), b.Statement.GetAlterTableStmt().GetCmds()
	addsPartition := b.Statement.GetCreateStmt() != nil || len(commands) > 0 && commands[0].GetAlterTableCmd().Subtype == pg_query.AlterTableType_AT_AttachPartition
	if text = formatExpression(parseExpression(text)); text != check.Expression && addsPartition {
		check.OID = b.allocateOID()
	}
	check.Expression, check.Columns = text, listUsedColumns(b.table, text)
}

func (s *statement) runPartitionWork() {
	if len(s.partitionWork) > 0 {
		s.ensurePartitions()
	}
	for _, s.rowWork = range s.partitionWork {
		s.runRowWork()
		s.recordFill()
	}
}

// checkPublishedPartitions rejects a publication that would have to present the changes of a partition as its parent's.
func (s *statement) checkPublishedPartitions() {
	for _, publication := range s.editor.ListPublications(s.resolver.Database) {
		if !publication.UsesPartitionRoot {
			continue
		}
		for _, relation := range s.editor.ListTables(publication.Database) {
			_, isPublished := publication.FindEntry(s.editor.Catalog, relation)
			rejectIf(isPublished && relation.PartitionBound != nil && relation.FindPublicationEntry(publication.OID) < 0,
				"publish_via_partition_root with a partitioned table")
		}
	}
}
