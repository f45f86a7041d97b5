# `pg_dump` got `40001` beside a migration

Found by a model running dumps beside a loop of DDL. 4 of 12 failed if the DDL's block held a table lock, and 1 of 12 if it also updated a row.

**Cause.** A dump queries `pg_catalog`, so its snapshot cannot move past a schema change. It had to move after a wait for a table lock, and at a row that was committed within the
clock bound of its start.

**Fix.** A read-only block of `pg_dump` fixes its snapshot at its first statement, and keeps it after a table lock, as in PostgreSQL. Then none of 40 dumps failed in either case.

**Rejected.** The same for every read-only block would break the promise that the statement after a lock sees the previous holder's commit.

**Elsewhere.** A query that waits for a table lock, such as the dump's read of a sequence, keeps the snapshot too.

**Cost.** A dump waits for at most the clock bound at its start.

**Tests.** `TestDumpKeepsItsSnapshotAfterWaitingForAMigration`, `TestDumpReadsRowsOfAMigrationThatCommitsAsItBegins`.
