package schema

import (
	"encoding/binary"
	"maps"
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// A schema change conflicts with a transaction if it writes one of the rows of UsedObjects.ListKeys. A
// transaction also relies on what does not exist: a further foreign key to one of its tables, or a name earlier
// in its search path. Editor.Save writes a row for each of those too.

// UsedObjects records the parts of the schema that a transaction has used. The zero value is empty.
type UsedObjects struct {
	// oids is sorted.
	oids []OID `prefetch:"follow"`
	// searchedNames holds the entries of every search path.
	searchedNames []string `prefetch:"follow"`
	// regionParities marks the rows of getRegionKey for the generations that the transaction has run in.
	regionParities [2]bool
	includesAll    bool
	// includesCatalog stands for all objects of the recorded databases, and all that belong to no database.
	includesCatalog bool
}

// Reset empties u and keeps its memory.
func (u *UsedObjects) Reset() {
	*u = UsedObjects{oids: u.oids[:0], searchedNames: u.searchedNames[:0]}
}

// Add records the descriptor oid.
func (u *UsedObjects) Add(oid OID) {
	if index, isRecorded := slices.BinarySearch(u.oids, oid); !isRecorded {
		u.oids = slices.Insert(u.oids, index, oid)
	}
}

// Contains reports whether Add has recorded oid.
func (u *UsedObjects) Contains(oid OID) bool { return slices.Contains(u.oids, oid) }

// AddAll records a use that any schema change may affect, such as a backup.
func (u *UsedObjects) AddAll() { u.includesAll = true }

// AddCatalog records a use that any change within database, or of a database, a role or the regions, may affect.
func (u *UsedObjects) AddCatalog(database OID) {
	u.Add(database)
	u.includesCatalog = true
}

// IncludesAll reports whether any schema change in a recorded database would conflict.
func (u *UsedObjects) IncludesAll() bool { return u.includesAll || u.includesCatalog }

// AddResolver records the database, the user, the search path and the regions of resolver.
func (u *UsedObjects) AddResolver(resolver *Resolver) {
	u.regionParities[resolver.Catalog.getRegionParity()] = true
	u.Add(resolver.Database)
	u.Add(resolver.User)
	for _, name := range resolver.SearchPath {
		if !slices.Contains(u.searchedNames, name) {
			u.searchedNames = append(u.searchedNames, name)
		}
	}
}

// ListKeys returns the rows on which the recorded uses of catalog depend, or nil after AddAll.
func (u *UsedObjects) ListKeys(catalog *Catalog) [][]byte {
	if u.includesAll || u.includesCatalog && catalog.Version == 0 {
		return nil
	}
	var keys [][]byte
	for parity, isUsed := range u.regionParities {
		if isUsed {
			keys = append(keys, getRegionKey(parity))
		}
	}
	if catalog.Version == 0 {
		return append(keys, getInitialUseKey())
	}
	var databases []OID
	searchedNames := slices.Clone(u.searchedNames)
	for _, oid := range catalog.listWithPrerequisites(u.oids) {
		key := getDescriptorKey(oid)
		switch descriptor := catalog.descriptors[oid].(type) {
		case *Database:
			databases, key = append(databases, oid), getDatabaseUseKey(oid)
		case *Role:
			searchedNames = append(searchedNames, descriptor.Name) // It may stand for "$user".
		}
		keys = append(keys, key)
	}
	for _, database := range databases {
		if u.includesCatalog {
			keys = append(keys, getCatalogUseKey(database), getCatalogUseKey(0))
		}
		for _, name := range searchedNames {
			keys = append(keys, getSearchKey(qualifiedName{database, name}))
		}
	}
	return keys
}

// listWithPrerequisites returns oids and the descriptors that decide their names and privileges.
func (c *Catalog) listWithPrerequisites(oids []OID) []OID {
	isListed := map[OID]bool{}
	for pending := slices.Clone(oids); len(pending) > 0; pending = pending[1:] {
		oid := pending[0]
		if oid == 0 || isListed[oid] {
			continue
		}
		isListed[oid] = true
		switch descriptor := c.descriptors[oid].(type) {
		case *Role:
			pending = append(pending, c.ListMemberships(oid, false)...)
		case *Table:
			pending = append(pending, descriptor.Namespace)
			if key := FindRegionKey(descriptor.ForeignKeys); key != nil {
				pending = append(pending, key.Parent) // Reads find the region of a child through its parent.
			}
			if descriptor.Kind == ViewKind {
				pending = append(pending, descriptor.Owner)
			} else if descriptor.Sequence != nil {
				pending = append(pending, descriptor.Sequence.OwnerTable)
			}
		}
	}
	return slices.Sorted(maps.Keys(isListed))
}

// getSearchKey returns the row that changes when a search path entry may resolve a name that it did not before.
// It is keyed by the name of the namespace, because a search path may name one that does not exist yet.
func getSearchKey(namespace qualifiedName) []byte {
	key := kvkey.AppendIndexPrefix(nil, kvkey.LeasedGlobal, kvkey.SchemaKeyspace, searchIndex)
	key = binary.BigEndian.AppendUint64(key, uint64(namespace.parent))
	return append(append(key, namespace.name...), 0)
}

// getDatabaseUseKey returns the row on which every transaction of database depends. No namespace has an empty name.
func getDatabaseUseKey(database OID) []byte { return getSearchKey(qualifiedName{database, ""}) }

// getCatalogUseKey returns the row that changes with any object of database, or for 0 with any object outside the databases.
// No name has the byte 0xFF.
func getCatalogUseKey(database OID) []byte { return getSearchKey(qualifiedName{database, "\xff"}) }

// findDatabaseOf returns the database that contains the descriptor oid, or 0. Every database lists all subscriptions.
func (c *Catalog) findDatabaseOf(oid OID) OID {
	switch descriptor := c.descriptors[oid].(type) {
	case *Namespace:
		return descriptor.Database
	case *Publication:
		return descriptor.Database
	case *Routine:
		return c.findDatabaseOf(descriptor.Namespace)
	}
	if descriptor := c.descriptors[oid]; descriptor != nil {
		for _, name := range listNames(descriptor) {
			if namespace := c.GetNamespace(name.parent); namespace != nil {
				return namespace.Database
			}
		}
	}
	return 0
}

// changesOnlyRecording reports whether oid is a database of which only RecordsOperations has changed. That conflicts with
// no transaction: one that has not seen the field began before the creation of the slot.
func (e *Editor) changesOnlyRecording(oid OID) bool {
	original, current := e.base.GetDatabase(oid), e.GetDatabase(oid)
	if original == nil || current == nil || original.RecordsOperations == current.RecordsOperations {
		return false
	}
	reverted := *current
	reverted.RecordsOperations = original.RecordsOperations
	return Equal(&reverted, original)
}

// saveCatalogUseRows writes the rows of getCatalogUseKey for the changes of the descriptors changed, and of the regions.
func (e *Editor) saveCatalogUseRows(txn kv.Txn, changed []OID) error {
	isChanged := map[OID]bool{}
	if e.regions.Generation != e.base.regions.Generation {
		isChanged[0] = true
	}
	for _, oid := range slices.DeleteFunc(slices.Clone(changed), e.changesOnlyRecording) {
		isChanged[max(e.findDatabaseOf(oid), e.base.findDatabaseOf(oid))] = true
	}
	for database := range isChanged {
		if err := txn.Put(getCatalogUseKey(database), e.newVersionRow(), kvrow.AllColumns); err != nil {
			return err
		}
	}
	return nil
}

// getInitialUseKey returns the row that stands for the whole initial catalog. The first change writes the rows of
// all its objects, whichever it affects.
func getInitialUseKey() []byte { return getDatabaseUseKey(0) }

// saveInitialUseRow writes the row of getInitialUseKey if the changes of changed may affect a user of that catalog.
func (e *Editor) saveInitialUseRow(txn kv.Txn, changed []OID) error {
	isRelevant := func(oid OID) bool {
		return oid < FirstUserOID && !e.changesOnlyRecording(oid) || e.GetNamespace(oid) != nil
	}
	if !e.hasReservedOIDs && !slices.ContainsFunc(e.listAffected(changed), isRelevant) {
		return nil
	}
	return txn.Put(getInitialUseKey(), e.newVersionRow(), kvrow.AllColumns)
}

// saveDatabaseUseRow writes the row of getDatabaseUseKey if oid, which the changes of changed affect, is a database.
// Default privileges and extensions are exempt: only a schema change reads them, and that is repeated on the latest catalog.
func (e *Editor) saveDatabaseUseRow(txn kv.Txn, oid OID, changed []OID) error {
	original, current := castDescriptor[*Database](e.base.descriptors[oid]), castDescriptor[*Database](e.descriptors[oid])
	if original == nil || e.changesOnlyRecording(oid) {
		return nil
	}
	if current != nil && slices.Equal(changed, []OID{oid}) {
		reverted := *current
		reverted.DefaultGrants = original.DefaultGrants
		reverted.Extensions = original.Extensions
		if Equal(&reverted, original) {
			return nil
		}
	}
	// A dropped database keeps the row: it may not exist yet, so a deletion might change nothing.
	return txn.Put(getDatabaseUseKey(oid), e.newVersionRow(), kvrow.AllColumns)
}

// listAffected returns the descriptors whose users conflict with the changes of the descriptors changed.
func (e *Editor) listAffected(changed []OID) []OID {
	affected := slices.Concat(changed, e.invalidated)
	for _, oid := range changed {
		affected = append(affected, e.listRivalRoutines(oid)...)
		affected = append(affected, e.listRepublishedTables(oid)...)
		if child := e.GetTable(oid); child != nil {
			affected = append(affected, listNewParents(e.base.GetTable(oid), child)...)
			affected = append(affected, e.listNewlyDurablePartitions(child)...)
		}
		// Plans do not record the types and text search configurations that they name, so every transaction of the database counts as a user.
		if original := e.base.descriptors[oid]; IsStandaloneType(original) {
			affected = append(affected, e.base.GetNamespace(GetTypeNamespace(original)).Database)
		} else if e.base.GetSearchConfiguration(oid) != nil {
			affected = append(affected, e.base.findDatabaseOf(oid))
		}
	}
	slices.Sort(affected)
	return slices.Compact(affected)
}

// listNewParents returns the tables that child references and that original, which may be nil, did not, or with another
// value of MayHaveOrphans.
func listNewParents(original, child *Table) (parents []OID) {
	for _, key := range child.ListEnforcedForeignKeys() {
		hasSameParent := func(other ForeignKey) bool { return other.Parent == key.Parent }
		differsInOrphans := func(other ForeignKey) bool {
			return hasSameParent(other) && other.SharedRegion.MayHaveOrphans != key.SharedRegion.MayHaveOrphans
		}
		if original == nil || !slices.ContainsFunc(original.ListEnforcedForeignKeys(), hasSameParent) ||
			slices.ContainsFunc(original.ListEnforcedForeignKeys(), differsInOrphans) {
			parents = append(parents, key.Parent)
		}
	}
	return parents
}

// saveSearchRows writes the rows of getSearchKey for the changes of the descriptors changed.
func (e *Editor) saveSearchRows(txn kv.Txn, changed []OID) error {
	var namespaces []*Namespace
	for _, oid := range changed {
		namespaces = append(namespaces, e.base.GetNamespace(oid), e.GetNamespace(oid))
	}
	for _, namespace := range append(namespaces, e.listShadowingNamespaces(changed)...) {
		if namespace == nil {
			continue
		}
		if err := e.saveSearchRow(txn, qualifiedName{namespace.Database, namespace.Name}); err != nil {
			return err
		}
	}
	return nil
}

func (e *Editor) saveSearchRow(txn kv.Txn, namespace qualifiedName) error {
	if e.names[namespace] == nil {
		return txn.Delete(getSearchKey(namespace))
	}
	return txn.Put(getSearchKey(namespace), e.newVersionRow(), kvrow.AllColumns)
}

// listShadowingNamespaces returns the namespaces in which one of changed has a new name that another
// namespace of the database has too.
func (e *Editor) listShadowingNamespaces(changed []OID) (shadowing []*Namespace) {
	others := listDescriptors[*Namespace](e.base, nil)
	for _, oid := range changed {
		if e.descriptors[oid] == nil {
			continue
		}
		for _, name := range listNames(e.descriptors[oid]) {
			namespace := e.GetNamespace(name.parent)
			if namespace == nil || e.base.names[name] != nil || slices.Contains(shadowing, namespace) {
				continue
			}
			isShadowed := func(other *Namespace) bool {
				return other.Database == namespace.Database && e.base.names[qualifiedName{other.OID, name.name}] != nil
			}
			if slices.ContainsFunc(others, isShadowed) {
				shadowing = append(shadowing, namespace)
			}
		}
	}
	return shadowing
}
