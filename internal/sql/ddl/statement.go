package ddl

import (
	"context"
	"maps"
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/clusterid"
	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/sql/schema"
	"regionsql/internal/sql/table"
)

// errChangeInProgress is returned for an edit that touches a table with a schema.Change.
var errChangeInProgress = &pgerror.Error{Code: pgerrcode.ObjectInUse,
	Message: "another schema change of the table is in progress",
	Hint:    "Retry later, or run the statement outside a transaction block, where it waits."}

var errConcurrentChange = pgerror.New(pgerrcode.ObjectInUse,
	"the schema change was rolled back because of a concurrent schema change")

// statement is one run of a schema change. Its Environment resolves names in editor.
type statement struct {
	// literalUsers caches listLiteralUsers.
	literalUsers []schema.Descriptor
	Request
	manager  *Manager
	command  *Command
	base     *schema.Catalog
	editor   *schema.Editor
	resolver *schema.Resolver
	user     schema.OID
	result   Result
	// rowWork is set if the edits need a pass over the rows of a table.
	rowWork *rowWork
	// partitionWork replaces rowWork if the statement changes a table together with its partitions.
	partitionWork []*rowWork
	// runQuery is set by CREATE TABLE AS, ALTER DOMAIN and requireNoRows. It is not called when the edits are repeated on a newer catalog.
	runQuery func()
	// emptiedTables lists the tables that CREATE TABLE or TRUNCATE has given empty storage.
	emptiedTables []schema.OID
	// choices logs the results of choose; choiceCount of them have been used in this run.
	choices     []any
	choiceCount int
	generateOID func() schema.OID
}

func fail(code, format string, arguments ...any) {
	pgerror.Raise(pgerror.New(code, format, arguments...))
}

// rejectIf raises 0A000 for the feature that format names.
func rejectIf(isUsed bool, format string, arguments ...any) {
	if isUsed {
		pgerror.Raise(pgerror.Unsupported(format, arguments...))
	}
}

// checkCancellation belongs in each loop whose length the user controls.
func (s *statement) checkCancellation() { pgerror.Raise(context.Cause(s.Context.Ctx)) }

func (s *statement) allocateOID() schema.OID {
	oid := choose(s, s.generateOID)
	if oid > schema.MaxAllocatedOID {
		fail(pgerrcode.ProgramLimitExceeded, "the cluster has allocated all %d object identifiers", schema.MaxAllocatedOID)
	}
	s.editor.MarkAllocated(oid)
	return oid
}

func (s *statement) addNotice(code, format string, arguments ...any) {
	s.result.Notices = append(s.result.Notices, pgerror.New(code, format, arguments...))
}

// skipOn calls resolve. If isOptional is set and resolve raises one of codes, skipOn turns that into a
// notice and returns true. It implements IF EXISTS and IF NOT EXISTS.
func (s *statement) skipOn(isOptional bool, codes []string, resolve func()) bool {
	err := pgerror.Catch(resolve)
	if sqlError, ok := err.(*pgerror.Error); ok && isOptional && slices.Contains(codes, sqlError.Code) {
		code := pgerrcode.SuccessfulCompletion
		if slices.Contains(duplicateCodes, sqlError.Code) {
			code = sqlError.Code
		}
		s.addNotice(code, "%s, skipping", sqlError.Message)
		return true
	}
	pgerror.Raise(err)
	return false
}

var (
	undefinedCodes = []string{pgerrcode.UndefinedTable, pgerrcode.UndefinedColumn, pgerrcode.UndefinedObject,
		pgerrcode.InvalidSchemaName, pgerrcode.InvalidCatalogName}
	duplicateCodes = []string{pgerrcode.DuplicateTable, pgerrcode.DuplicateColumn, pgerrcode.DuplicateSchema}
)

// updateDescriptor replaces the current version of descriptor by a copy that modify has changed.
func updateDescriptor[T schema.Descriptor](s *statement, descriptor T, modify func(T)) T {
	s.checkCancellation()
	clone := schema.Clone(s.editor.GetDescriptor(descriptor.GetObject().OID)).(T)
	modify(clone)
	s.editor.Put(clone)
	return clone
}

func (s *statement) requireImplicit(command string) {
	if !s.IsImplicit {
		fail(pgerrcode.ActiveSQLTransaction, "%s cannot run inside a transaction block", command)
	}
}

// checkNoChangeInProgress raises errChangeInProgress if the statement changed a table that has a
// schema.Change. Dropping that table is allowed.
func (s *statement) checkNoChangeInProgress() {
	for _, oid := range s.editor.ListChanged() {
		if changed := s.editor.GetTable(oid); changed != nil && changed.Change != nil {
			pgerror.Raise(errChangeInProgress)
		}
	}
}

func (s *statement) save() {
	s.ensurePartitions()
	s.reportChangedRelations()
	pgerror.Raise(s.manager.saveEdits(s.Context.Ctx, s.Context.Txn, s.base, s.editor))
}

func (s *statement) reportChangedRelations() {
	isNew := func(oid schema.OID) bool { return s.base.GetTable(oid) == nil }
	s.result.ChangedRelations = slices.DeleteFunc(s.editor.ListChanged(), isNew)
	locked := s.editor.ListChanged()
	for _, oid := range s.editor.ListChanged() {
		original, edited := s.base.GetTable(oid), s.editor.GetTable(oid)
		locked = appendParentsOfExtraKeys(appendParentsOfExtraKeys(locked, original, edited), edited, original)
	}
	s.result.LockedRelations = slices.DeleteFunc(locked, isNew)
}

// appendParentsOfExtraKeys appends the parent of each foreign key of child that other lacks. Either may be nil.
func appendParentsOfExtraKeys(parents []schema.OID, child, other *schema.Table) []schema.OID {
	if child == nil {
		return parents
	}
	for _, key := range child.ListEnforcedForeignKeys() {
		isSame := func(otherKey schema.ForeignKey) bool { return otherKey.OID == key.OID }
		if other == nil || !slices.ContainsFunc(other.ListEnforcedForeignKeys(), isSame) {
			parents = append(parents, key.Parent)
		}
	}
	return parents
}

// ensurePartitions creates the partitions of the edited tables.
func (s *statement) ensurePartitions() {
	var relations []*schema.Table
	for _, oid := range s.editor.ListChanged() {
		relations = append(relations, listVersions(s.editor.GetTable(oid))...)
	}
	pgerror.Raise(EnsurePartitions(s.Context.Ctx, s.manager.store, relations, s.Environment.Regions))
}

// EnsurePartitions creates the regional partitions that relations need in regions.
func EnsurePartitions(ctx context.Context, store kv.Store, relations []*schema.Table, regions []string) error {
	var partitions []kvkey.Partition
	for _, relation := range relations {
		for _, partition := range table.NewLayout(relation, regions).ListPartitions() {
			if partition.Home != clusterid.GlobalHome && !slices.Contains(partitions, partition) {
				partitions = append(partitions, partition)
			}
		}
	}
	if len(partitions) == 0 {
		return nil
	}
	return store.EnsurePartitions(ctx, partitions)
}

// listVersions returns relation, which may be nil, and the descriptors within its schema.Change.
func listVersions(relation *schema.Table) (versions []*schema.Table) {
	if relation == nil {
		return nil
	}
	if relation.Change != nil {
		versions = append(slices.Collect(maps.Values(relation.Change.Sequences)), relation.Change.Target)
	}
	return append(versions, relation)
}
