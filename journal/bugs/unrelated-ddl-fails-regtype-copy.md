# Unrelated DDL failed a block that copies `regtype` values

**Found by** a model testing the open leads of earlier testers.

**How it showed.** `pg_restore -j` sometimes got `40001` for a table with a `regtype` column. A block copies the value `integer` into such a column, another session truncates
another table, and the block's `COMMIT` fails. The cases in [schema changes](../../docs/schema.md#schema-changes) do not include this one.

**Cause.** `LookupObject` in `internal/sql/pgcatalog/names.go` passes the OID to `RecordUse`, which records a dependency on the whole catalog for any OID that is not a relation's.

**Fix.** A type or function that is found records nothing, as a cast to that type does. A change of any enum already conflicts with all transactions of its database.

**Test.** The cases "type by name" and "renamed type" in `test/integration/schema_conflict_test.go`.
