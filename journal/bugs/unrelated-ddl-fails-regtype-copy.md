# Open: Unrelated DDL fails a block that copies `regtype` values

**Found by** a model testing the open leads of earlier testers.

**How it showed.** `pg_restore -j` sometimes got `40001` for a table with a `regtype` column. A block copies the value `integer` into such a column, another session truncates
another table, and the block's `COMMIT` fails. The cases in [schema changes](../../docs/schema.md#schema-changes) do not include this one.

**Cause.** `LookupObject` in `internal/sql/pgcatalog/names.go` passes the OID to `RecordUse`, which records a dependency on the whole catalog for any OID that is not a relation's.

**Fix.** None yet.

**Test.** `test/knownissues/testdata/clients/unrelated-ddl-fails-regtype-copy.py`, an expected failure.
