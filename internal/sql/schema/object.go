// Package schema describes databases, namespaces, relations and roles.
//
// Each object is one descriptor row in the global group. A Catalog is the immutable set of all
// descriptors at one schema version. Objects refer to each other by OID, never by pointer, so
// catalogs share the objects that did not change. Every transaction reads the schema version and the
// transaction layer validates it at commit, so a schema change is an ordinary transaction. If the version
// has changed, the rows of the transaction's UsedObjects are validated instead.
package schema

// OID identifies an object in the cluster. Zero means none.
type OID = uint32

// Objects that exist before the first schema change.
const (
	RootRoleOID        OID = 10
	DefaultDatabaseOID OID = 5
	// PublicNamespaceOID is the namespace "public" of the default database.
	PublicNamespaceOID OID = 2200
	// The database "postgres" exists because tools such as createdb connect to it by default.
	maintenanceDatabaseOID, maintenanceNamespaceOID OID = 6, 2201
	// FirstUserOID is the first OID that a schema change allocates.
	FirstUserOID OID = 16384

	RootRoleName        = "root"
	DefaultDatabaseName = "defaultdb"
	PublicNamespaceName = "public"
)

// Object holds the attributes that all descriptors have.
type Object struct {
	OID     OID
	Name    string
	Owner   OID    `json:",omitempty"`
	Comment string `json:",omitempty"`
	// Grants lists the privileges of roles other than Owner.
	Grants []Grant `json:",omitempty"`
	// RevokedFromOwner are the privileges that Owner lacks. Owner always has all grant options.
	RevokedFromOwner Privileges `json:",omitempty"`
	// RowSecurity applies only to a table.
	RowSecurity RowSecurity `json:",omitzero"`
}

// Descriptor is a *Database, *Namespace, *Table, *UserType, *Routine or *Role.
type Descriptor interface{ GetObject() *Object }

// GetObject implements Descriptor.
func (o *Object) GetObject() *Object { return o }

// Database is a set of namespaces.
type Database struct {
	Object
	// Settings are the session defaults of ALTER DATABASE ... SET.
	Settings map[string]string `json:",omitempty"`
	// DefaultGrants are the rules of ALTER DEFAULT PRIVILEGES.
	DefaultGrants []DefaultGrant `json:",omitempty"`
	Extensions    []Extension    `json:",omitempty"`
	// FormerOverloads are the names of built-in functions that a dropped or renamed routine had. An index entry may still
	// have the result of such a routine.
	FormerOverloads []string `json:",omitzero" version:"6"`
	// RecordsOperations is set while a slot sends all tables of the database, which then have operation records (S35).
	RecordsOperations bool `json:",omitzero" version:"6"`
}

// Extension records a CREATE EXTENSION of one of builtin.Extensions.
type Extension struct {
	OID  OID
	Name string
	// Namespace is 0 for pg_catalog.
	Namespace OID    `json:",omitempty"`
	Comment   string `json:",omitempty"`
}

// FindExtension returns the installed extension name, or nil.
func (d *Database) FindExtension(name string) *Extension {
	for i := range d.Extensions {
		if d.Extensions[i].Name == name {
			return &d.Extensions[i]
		}
	}
	return nil
}

// Namespace is what SQL calls a schema. The virtual schemas, such as pg_catalog, have no descriptor.
type Namespace struct {
	Object
	Database OID
	// ProcessID, unless zero, is that of the session whose temporary relations the namespace has.
	ProcessID int32 `json:",omitempty" version:"5"`
}

// IsSystemNamespace reports whether name belongs to a virtual schema.
func IsSystemNamespace(name string) bool {
	return name == "pg_catalog" || name == "information_schema" || name == "regionsql"
}

// Role is a user or a group of users.
type Role struct {
	Object
	Superuser, CanLogin, CanCreateDatabase, CanCreateRole bool
	BypassesRowSecurity                                   bool `json:",omitempty"`
	CanReplicate                                          bool `json:",omitempty"`
	// Inherit gives the role the privileges of the roles in MemberOf without SET ROLE.
	Inherit bool
	// Verifier is "SCRAM-SHA-256$iterations:salt$storedKey:serverKey", or "" without a password.
	Verifier string `json:",omitempty"`
	// RestoreID distinguishes a restored role from one that had its OID before the restore.
	RestoreID int64 `json:",omitempty"`
	// OIDNumbering is that of the whole cluster. Only root has one.
	OIDNumbering OIDNumbering `json:",omitempty"`
	// MemberOf lists the direct memberships.
	MemberOf []Membership `json:",omitempty"`
	// Settings are the session defaults of ALTER ROLE ... SET.
	Settings map[string]string `json:",omitempty"`
}

// Membership is one GRANT of a role. Admin allows granting it to others.
type Membership struct {
	Role  OID
	Admin bool `json:",omitempty"`
}
