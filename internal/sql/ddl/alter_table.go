package ddl

import (
	"slices"
	"strings"

	"github.com/jackc/pgerrcode"
	pg_query "github.com/pganalyze/pg_query_go/v6"

	"regionsql/internal/sql/schema"
)

// getCommandPhase orders the commands of one ALTER TABLE as PostgreSQL does.
func getCommandPhase(command *pg_query.AlterTableCmd) int {
	switch command.Subtype {
	case pg_query.AlterTableType_AT_DropColumn, pg_query.AlterTableType_AT_DropConstraint,
		pg_query.AlterTableType_AT_DropNotNull,
		pg_query.AlterTableType_AT_DropIdentity, pg_query.AlterTableType_AT_DropExpression:
		return 0
	case pg_query.AlterTableType_AT_ColumnDefault:
		if command.Def == nil {
			return 0
		}
	case pg_query.AlterTableType_AT_AlterColumnType:
		return 1
	case pg_query.AlterTableType_AT_AddColumn:
		return 2
	}
	return 3
}

// unsupportedCommands are those that PostgreSQL also applies to a relation other than a table.
var unsupportedCommands = map[schema.Kind][]pg_query.AlterTableType{
	schema.ViewKind: {
		pg_query.AlterTableType_AT_ColumnDefault,
		pg_query.AlterTableType_AT_SetRelOptions, pg_query.AlterTableType_AT_ResetRelOptions,
	},
	schema.SequenceKind: {pg_query.AlterTableType_AT_SetLogged, pg_query.AlterTableType_AT_SetUnLogged},
}

func (s *statement) alterTable(alter *pg_query.AlterTableStmt) {
	if alter.Objtype == pg_query.ObjectType_OBJECT_TYPE {
		s.alterComposite(alter)
		return
	} else if first := alter.Cmds[0].GetAlterTableCmd(); first.Subtype == pg_query.AlterTableType_AT_AttachPartition ||
		first.Subtype == pg_query.AlterTableType_AT_DetachPartition {
		s.alterPartitions(alter, first)
		return
	}
	relation := s.resolveAlteredRelation(alter.Relation, alter.Objtype, alter.MissingOk)
	if relation == nil {
		return
	}
	var commands []*pg_query.AlterTableCmd
	var newOwner *pg_query.RoleSpec
	for _, node := range alter.Cmds {
		if command := node.GetAlterTableCmd(); command.Subtype == pg_query.AlterTableType_AT_ChangeOwner {
			newOwner = command.Newowner
		} else {
			commands = append(commands, command)
		}
	}
	for _, command := range commands {
		rejectIf(slices.Contains(unsupportedCommands[relation.Kind], command.Subtype),
			`this change of %s "%s"`, relation.Kind, relation.Name)
		if relation.GetSQLKind() == schema.MaterializedViewKind && !slices.Contains(materializedViewCommands, command.Subtype) {
			fail(pgerrcode.WrongObjectType, `"%s" is not a table`, relation.Name)
		}
	}
	if len(commands) > 0 {
		s.editTable(s.resolveStoredRelation(alter.Relation)).applyCommands(commands)
	}
	if newOwner != nil {
		if relation.Sequence != nil && relation.Sequence.OwnerTable != 0 &&
			s.resolveRole(newOwner).OID != relation.Owner {
			fail(pgerrcode.FeatureNotSupported, `cannot change owner of sequence "%s"`, relation.Name)
		}
		s.changeOwner(relation, s.resolveRole(newOwner))
	}
}

// resolveAlteredRelation returns nil if isOptional applies. ALTER TABLE accepts every kind of relation.
func (s *statement) resolveAlteredRelation(
	name *pg_query.RangeVar, objectType pg_query.ObjectType, isOptional bool,
) (relation *schema.Table) {
	kind, ok := relationKinds[objectType]
	rejectIf(!ok, "this form of ALTER %s", getKeyword(objectType))
	if kind == schema.TableKind {
		kind = anyKind
	}
	s.skipOn(isOptional, undefinedCodes, func() { relation = s.resolveOwnedRelation(name, kind) })
	return relation
}

func (b *tableBuilder) applyCommands(commands []*pg_query.AlterTableCmd) {
	slices.SortStableFunc(commands, func(first, second *pg_query.AlterTableCmd) int {
		return getCommandPhase(first) - getCommandPhase(second)
	})
	var constraints []*pg_query.Constraint
	var set, reset []*pg_query.Node
	for _, command := range commands {
		b.checkCancellation()
		switch command.Subtype {
		case pg_query.AlterTableType_AT_AddColumn:
			column := command.Def.GetColumnDef()
			if !b.skipOn(command.MissingOk, duplicateCodes, func() {
				requireUnusedColumnName(b.table, column.Colname)
			}) {
				b.hideNewColumnFromViews(b.table, column.Colname)
				constraints = append(constraints, mergeEqualKeys(b.addColumn(column))...)
			}
		case pg_query.AlterTableType_AT_AddConstraint:
			constraints = append(constraints, command.Def.GetConstraint())
		case pg_query.AlterTableType_AT_ValidateConstraint:
			b.validatedNames = append(b.validatedNames, command.Name)
		case pg_query.AlterTableType_AT_SetRelOptions:
			set = append(set, command.Def.GetList().Items...)
		case pg_query.AlterTableType_AT_SetOptions, pg_query.AlterTableType_AT_ResetOptions:
			resolveColumn(b.table, command.Name)
			checkColumnOptions(command.Def.GetList().Items)
			set = append(set, b.readLocalityHint(command.Def.GetList().Items)...)
		case pg_query.AlterTableType_AT_ResetRelOptions:
			reset = append(reset, command.Def.GetList().Items...)
		default:
			b.applyCommand(command)
		}
	}
	b.bindGenerations()
	b.addConstraints(constraints)
	for _, name := range b.validatedNames {
		if constraint, _ := resolveConstraint(b.table, name); constraint != nil {
			constraint.NotValid = false
		} else {
			fail(pgerrcode.WrongObjectType, `constraint "%s" of relation "%s" is not a foreign key or check constraint`,
				name, b.table.Name)
		}
	}
	b.setParameters(set, reset)
	b.checkColumnTypes()
	b.checkReplicationUses()
	b.finish()
}

func (b *tableBuilder) applyCommand(command *pg_query.AlterTableCmd) {
	getColumn := func() *schema.Column { return resolveColumn(b.table, command.Name) }
	switch command.Subtype {
	case pg_query.AlterTableType_AT_DropColumn:
		b.skipOn(command.MissingOk, undefinedCodes, func() { b.dropColumn(*getColumn(), isCascade(command.Behavior)) })
	case pg_query.AlterTableType_AT_DropConstraint:
		b.skipOn(command.MissingOk, undefinedCodes, func() {
			b.dropConstraint(command.Name, isCascade(command.Behavior))
		})
	case pg_query.AlterTableType_AT_ColumnDefault:
		b.setDefault(getColumn(), command.Def)
	case pg_query.AlterTableType_AT_SetNotNull:
		getColumn().NotNull = true
	case pg_query.AlterTableType_AT_DropNotNull:
		b.dropNotNull(getColumn())
	case pg_query.AlterTableType_AT_AlterColumnType:
		b.alterColumnType(command.Name, command.Def.GetColumnDef())
	case pg_query.AlterTableType_AT_AddIdentity:
		b.addIdentity(getColumn(), command.Def.GetConstraint())
	case pg_query.AlterTableType_AT_SetIdentity:
		b.alterIdentity(getColumn(), command.Def.GetList().Items)
	case pg_query.AlterTableType_AT_DropIdentity:
		b.skipOn(command.MissingOk, []string{pgerrcode.ObjectNotInPrerequisiteState}, func() {
			b.dropIdentity(getColumn())
		})
	case pg_query.AlterTableType_AT_DropExpression:
		if getColumn().Generated == "" && !command.MissingOk {
			fail(pgerrcode.ObjectNotInPrerequisiteState,
				`column "%s" of relation "%s" is not a stored generated column`, command.Name, b.table.Name)
		}
		getColumn().Generated = ""
	case pg_query.AlterTableType_AT_SetStatistics, pg_query.AlterTableType_AT_SetStorage,
		pg_query.AlterTableType_AT_SetCompression:
		// These tune PostgreSQL's storage and planner, and change no result.
		getColumn()
	case pg_query.AlterTableType_AT_ClusterOn, pg_query.AlterTableType_AT_DropCluster, pg_query.AlterTableType_AT_DropOids:
		// Likewise.
	case pg_query.AlterTableType_AT_SetLogged, pg_query.AlterTableType_AT_SetUnLogged:
		// As in PostgreSQL 15, this leaves a partitioned table as it is.
		if b.table.PartitionKey == nil {
			b.setUnlogged(b.table, command.Subtype == pg_query.AlterTableType_AT_SetUnLogged)
		}
	case pg_query.AlterTableType_AT_EnableRowSecurity, pg_query.AlterTableType_AT_DisableRowSecurity:
		b.table.RowSecurity.IsEnabled = command.Subtype == pg_query.AlterTableType_AT_EnableRowSecurity
	case pg_query.AlterTableType_AT_ForceRowSecurity, pg_query.AlterTableType_AT_NoForceRowSecurity:
		b.table.RowSecurity.IsForced = command.Subtype == pg_query.AlterTableType_AT_ForceRowSecurity
	case pg_query.AlterTableType_AT_ReplicaIdentity:
		b.setReplicaIdentity(command.Def.GetReplicaIdentityStmt())
	default:
		rejectIf(triggerModes[command.Subtype] == "", "the ALTER TABLE command %s", strings.TrimPrefix(command.Subtype.String(), "AT_"))
		b.setTriggerModes(command)
	}
}
