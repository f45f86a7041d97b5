package schema

import (
	"slices"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

// Resolver resolves names for one user of one database. Virtual schemas are the caller's concern.
type Resolver struct {
	Catalog  *Catalog
	Database OID
	// User is the role whose privileges count: current_user.
	User OID
	// SearchPath holds unquoted namespace names, and possibly "$user".
	SearchPath []string
	// Temporary may be nil.
	Temporary *TemporaryRoutines
	// TemporaryNamespace is the name that the session has reserved, or empty. That namespace may not exist.
	TemporaryNamespace string
	// AllowsOtherSessions lets stored text name the temporary relations of any session.
	AllowsOtherSessions bool
	// Used, unless nil, records what functions and virtual tables read in Catalog during execution.
	Used *UsedObjects
}

// RecordUse notes that a running statement depends on the relation oid, or, if that is none, on the catalog of its database.
func (r *Resolver) RecordUse(oid OID) {
	switch {
	case r.Used == nil:
	case r.Catalog.GetTable(oid) == nil:
		r.Used.AddCatalog(r.Database)
	default:
		r.Used.Add(oid)
	}
}

// ListSearchedNamespaces returns the namespaces of SearchPath that exist and that User may use. That of the session
// comes first, unless SearchPath has pg_temp.
func (r *Resolver) ListSearchedNamespaces() []*Namespace {
	var namespaces []*Namespace
	path := r.SearchPath
	if r.TemporaryNamespace != "" && !slices.Contains(path, TemporaryNamespaceName) {
		path = slices.Concat([]string{TemporaryNamespaceName}, path)
	}
	for _, name := range path {
		if user := r.Catalog.GetRole(r.User); name == "$user" && user != nil {
			name = user.Name
		}
		namespace := r.FindNamespace(name)
		if namespace != nil && !slices.Contains(namespaces, namespace) && !r.IsOfOtherSession(namespace) &&
			r.Catalog.HasPrivilege(r.User, namespace, Usage) {
			namespaces = append(namespaces, namespace)
		}
	}
	return namespaces
}

// ResolveNamespace returns the namespace name, or 3F000.
func (r *Resolver) ResolveNamespace(name string) (*Namespace, error) {
	if namespace := r.Catalog.FindNamespace(r.Database, name); namespace != nil {
		return namespace, nil
	}
	return nil, pgerror.New(pgerrcode.InvalidSchemaName, `schema "%s" does not exist`, name)
}

// ResolveRelation returns the relation name, or 42P01. databaseName and namespaceName may be empty.
// For the name of an index it returns the index and its table.
func (r *Resolver) ResolveRelation(databaseName, namespaceName, name string) (*Table, *Index, error) {
	database := r.Catalog.FindDatabase(databaseName)
	if databaseName != "" && (database == nil || database.OID != r.Database) {
		return nil, nil, pgerror.New(pgerrcode.FeatureNotSupported,
			`cross-database references are not implemented: "%s.%s.%s"`, databaseName, namespaceName, name)
	}
	var namespaces []*Namespace
	if namespaceName == "" {
		namespaces = r.ListSearchedNamespaces()
	} else if namespace := r.FindNamespace(namespaceName); namespace != nil {
		if err := r.Catalog.CheckPrivilege(r.User, namespace, Usage); err != nil {
			return nil, nil, err
		}
		namespaces = []*Namespace{namespace}
	}
	for _, namespace := range namespaces {
		if table := r.Catalog.FindTable(namespace.OID, name); table != nil {
			return table, nil, nil
		}
		if table, index := r.Catalog.FindIndex(namespace.OID, name); table != nil {
			return table, index, nil
		}
	}
	if namespaceName != "" {
		name = namespaceName + "." + name
	}
	return nil, nil, pgerror.New(pgerrcode.UndefinedTable, `relation "%s" does not exist`, name)
}

// ResolveTable is ResolveRelation for a table, view or sequence. The name of an index or a composite type is 42809.
func (r *Resolver) ResolveTable(databaseName, namespaceName, name string) (*Table, error) {
	table, index, err := r.ResolveRelation(databaseName, namespaceName, name)
	if index != nil {
		return nil, pgerror.New(pgerrcode.WrongObjectType, `"%s" is an index`, name)
	}
	if table != nil && table.Kind == CompositeKind {
		return nil, pgerror.New(pgerrcode.WrongObjectType, `"%s" is a composite type`, name)
	}
	if table != nil && table.IsTemporary() && !r.AllowsOtherSessions && r.IsOfOtherSession(r.Catalog.GetNamespace(table.Namespace)) {
		return nil, pgerror.New(pgerrcode.FeatureNotSupported, "cannot access temporary tables of other sessions")
	}
	return table, err
}
