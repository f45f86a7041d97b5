# Schema changes ignored `LOCK TABLE`

Found by a model testing schema changes. `CREATE TABLE AS` with a `DELETE`, and a `TRUNCATE` that had waited for an online change, deleted rows of a locked table.

**Cause.** Only the client's own transaction took table locks, and only on the relations that it altered.

**Fix.** The query of `CREATE TABLE AS` takes the locks of its plan. Each transaction of a job that changes the schema takes its locks just before the commit.
On a conflict it rolls back and then waits, since it holds the catalog, which the locker may need.

**Elsewhere.** An online change published under the lock too, and the wait for one ignored `lock_timeout`. Holding the table lock throughout the backfill,
as PostgreSQL does, was rejected: a queued `LOCK TABLE` would block all statements for that long.

**Tests.** `TestCreateTableAsWaitsForTableLocks`, `TestSchemaJobsWaitForTableLocks`. The second first prolonged the change by a default with `pg_sleep`, which does not run online.
