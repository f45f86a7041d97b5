package schema

import (
	"cmp"
	"maps"
	"slices"
)

// Catalog is all descriptors at one schema version. A catalog from a Cache, and everything that it
// returns, is immutable. Lookups return nil for an object that does not exist.
type Catalog struct {
	// Version is random, so no two different catalogs share one, even if they never commit.
	// Versions are not ordered. Zero is the catalog of a new cluster.
	Version int64

	nextOID OID
	// recoveryID is the argument of the latest Editor.SkipLostIdentifiers.
	recoveryID  int64
	regions     regionList
	descriptors map[OID]Descriptor
	// rows holds the stored form of the descriptors, to skip decoding the unchanged ones.
	rows map[OID]string
	// names maps the name of an index to its table.
	names       map[qualifiedName]Descriptor
	indexTables map[OID]*Table
	// userTypes has each enum and domain under its own OID and under that of its array type.
	userTypes map[OID]*UserType
	// overloads has the routines of each name. The slices are immutable.
	overloads map[qualifiedName][]*Routine
	// routinesByName is overloads for all namespaces.
	routinesByName map[string][]*Routine
	// publications is immutable, and ordered by OID.
	publications []*Publication
	// unrepairedTables has each table with UnrepairedHomes under the StorageIDs of its secondary indexes.
	unrepairedTables map[uint32]*Table
	// outdatedIndexes has each index for which IsOutdated holds, by StorageID.
	outdatedIndexes map[uint32]*Index
}

// qualifiedName is a name within a database, a namespace or one of the two cluster-wide scopes.
type qualifiedName struct {
	parent OID
	name   string
}

// The cluster-wide scopes, which no descriptor has as its OID.
const (
	databaseScope OID = 1
	roleScope     OID = 2
)

func newCatalog() *Catalog {
	return &Catalog{nextOID: FirstUserOID, descriptors: map[OID]Descriptor{}, rows: map[OID]string{},
		names: map[qualifiedName]Descriptor{}, indexTables: map[OID]*Table{}, userTypes: map[OID]*UserType{},
		unrepairedTables: map[uint32]*Table{}, outdatedIndexes: map[uint32]*Index{},
		overloads: map[qualifiedName][]*Routine{}, routinesByName: map[string][]*Routine{}}
}

// NewInitialCatalog returns version 0: the superuser root, without a password, and two empty databases.
func NewInitialCatalog() *Catalog {
	c := newCatalog()
	c.add(&Role{Object: Object{OID: RootRoleOID, Name: RootRoleName},
		Superuser: true, CanLogin: true, CanCreateDatabase: true, CanCreateRole: true, Inherit: true})
	database, public := NewDatabase(DefaultDatabaseName, DefaultDatabaseOID, PublicNamespaceOID, RootRoleOID)
	c.add(database)
	c.add(public)
	database, public = NewDatabase("postgres", maintenanceDatabaseOID, maintenanceNamespaceOID, RootRoleOID)
	c.add(database)
	c.add(public)
	return c
}

// NewDatabase returns a database and its namespace "public", with PostgreSQL's default privileges.
func NewDatabase(name string, oid, namespace, owner OID) (*Database, *Namespace) {
	database := Object{OID: oid, Name: name, Owner: owner, Grants: []Grant{{Privileges: Connect | Temporary}}}
	public := Object{OID: namespace, Name: PublicNamespaceName, Owner: owner, Grants: []Grant{{Privileges: Usage}},
		Comment: "standard public schema"}
	return &Database{Object: database}, &Namespace{Object: public, Database: oid}
}

func listNames(descriptor Descriptor) []qualifiedName {
	switch d := descriptor.(type) {
	case *Database:
		return []qualifiedName{{databaseScope, d.Name}}
	case *Namespace:
		return []qualifiedName{{d.Database, d.Name}}
	case *Publication:
		return []qualifiedName{getPublicationKey(d.Database, d.Name)}
	case *Subscription:
		return []qualifiedName{getSubscriptionKey(d.Database, d.Name)}
	case *Routine:
		return nil
	case *SearchConfiguration:
		return []qualifiedName{getConfigurationKey(d.Namespace, d.Name)}
	case *UserType:
		return []qualifiedName{getTypeKey(d.Namespace, d.Name)}
	case *Table:
		names := []qualifiedName{{d.Namespace, d.Name}}
		for i := range d.Indexes {
			if !d.Indexes[i].Hidden {
				names = append(names, qualifiedName{d.Namespace, d.Indexes[i].Name})
			}
		}
		return names
	}
	return []qualifiedName{{roleScope, descriptor.GetObject().Name}}
}

func (c *Catalog) add(descriptor Descriptor) {
	c.descriptors[descriptor.GetObject().OID] = descriptor
	if routine, ok := descriptor.(*Routine); ok {
		c.addOverload(routine)
	}
	for _, name := range listNames(descriptor) {
		c.names[name] = descriptor
	}
	if publication, ok := descriptor.(*Publication); ok {
		c.addPublication(publication)
	}
	if u, ok := descriptor.(*UserType); ok {
		c.userTypes[u.OID], c.userTypes[cmp.Or(u.ArrayOID, u.OID)] = u, u
	}
	if table, ok := descriptor.(*Table); ok {
		for i := range table.Indexes {
			c.indexTables[table.Indexes[i].OID] = table
			if index := &table.Indexes[i]; index.IsOutdated() {
				c.outdatedIndexes[index.StorageID] = index
			}
			if i > 0 && len(table.RepairState.UnrepairedHomes) > 0 {
				c.unrepairedTables[table.Indexes[i].StorageID] = table
			}
		}
	}
}

func (c *Catalog) remove(oid OID) {
	descriptor := c.descriptors[oid]
	if descriptor == nil {
		return
	}
	delete(c.descriptors, oid)
	delete(c.rows, oid)
	if routine, ok := descriptor.(*Routine); ok {
		c.removeOverload(routine)
	}
	for _, name := range listNames(descriptor) {
		delete(c.names, name)
	}
	if publication, ok := descriptor.(*Publication); ok {
		c.removePublication(publication)
	}
	if u, ok := descriptor.(*UserType); ok {
		delete(c.userTypes, u.OID)
		delete(c.userTypes, u.ArrayOID)
	}
	if table, ok := descriptor.(*Table); ok {
		for i := range table.Indexes {
			delete(c.indexTables, table.Indexes[i].OID)
			delete(c.outdatedIndexes, table.Indexes[i].StorageID)
			delete(c.unrepairedTables, table.Indexes[i].StorageID)
		}
	}
}

func castDescriptor[T Descriptor](descriptor Descriptor) T {
	narrowed, _ := descriptor.(T)
	return narrowed
}

// listDescriptors returns the descriptors of type T that match, ordered by OID. A nil filter matches all.
func listDescriptors[T Descriptor](c *Catalog, matches func(T) bool) []T {
	var result []T
	for descriptor := range maps.Values(c.descriptors) {
		if narrowed, ok := descriptor.(T); ok && (matches == nil || matches(narrowed)) {
			result = append(result, narrowed)
		}
	}
	slices.SortFunc(result, func(a, b T) int { return int(a.GetObject().OID) - int(b.GetObject().OID) })
	return result
}

// GetDescriptor returns the descriptor oid, of any type.
func (c *Catalog) GetDescriptor(oid OID) Descriptor { return c.descriptors[oid] }

// GetDatabase returns the database oid.
func (c *Catalog) GetDatabase(oid OID) *Database {
	return castDescriptor[*Database](c.descriptors[oid])
}

// GetNamespace returns the namespace oid.
func (c *Catalog) GetNamespace(oid OID) *Namespace {
	return castDescriptor[*Namespace](c.descriptors[oid])
}

// GetTable returns the table, view or sequence oid.
func (c *Catalog) GetTable(oid OID) *Table { return castDescriptor[*Table](c.descriptors[oid]) }

// GetRole returns the role oid.
func (c *Catalog) GetRole(oid OID) *Role { return castDescriptor[*Role](c.descriptors[oid]) }

// GetIndex returns the index oid and its table.
func (c *Catalog) GetIndex(oid OID) (*Table, *Index) {
	table := c.indexTables[oid]
	if table == nil {
		return nil, nil
	}
	return table, &table.Indexes[slices.IndexFunc(table.Indexes, func(index Index) bool { return index.OID == oid })]
}

// FindDatabase returns the database name.
func (c *Catalog) FindDatabase(name string) *Database {
	return castDescriptor[*Database](c.names[qualifiedName{databaseScope, name}])
}

// FindRole returns the role name.
func (c *Catalog) FindRole(name string) *Role {
	return castDescriptor[*Role](c.names[qualifiedName{roleScope, name}])
}

// FindNamespace returns the namespace name of database.
func (c *Catalog) FindNamespace(database OID, name string) *Namespace {
	return castDescriptor[*Namespace](c.names[qualifiedName{database, name}])
}

// FindTable returns the table, view or sequence name in namespace.
func (c *Catalog) FindTable(namespace OID, name string) *Table {
	if table := castDescriptor[*Table](c.names[qualifiedName{namespace, name}]); table != nil && table.Name == name {
		return table
	}
	return nil
}

// FindIndex returns the index name in namespace, and its table.
func (c *Catalog) FindIndex(namespace OID, name string) (*Table, *Index) {
	if table := castDescriptor[*Table](c.names[qualifiedName{namespace, name}]); table != nil && table.Name != name {
		return table, table.FindIndex(name)
	}
	return nil, nil
}

// GetFullName returns the name of relation with those of its database and its namespace, for messages.
func (c *Catalog) GetFullName(relation *Table) string {
	namespace := c.GetNamespace(relation.Namespace)
	return c.GetDatabase(namespace.Database).Name + "." + namespace.Name + "." + relation.Name
}

// CountDescriptors returns the number of descriptors.
func (c *Catalog) CountDescriptors() int { return len(c.descriptors) }

// ListDescriptors returns all descriptors, ordered by OID.
func (c *Catalog) ListDescriptors() []Descriptor { return listDescriptors[Descriptor](c, nil) }

// FilterDescriptors returns the descriptors that match, ordered by OID.
func (c *Catalog) FilterDescriptors(matches func(Descriptor) bool) []Descriptor {
	return listDescriptors(c, matches)
}

// ListDatabases returns all databases, ordered by OID.
func (c *Catalog) ListDatabases() []*Database { return listDescriptors[*Database](c, nil) }

// ListRoles returns all roles, ordered by OID.
func (c *Catalog) ListRoles() []*Role { return listDescriptors[*Role](c, nil) }

// ListNamespaces returns the namespaces of database, ordered by OID.
func (c *Catalog) ListNamespaces(database OID) []*Namespace {
	return listDescriptors(c, func(namespace *Namespace) bool { return namespace.Database == database })
}

// ListTables returns the tables, views and sequences of database, ordered by OID.
func (c *Catalog) ListTables(database OID) []*Table {
	return c.FilterTables(func(table *Table) bool { return c.GetNamespace(table.Namespace).Database == database })
}

// FilterTables returns the tables, views and sequences of all databases that match, ordered by OID.
func (c *Catalog) FilterTables(matches func(*Table) bool) []*Table {
	return listDescriptors(c, matches)
}

// ListBaseTables returns the relations of all databases whose kind is TableKind.
func (c *Catalog) ListBaseTables() []*Table {
	return c.FilterTables(func(t *Table) bool { return t.Kind == TableKind })
}

// ListOwnedSequences returns the sequences that belong to columns of the table oid.
func (c *Catalog) ListOwnedSequences(oid OID) []*Table {
	return c.FilterTables(func(t *Table) bool { return t.Sequence != nil && t.Sequence.OwnerTable == oid })
}

// Reference is a foreign key seen from its parent.
type Reference struct {
	Child      *Table
	ForeignKey ForeignKey
}

// ListReferences returns the enforced foreign keys whose parent is the table oid.
func (c *Catalog) ListReferences(oid OID) []Reference {
	refersToTable := func(key ForeignKey) bool { return key.Parent == oid }
	var references []Reference
	for _, child := range c.FilterTables(func(t *Table) bool {
		return slices.ContainsFunc(t.ListEnforcedForeignKeys(), refersToTable)
	}) {
		for _, key := range child.ListEnforcedForeignKeys() {
			if refersToTable(key) {
				references = append(references, Reference{child, key})
			}
		}
	}
	return references
}

// GetNextOID returns the lowest OID that a new object may get.
func (c *Catalog) GetNextOID() OID { return c.nextOID }
