# Rows expired while a dump loaded

**Found by** a tester that reviewed the [documented differences](../measurements/silent-differences.md).

**How it showed.** On real processes, a loaded table lost an expired parent that a foreign key had protected, so that the key could not be added.
An expired row with a trigger that archives deleted rows was deleted without it, and without an error. Loading with `psql -1` passed.

**Cause.** `pg_dump` writes a table's parameters before its rows, and its foreign keys and triggers after all rows. Expiry starts within 10 s.

**Fix.** A dump has `ttl_awaited_dependents`: the number of foreign keys and `DELETE` or `UPDATE` triggers of the table, and of those that its referential actions reach.
The job deletes nothing until the table has that many. The statement that adds the last one removes the parameter.

| Rejected | Reason |
| --- | --- |
| Put the `ttl` into a hint of the last foreign key | A parallel restore has no last one |
| Wait for the end of the loading session | A parallel restore uses several in turn |
| Start paused | Expiry would stop silently after every load |
| Let the job remove the parameter | This was the first fix. Its schema change came up to 15 s after the load. On real processes a second tester's `COPY` of 30 MB after a schema-only load got `40001`, and a foreign key that was dropped before then stopped expiry for good |

**Cost.** After a partial load, the job waits for a `RESET`, and says so only in its `last_error`. 0.4.0 refuses the parameter, so cluster version 5 neither dumps nor keeps it.

**Remaining.** The triggers of a table that only a trigger's function writes are not counted. A scan can precede a dump's `DISABLE TRIGGER`, which directly follows its `CREATE TRIGGER`.

**Tests.** Those in `internal/sql/expiry/dependents_test.go`.
