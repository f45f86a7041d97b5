package schema

import (
	"slices"

	"regionsql/internal/kv"
	"regionsql/internal/kvkey"
	"regionsql/internal/kvrow"
)

// Operations is a set of kinds of change.
type Operations uint8

// The kinds of change that a publication can have.
const (
	PublishesInsert Operations = 1 << iota
	PublishesUpdate
	PublishesDelete
	PublishesTruncate
	AllOperations = PublishesInsert | PublishesUpdate | PublishesDelete | PublishesTruncate
)

// Publication is a set of tables whose changes pgoutput sends. A table that is a member by name has a PublicationEntry.
type Publication struct {
	Object
	Database     OID
	Operations   Operations
	HasAllTables bool                 `json:",omitempty"`
	Namespaces   []PublishedNamespace `json:",omitempty"`
	// UsesPartitionRoot is only reported: such a publication cannot have a partitioned table.
	UsesPartitionRoot bool `json:",omitempty"`
}

// PublishedNamespace is a row of pg_publication_namespace.
type PublishedNamespace struct{ OID, Namespace OID }

// PublicationEntry is a table's membership in a publication.
type PublicationEntry struct {
	// OID is that of pg_publication_rel.
	OID, Publication OID
	// Columns, unless empty, and Filter, unless empty, limit what is published.
	Columns []kvrow.ColumnID `json:",omitempty"`
	Filter  string           `json:",omitempty"`
	// Operations is that of the publication. Only FindEntry sets it.
	Operations Operations `json:"-"`
}

// HasNamespace reports whether p has all tables of namespace by FOR TABLES IN SCHEMA.
func (p *Publication) HasNamespace(namespace OID) bool {
	return slices.ContainsFunc(p.Namespaces, func(n PublishedNamespace) bool { return n.Namespace == namespace })
}

// hasNamespaceOf reports whether p has the namespace of table, or of a table of which that is a partition.
func (p *Publication) hasNamespaceOf(catalog *Catalog, table *Table) bool {
	for !p.HasNamespace(table.Namespace) {
		if table.PartitionBound == nil {
			return false
		} else if table = catalog.GetTable(table.PartitionBound.Parent); table == nil { // An editor may have removed it.
			return false
		}
	}
	return true
}

// FindEntry returns what p publishes of a table of its database.
func (p *Publication) FindEntry(catalog *Catalog, table *Table) (entry PublicationEntry, isPublished bool) {
	index := table.FindPublicationEntry(p.OID)
	if isWhole := p.HasAllTables || p.hasNamespaceOf(catalog, table); !table.IsPublishable() || table.PartitionKey != nil || !isWhole && index < 0 {
		return entry, false
	} else if !isWhole {
		entry = table.Publications[index]
	}
	entry.Publication, entry.Operations = p.OID, p.Operations
	return entry, true
}

// FindPublicationEntry returns the index in t.Publications of publication, or -1.
func (t *Table) FindPublicationEntry(publication OID) int {
	return slices.IndexFunc(t.Publications, func(entry PublicationEntry) bool { return entry.Publication == publication })
}

// ReplicaIdentity is pg_class.relreplident, or zero for the primary key.
type ReplicaIdentity byte

// The identities besides the default.
const (
	FullIdentity  ReplicaIdentity = 'f'
	IndexIdentity ReplicaIdentity = 'i'
	NoIdentity    ReplicaIdentity = 'n'
)

// GetReplicaIdentityCode returns pg_class.relreplident.
func (t *Table) GetReplicaIdentityCode() byte {
	if t.ReplicaIdentity == 0 {
		return 'd'
	}
	return byte(t.ReplicaIdentity)
}

// FindIdentityIndex returns the index by which a consumer finds the rows of a table, or nil.
func (t *Table) FindIdentityIndex() *Index {
	for i := range t.Indexes {
		index := &t.Indexes[i]
		if t.ReplicaIdentity == 0 && i == 0 && !index.Hidden || t.ReplicaIdentity == IndexIdentity && index.IsReplicaIdentity {
			return index
		}
	}
	return nil
}

// Truncation describes a TRUNCATE.
type Truncation struct {
	// StorageID is the one that it gave the primary index.
	StorageID                   uint32
	Cascades, RestartsSequences bool `json:",omitempty"`
}

// Subscription applies the publications of another server. Package subscription stores its progress.
type Subscription struct {
	Object
	Database         OID
	ConnectionString string
	Publications     []string
	// SlotName is empty for NONE.
	SlotName  string
	IsEnabled bool
	Tables    []SubscribedTable `json:",omitempty"`
	// SkippedCommit, unless zero, is the LSN of ALTER SUBSCRIPTION ... SKIP.
	SkippedCommit uint64 `json:",omitempty"`
	// ClusterID is that of the cluster which has the progress. A restored subscription has none, or that of another cluster.
	ClusterID string
}

// SubscribedTable is a row of pg_subscription_rel. It stays after a DROP TABLE, until the next refresh.
type SubscribedTable struct {
	Table OID
	// CopyID, unless zero, identifies the initial copy that the table needs.
	CopyID int64 `json:",omitempty"`
	// IsRemoved is set once the publications lack the table. The slot may still have its earlier changes.
	IsRemoved bool `json:",omitempty"`
}

// FindTable returns the entry of table, or nil.
func (s *Subscription) FindTable(table OID) *SubscribedTable {
	if index := slices.IndexFunc(s.Tables, func(entry SubscribedTable) bool { return entry.Table == table }); index >= 0 {
		return &s.Tables[index]
	}
	return nil
}

// The names of publications and subscriptions lie in their database, apart from namespaces: no identifier has a NUL.
func getPublicationKey(database OID, name string) qualifiedName {
	return qualifiedName{database, "\x00p" + name}
}

func getSubscriptionKey(database OID, name string) qualifiedName {
	return qualifiedName{database, "\x00s" + name}
}

// FindPublication returns the publication name of database.
func (c *Catalog) FindPublication(database OID, name string) *Publication {
	return castDescriptor[*Publication](c.names[getPublicationKey(database, name)])
}

// FindSubscription returns the subscription name of database.
func (c *Catalog) FindSubscription(database OID, name string) *Subscription {
	return castDescriptor[*Subscription](c.names[getSubscriptionKey(database, name)])
}

// ListPublications returns those of database, ordered by OID.
func (c *Catalog) ListPublications(database OID) []*Publication {
	return slices.DeleteFunc(slices.Clone(c.publications), func(p *Publication) bool { return p.Database != database })
}

// HasPublications reports whether database has one.
func (c *Catalog) HasPublications(database OID) bool {
	return slices.ContainsFunc(c.publications, func(p *Publication) bool { return p.Database == database })
}

// IsPublished reports whether any publication has table.
func (c *Catalog) IsPublished(table *Table) bool {
	return slices.ContainsFunc(c.publications, func(p *Publication) bool {
		_, isPublished := p.FindEntry(c, table)
		return isPublished && c.GetNamespace(table.Namespace).Database == p.Database
	})
}

// RecordsAllOperations reports whether every table of database for which IsPublishable holds has operation records.
func (c *Catalog) RecordsAllOperations(database OID) bool {
	descriptor := c.GetDatabase(database)
	return descriptor != nil && descriptor.RecordsOperations
}

// HasOperationRecords reports whether writes of table have operation records, in cluster version 6.
func (c *Catalog) HasOperationRecords(table *Table) bool {
	return c.IsPublished(table) || table.IsPublishable() && c.RecordsAllOperations(c.GetNamespace(table.Namespace).Database)
}

// listRepublishedTables returns the tables of which the publication oid has other operations than before the edits.
func (e *Editor) listRepublishedTables(oid OID) (tables []OID) {
	getOperations := func(catalog *Catalog, tableOID OID) Operations {
		publication, table := castDescriptor[*Publication](catalog.descriptors[oid]), catalog.GetTable(tableOID)
		if publication == nil || table == nil {
			return 0
		}
		entry, _ := publication.FindEntry(catalog, table)
		return entry.Operations
	}
	if publication := castDescriptor[*Publication](e.descriptors[oid]); publication != nil {
		for _, table := range e.ListTables(publication.Database) {
			if getOperations(e.base, table.OID) != getOperations(e.Catalog, table.OID) {
				tables = append(tables, table.OID)
			}
		}
	}
	return tables
}

// ListSubscriptions returns those of all databases, ordered by OID.
func (c *Catalog) ListSubscriptions() []*Subscription { return listDescriptors[*Subscription](c, nil) }

// addPublication and removePublication copy the list, which catalogs share.
func (c *Catalog) addPublication(added *Publication) {
	index, _ := slices.BinarySearchFunc(c.publications, added.OID, func(p *Publication, oid OID) int { return int(p.OID) - int(oid) })
	c.publications = slices.Insert(slices.Clip(c.publications), index, added)
}

func (c *Catalog) removePublication(removed *Publication) {
	c.publications = slices.DeleteFunc(slices.Clone(c.publications), func(p *Publication) bool { return p == removed })
}

// DescriptorSpan holds the rows of a catalog.
var DescriptorSpan = kvkey.PrefixSpan(getDescriptorPrefix())

// DecodeCatalog returns the catalog of the rows of DescriptorSpan, by key. It shares descriptors with previous, which may be nil.
func DecodeCatalog(rows map[string]kvrow.Row, previous *Catalog) (*Catalog, error) {
	if previous == nil {
		previous = newCatalog()
	}
	catalog := newCatalog()
	for key, row := range rows {
		if err := catalog.addStored(kv.Pair{Key: []byte(key), Row: row}, previous); err != nil {
			return nil, err
		}
	}
	if catalog.Version == 0 {
		return NewInitialCatalog(), nil
	}
	return catalog, nil
}

// IsPublishable reports whether t is a permanent, logged table. Change feeds omit all other relations.
func (t *Table) IsPublishable() bool {
	return t.GetSQLKind() == TableKind && !t.IsTemporary() && !t.IsUnlogged
}
