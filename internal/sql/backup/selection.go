package backup

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"
	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/types"
)

// selection adds a database or some tables of a backup to a catalog that is in use. They get new OIDs, in the same order.
// Anything else to which they refer is found by its name. If that is a missing type, routine or sequence, it is added too.
// Its methods fail by pgerror.Raise.
type selection struct {
	*restorePlan
	source *schema.Catalog
	editor *schema.Editor
	// added has the descriptors to add, by their OIDs in the backup. Their references are not yet converted.
	added map[schema.OID]schema.Descriptor
	// oids maps the OIDs of the backup to those of the cluster, or to zero until they are allocated.
	oids map[schema.OID]schema.OID
	// moved has the relations whose schema is Selection.Into.
	moved    map[schema.OID]bool
	warnings []string
}

// trySelection returns the selected tables, or the error that importSelection would have in catalog.
func (p *restorePlan) trySelection(catalog *schema.Catalog) (tables []*schema.Table, err error) {
	relations, err := p.importSelection(catalog.Edit())
	return slices.DeleteFunc(p.manifest.ListRelations(schema.TableKind), func(t *schema.Table) bool { return relations[t.OID] == nil }), err
}

// importSelection returns the added relations by their OIDs in the backup.
func (p *restorePlan) importSelection(editor *schema.Editor) (relations map[schema.OID]*schema.Table, err error) {
	defer pgerror.RecoverRaised(&err)
	s := &selection{
		restorePlan: p, source: p.manifest.Catalog, editor: editor,
		added: map[schema.OID]schema.Descriptor{}, oids: map[schema.OID]schema.OID{}, moved: map[schema.OID]bool{},
	}
	if len(p.Selection.Tables) > 0 {
		s.selectTables()
	} else {
		s.selectDatabase()
	}
	for _, oid := range slices.Sorted(maps.Keys(s.added)) {
		s.resolveReferences(oid)
	}
	for _, oid := range slices.Sorted(maps.Keys(s.oids)) {
		if s.oids[oid] == 0 {
			s.oids[oid] = editor.AllocateOID()
		}
	}
	p.warnings = s.warnings
	return s.putDescriptors(), nil
}

func fail(code, format string, arguments ...any) {
	pgerror.Raise(pgerror.New(code, format, arguments...))
}

func (s *selection) findDatabase(name string) *schema.Database {
	database := s.source.FindDatabase(name)
	if database == nil {
		fail(pgerrcode.InvalidCatalogName, `the backup has no database "%s"`, name)
	}
	return database
}

func (s *selection) selectDatabase() {
	database := s.findDatabase(s.Selection.Database)
	for _, descriptor := range s.source.ListDescriptors() {
		if s.getDatabaseOf(descriptor) != schema.Descriptor(database) {
			continue
		} else if subscription, isSubscription := descriptor.(*schema.Subscription); isSubscription {
			// It would consume the slot of the original.
			s.warnings = append(s.warnings, fmt.Sprintf(`Not restored: the subscription "%s".`, subscription.Name))
		} else {
			s.added[descriptor.GetObject().OID] = schema.Clone(descriptor)
		}
	}
	s.added[database.OID].GetObject().Name = types.TruncateName(cmp.Or(s.Selection.Into, database.Name))
}

// getDatabaseOf returns a database or a role itself.
func (s *selection) getDatabaseOf(descriptor schema.Descriptor) schema.Descriptor {
	if parent := s.source.GetParent(descriptor); parent != nil {
		return s.getDatabaseOf(parent)
	}
	return descriptor
}

func (s *selection) selectTables() {
	for _, name := range s.Selection.Tables {
		parts := pgerror.Must(types.SplitQualifiedName(name))
		var relation *schema.Table
		database := s.findDatabase(cmp.Or(parts[0], s.Selection.Database))
		if namespace := s.source.FindNamespace(database.OID, cmp.Or(parts[1], schema.PublicNamespaceName)); namespace != nil {
			relation = s.source.FindTable(namespace.OID, parts[2])
		}
		if relation == nil || relation.GetSQLKind() != schema.TableKind {
			fail(pgerrcode.UndefinedTable, `the backup has no table %s in the database "%s"`, name, database.Name)
		}
		for _, owner := range append(s.source.ListDescendants(relation), relation) {
			for _, selected := range append(s.source.ListOwnedSequences(owner.OID), owner) {
				s.added[selected.OID], s.moved[selected.OID] = schema.Clone(selected), s.Selection.Into != ""
			}
		}
	}
}

// detachRelation removes what ties relation to tables that are not restored with it, and its storage.
func (s *selection) detachRelation(relation *schema.Table) {
	name := s.source.GetFullName(relation)
	if bound := relation.PartitionBound; bound != nil && s.added[bound.Parent] == nil {
		if relation.PartitionKey != nil {
			pgerror.Raise(pgerror.Unsupported("restoring the partitioned partition %s without its parent", name))
		}
		s.source.DetachFromParent(relation)
		s.warnings = append(s.warnings, fmt.Sprintf("Restored as a separate table: the partition %s.", name))
	}
	relation.ForeignKeys = slices.DeleteFunc(relation.ForeignKeys, func(key schema.ForeignKey) bool {
		if s.added[key.Parent] == nil {
			s.warnings = append(s.warnings, fmt.Sprintf(`Not restored: the foreign key "%s" of %s, because %s is not restored with it.`,
				key.Name, name, s.source.GetFullName(s.source.GetTable(key.Parent))))
		}
		return s.added[key.Parent] == nil
	})
	if len(s.Selection.Tables) > 0 && len(relation.Publications) > 0 {
		relation.Publications, s.warnings = nil, append(s.warnings, fmt.Sprintf("Not restored: the membership of %s in publications.", name))
	}
	if s.Selection.Into != "" && slices.ContainsFunc(relation.Parameters, schema.IsExpiryParameter) {
		relation.Parameters = slices.DeleteFunc(relation.Parameters, schema.IsExpiryParameter)
		s.warnings = append(s.warnings, fmt.Sprintf("Not restored: the ttl of %s, so that the copy keeps its rows.", name))
	}
	if sequence := relation.Sequence; sequence != nil && s.added[sequence.OwnerTable] == nil {
		sequence.OwnerTable, sequence.OwnerColumn = 0, 0
	}
	if relation.Kind != schema.TableKind {
		return
	}
	isLeftOut := func(other *schema.Table) bool {
		return other.PrimaryIndex().Keyspace == relation.PrimaryIndex().Keyspace && (s.added[other.OID] == nil || s.moved[other.OID])
	}
	if slices.ContainsFunc(s.source.ListBaseTables(), isLeftOut) {
		relation.Parameters = slices.DeleteFunc(relation.Parameters, func(p schema.Parameter) bool { return p.Name == "colocate_with" })
	}
	hasConfigurations := len(s.source.ListSearchConfigurations(s.getDatabaseOf(relation).GetObject().OID)) > 0
	for _, column := range relation.Columns {
		if column.Type.Contains(holdsObjectOIDs) || hasConfigurations && column.Type.Contains(types.RegConfig.Is) {
			pgerror.Raise(pgerror.Unsupported(`restoring %s by itself, because its column "%s" holds OIDs that would change`, name, column.Name))
		}
	}
	for i := range relation.Indexes {
		relation.Indexes[i].Keyspace, relation.Indexes[i].StorageID = 0, 0
	}
	relation.RepairState, relation.LastTruncation, relation.CopiedStorageID = schema.RepairState{}, schema.Truncation{}, 0
	relation.PreviousKeyEncodings = nil
}

func holdsObjectOIDs(t types.Type) bool {
	return slices.ContainsFunc([]types.Type{
		types.RegClass, types.RegType, types.RegProc, types.RegProcedure, types.RegNamespace, types.RegRole,
	}, t.Is)
}

// resolveReferences enters each OID of an added descriptor into s.oids.
func (s *selection) resolveReferences(oid schema.OID) {
	descriptor := s.added[oid]
	if relation, isRelation := descriptor.(*schema.Table); isRelation {
		if s.detachRelation(relation); s.moved[oid] {
			relation.Namespace = 0
		}
	}
	schema.ReplaceOIDs(descriptor, s.resolveOID)
	if original := s.source.GetTable(oid); original != nil {
		s.resolveEvaluationDependencies(original)
	}
	if len(s.Selection.Tables) == 0 {
		return
	}
	// A stored expression names a type with its schema.
	texts, database := strings.Join(schema.ListTexts(descriptor), "\n"), s.getDatabaseOf(s.source.GetDescriptor(oid))
	for _, other := range s.source.ListDescriptors() {
		if schema.IsStandaloneType(other) && s.getDatabaseOf(other) == database {
			name := types.QuoteIdentifier(s.source.GetParent(other).GetObject().Name) + "." + types.QuoteIdentifier(other.GetObject().Name)
			if containsName(texts, name) {
				s.resolveOID(other.GetObject().OID)
			}
		}
	}
}

// resolveEvaluationDependencies requires the same meaning of all that has produced the stored results of relation,
// including what only a quoted body names, and what is not declared immutable.
func (s *selection) resolveEvaluationDependencies(relation *schema.Table) {
	for _, result := range relation.ListStoredResults() {
		for _, oid := range s.source.ListEvaluationDependencies(relation, nil, result.Expressions...) {
			resolved := s.resolveOID(oid)
			if old := s.source.GetRoutine(oid); old != nil && s.added[oid] == nil && !s.hasSameDefinition(old, s.editor.GetRoutine(resolved)) {
				failDifferent(old)
			}
		}
		for _, binding := range s.source.ListNameBindings(relation, result.Expressions) {
			if original := s.source.GetDescriptor(binding.Object); schema.GetTypeNamespace(original) != 0 && s.added[binding.Object] == nil {
				s.resolveNamedType(original, s.source.FindTypeUse(relation, nil, result.Expressions, s.source.GetDefinedType(original).Definition.OID))
			}
		}
	}
}

// resolveNamedType takes a type that a quoted body names. Unless that uses whole values, only the selected fields must match.
func (s *selection) resolveNamedType(original schema.Descriptor, use *schema.TypeUse) {
	namesake := s.editor.FindNamesake(s.convertName(original))
	if use.UsesWholeValue || schema.GetTypeNamespace(namesake) == 0 {
		s.resolveOID(original.GetObject().OID)
		return
	}
	fields := s.editor.GetDefinedType(namesake).Definition.Fields
	for _, old := range s.source.GetDefinedType(original).Definition.Fields {
		isSame := func(field types.Field) bool {
			return field.Name == old.Name && s.areTypesCompatible(old.Type, field.Type)
		}
		if slices.Contains(use.FieldNames, old.Name) && !slices.ContainsFunc(fields, isSame) {
			failDifferent(original)
		}
	}
}

func failDifferent(original schema.Descriptor) {
	fail(pgerrcode.DatatypeMismatch, `the %s "%s" of the cluster differs from that of the backup`, schema.GetNoun(original), original.GetObject().Name)
}

func containsName(text, name string) bool {
	return slices.ContainsFunc(strings.Split(text, name)[1:], func(rest string) bool {
		return rest == "" || strings.ContainsAny(rest[:1], "()[, \n:")
	})
}

// resolveOID returns the result of convertOID if that is already known.
func (s *selection) resolveOID(oid schema.OID) schema.OID {
	baseOID := oid & schema.MaxAllocatedOID
	if _, isResolved := s.oids[baseOID]; isResolved {
		return s.convertOID(oid)
	}
	owner := cmp.Or(s.source.GetDescriptor(baseOID), s.source.GetTypeDescriptor(oid))
	switch {
	case oid == schema.RootRoleOID || owner == nil && oid < schema.FirstUserOID:
		s.oids[oid] = oid
	case owner == nil || s.added[owner.GetObject().OID] != nil:
		s.oids[baseOID] = 0
	default:
		s.resolveByName(owner)
	}
	return s.convertOID(oid)
}

// convertOID keeps the offset of a row type.
func (s *selection) convertOID(oid schema.OID) schema.OID {
	return oid&^schema.MaxAllocatedOID | s.oids[oid&schema.MaxAllocatedOID]
}

// resolveByName maps original, which is not selected, to its namesake in the cluster, or else adds it.
func (s *selection) resolveByName(original schema.Descriptor) {
	object := original.GetObject()
	namesake := s.editor.FindNamesake(s.convertName(original))
	relation, _ := original.(*schema.Table)
	switch {
	case namesake != nil:
		s.oids[object.OID] = namesake.GetObject().OID
		if schema.GetNoun(namesake) != schema.GetNoun(original) || !s.isCompatible(original, namesake) {
			failDifferent(original)
		}
		if userType, isUserType := original.(*schema.UserType); isUserType && userType.ArrayOID != 0 {
			s.oids[userType.ArrayOID] = namesake.(*schema.UserType).ArrayOID
		}
	case relation != nil && (relation.Kind == schema.TableKind || relation.Kind == schema.ViewKind),
		s.source.GetParent(original) == nil, s.source.GetNamespace(object.OID) != nil:
		fail(pgerrcode.UndefinedObject, `the restore needs the %s "%s"; create it first`, schema.GetNoun(original), object.Name)
	default:
		s.added[object.OID] = schema.Clone(original)
		s.resolveReferences(object.OID)
	}
}

// convertName returns original with the OIDs that are part of its name resolved.
func (s *selection) convertName(original schema.Descriptor) schema.Descriptor {
	var nameOIDs []schema.OID
	if parent := s.source.GetParent(original); parent != nil {
		nameOIDs = append(nameOIDs, parent.GetObject().OID)
	}
	if routine, isRoutine := original.(*schema.Routine); isRoutine {
		nameOIDs = append(nameOIDs, schema.ListParameterTypes(routine.ListInputs())...)
	}
	return schema.ReplaceOIDs(original, func(oid schema.OID) schema.OID {
		if slices.Contains(nameOIDs, oid) {
			return s.resolveOID(oid)
		}
		return oid
	})
}

// isCompatible reports whether the stored values of a type of the backup are valid, and mean the same, in namesake.
func (s *selection) isCompatible(original, namesake schema.Descriptor) bool {
	if configuration, isConfiguration := original.(*schema.SearchConfiguration); isConfiguration {
		return configuration.HasSameMappings(namesake.(*schema.SearchConfiguration))
	} else if routine, isRoutine := original.(*schema.Routine); isRoutine {
		other := namesake.(*schema.Routine)
		hasSameResult := s.resolveOID(routine.Result) == other.Result && routine.ReturnsSet == other.ReturnsSet && routine.IsProcedure == other.IsProcedure
		return hasSameResult && (routine.Volatility != "immutable" || s.hasSameDefinition(routine, other))
	} else if schema.GetTypeNamespace(original) == 0 {
		return true
	}
	return schema.GetTypeNamespace(namesake) != 0 && s.areTypesCompatible(s.source.GetDefinedType(original), s.editor.GetDefinedType(namesake))
}

// hasSameDefinition applies to immutable functions, whose results may be restored in index entries and partitions.
func (s *selection) hasSameDefinition(old, current *schema.Routine) bool {
	return schema.Equal(schema.ReplaceOIDs(old.GetDefinition(), s.resolveOID), current.GetDefinition())
}

func (s *selection) areTypesCompatible(old, current types.Type) bool {
	if old.Definition == nil || current.Definition == nil {
		return old.IsExactly(current)
	}
	a, b := old.Definition, current.Definition
	if a.Class != b.Class || old.IsArray() != current.IsArray() ||
		slices.ContainsFunc(a.Labels, func(label types.EnumLabel) bool { return !slices.Contains(b.Labels, label) }) {
		return false
	}
	if a.Class == types.DomainClass {
		oldDomain, domain := s.source.GetTypeDescriptor(a.OID).(*schema.UserType).Domain, s.editor.GetTypeDescriptor(b.OID).(*schema.UserType).Domain
		return s.areTypesCompatible(a.BaseType, b.BaseType) && oldDomain.NotNull == domain.NotNull &&
			slices.EqualFunc(oldDomain.Checks, domain.Checks, func(x, y schema.Check) bool {
				return schema.ReplaceOIDsInText(x.Expression, s.resolveOID) == y.Expression && x.NotValid == y.NotValid
			})
	}
	return slices.EqualFunc(a.Fields, b.Fields, func(x, y types.Field) bool {
		return x.ID == y.ID && x.Name == y.Name && s.areTypesCompatible(x.Type, y.Type)
	})
}

func (s *selection) putDescriptors() (relations map[schema.OID]*schema.Table) {
	relations = map[schema.OID]*schema.Table{}
	for _, oid := range slices.Sorted(maps.Keys(s.added)) {
		descriptor := schema.ReplaceOIDs(s.added[oid], s.convertOID)
		if relation, isRelation := descriptor.(*schema.Table); isRelation {
			s.attachRelation(relation, s.source.GetTable(oid))
			relations[oid] = relation
		}
		if namesake := s.editor.FindNamesake(descriptor); namesake != nil {
			err := pgerror.New(pgerrcode.DuplicateObject, `cannot restore the %s "%s": the %s "%s" already has one of its names`,
				schema.GetNoun(descriptor), descriptor.GetObject().Name, schema.GetNoun(namesake), namesake.GetObject().Name)
			err.Hint = "Drop that, or use --into."
			pgerror.Raise(err)
		}
		s.editor.Put(descriptor)
	}
	// A definition contains those of its parts, so each round updates one more level.
	for isChanged := true; isChanged; {
		isChanged = false
		for oid := range s.added {
			descriptor := s.editor.GetDescriptor(s.oids[oid])
			if refreshed := s.editor.RefreshTypes(descriptor); !schema.Equal(descriptor, refreshed) {
				s.editor.Put(refreshed)
				isChanged = true
			}
		}
	}
	return relations
}

// attachRelation gives relation its storage, and its new schema.
func (s *selection) attachRelation(relation, original *schema.Table) {
	stored := s.convertRelation(original)
	relation.Locality, relation.RepairState = stored.Locality, stored.RepairState
	s.nameHomeRegion(relation)
	for i, index := range stored.Indexes {
		relation.Indexes[i].Keyspace, relation.Indexes[i].StorageID, relation.Indexes[i].UpgradedHomes = index.Keyspace, index.StorageID, nil
	}
	if relation.Sequence != nil {
		relation.Sequence.StateID = stored.Sequence.StateID
	}
	if !s.moved[original.OID] {
		return
	}
	var namespace *schema.Namespace
	databaseName := s.getDatabaseOf(original).GetObject().Name
	if database := s.editor.FindDatabase(databaseName); database != nil {
		namespace = s.editor.FindNamespace(database.OID, s.Selection.Into)
	}
	if namespace == nil {
		fail(pgerrcode.InvalidSchemaName, `the restore needs the schema "%s" in the database "%s"; create it first`, s.Selection.Into, databaseName)
	}
	relation.Namespace = namespace.OID
}

func (p *restorePlan) describeSelection(url string) string {
	summary := fmt.Sprintf("Restored %s from %s, as of %s.", english.Plural(len(p.listTables()), "table", ""), url, formatTime(p.manifest.SnapshotTime))
	return strings.Join(slices.Concat([]string{summary}, p.warnings, p.manifest.DescribeMissingRows()), "\n")
}
