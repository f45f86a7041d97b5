package schema

import (
	"slices"
	"strconv"
)

// The temporary relations of a session are ordinary descriptors in a namespace of that session, whose name is random.

// OnCommit is what each commit does to a temporary relation. It is empty for a permanent one.
type OnCommit string

// The values of ON COMMIT.
const (
	PreserveRows OnCommit = "preserve rows"
	DeleteRows   OnCommit = "delete rows"
	DropRelation OnCommit = "drop"
)

// TemporaryStorageOffset is added to each StorageID of a temporary table, so that its keys show that without a catalog.
const TemporaryStorageOffset = MaxAllocatedOID + 1

// IsTemporaryKey reports whether key belongs to a table that is temporary. Those of 0.4.0 are not marked.
func IsTemporaryKey(key []byte) bool {
	return getStorageID(key)&^MaxAllocatedOID == TemporaryStorageOffset
}

// IsTemporary reports whether t is in the namespace of a session.
func (t *Table) IsTemporary() bool { return t.OnCommit != "" }

// IsTemporary reports whether n is the namespace of a session.
func (n *Namespace) IsTemporary() bool { return n.ProcessID != 0 }

// NewTemporaryNamespaceName returns a name that no other session has had, also before a restart or a restore.
func NewTemporaryNamespaceName() string {
	return TemporaryNamespaceName + "_" + strconv.FormatInt(NewRandomID(), 10)
}

// ListTemporaryNamespaces returns those of all databases.
func (c *Catalog) ListTemporaryNamespaces() []*Namespace {
	return listDescriptors(c, (*Namespace).IsTemporary)
}

// RemoveTemporaryNamespace removes namespace and its relations, on which no other object can depend.
func (e *Editor) RemoveTemporaryNamespace(namespace *Namespace) {
	for _, relation := range e.FilterTables(func(t *Table) bool { return t.Namespace == namespace.OID }) {
		e.Remove(relation.OID)
	}
	e.Remove(namespace.OID)
}

// FindNamespace returns the namespace name, or nil. pg_temp stands for that of the session.
func (r *Resolver) FindNamespace(name string) *Namespace {
	if name == TemporaryNamespaceName {
		name = r.TemporaryNamespace
	}
	return r.Catalog.FindNamespace(r.Database, name)
}

// ListTemporaryRelations returns those of the session.
func (r *Resolver) ListTemporaryRelations() []*Table {
	namespace := r.FindNamespace(TemporaryNamespaceName)
	if namespace == nil {
		return nil
	}
	return r.Catalog.FilterTables(func(t *Table) bool { return t.Namespace == namespace.OID })
}

// IsOfOtherSession reports whether namespace, which may be nil, is the temporary one of another session.
func (r *Resolver) IsOfOtherSession(namespace *Namespace) bool {
	return namespace != nil && namespace.IsTemporary() && namespace.Name != r.TemporaryNamespace
}

// FindDefaultNamespace returns the first permanent namespace of the search path, or nil.
func (r *Resolver) FindDefaultNamespace() *Namespace {
	return append(slices.DeleteFunc(r.ListSearchedNamespaces(), (*Namespace).IsTemporary), nil)[0]
}
