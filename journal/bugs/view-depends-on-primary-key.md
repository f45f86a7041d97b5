# A view lost the primary key that it groups by

Found by models testing schemas, SQL and dumps. Dropping a primary key broke `SELECT id, name ... GROUP BY id` in a view. `pg_dump` wrote such a view before the key, so the dump did not restore.

**Cause.** A view recorded only the relations that it uses.

**Fix.** `plan.NeedsPrimaryKey` compiles the view without the key. Dropping the key and `pg_depend` both use it. Recording the dependency in the descriptor would have missed existing views.

**Test.** `internal/sql/ddl/testdata/portable/view_primary_key.sql`.

**Cost.** Reading `pg_depend` compiles each view with `GROUP BY` twice for each of its tables.
