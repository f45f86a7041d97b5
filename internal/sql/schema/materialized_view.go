package schema

// A materialized view is stored as a table that also has a Query, so indexes, localities and backups treat it as a table.

// MaterializedViewKind is never stored. Table.GetSQLKind returns it.
const MaterializedViewKind Kind = 'm'

// Materialization is the state of a materialized view, and empty for any other relation.
type Materialization string

// The states of a materialized view.
const (
	Populated   Materialization = "populated"
	Unpopulated Materialization = "unpopulated"
)

// GetSQLKind returns Kind, except that it distinguishes materialized views from tables.
func (t *Table) GetSQLKind() Kind {
	if t.Materialization != "" {
		return MaterializedViewKind
	}
	return t.Kind
}

// HasQuery reports whether t is a view or a materialized view.
func (t *Table) HasQuery() bool { return t.Query != "" }
