# An open `CREATE TABLE AS` blocked all DDL

Found by a model testing progress. An unrelated `CREATE TABLE` waited for as long as the block stayed open.

**Cause.** The statement loaded its rows while it edited the catalog. Its edits could thus not be repeated on a newer catalog, so it locked the whole one.

**Fix.** The query runs once, after the edits and their locks. A repetition only compiles it, and must yield the same columns. Its tables count as used, so a change of one fails the block.

**Elsewhere.** DDL after a query of `pg_catalog`, and very much DDL, still lock the catalog: they would otherwise fail at any other change, or exceed their memory.

**Tests.** `TestOpenSchemaChangeBlocksNoUnrelatedOne`, `TestOpenSchemaChangeFailsIfAnotherChangesItsResult`. `TestRollbackToASavepointKeepsEarlierSchemaChanges` now forces its save with a query of `pg_class`.

**Cost.** Such a block gets `40001` if DDL changes a table that it read, or if any DDL commits after it read `pg_catalog`. That DDL used to wait.
