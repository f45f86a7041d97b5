# A grouped view over a table and its parent broke pg_dump

**Found by** a model that tested 0.4.0.

**How it showed.** With a view that groups a `region_from` table and its parent, `pg_dump` and `SELECT * FROM pg_depend` failed with `XX000`.

**Cause.** To learn whether a view depends on a primary key, it is compiled against a copy of the table without that key. The child's foreign key then referenced no index.

**Fix.** The copy keeps the former key as a unique index, which `GROUP BY` does not use.

**Test.** The end of `internal/sql/dml/testdata/parent_region.sql`.
