# Rows expired while a dump loaded

**Found by** a tester that reviewed the [documented differences](../measurements/silent-differences.md).

**How it showed.** On real processes, a loaded table lost an expired parent that a foreign key had protected, so that the key could not be added.
An expired row with a trigger that archives deleted rows was deleted without it, and without an error. Loading with `psql -1` passed.

**Cause.** `pg_dump` writes a table's parameters before its rows, and its foreign keys and triggers after all rows. Expiry starts within 10 s.

**Fix.** A dump has `ttl_awaited_dependents`: the number of foreign keys and `DELETE` or `UPDATE` triggers of the table, and of those that its referential actions reach.
The job deletes nothing until the table has that many, and then removes the parameter.

| Rejected | Reason |
| --- | --- |
| Put the `ttl` into a hint of the last foreign key | A parallel restore has no last one |
| Wait for the end of the loading session | A parallel restore uses several in turn |
| Start paused | Expiry would stop silently after every load |

**Cost.** The removal is one schema change, up to 15 s after the load. After a partial load, the job waits for a `RESET`, and says so. 0.4.0 refuses the parameter, and cluster version 5 ignores it.

**Remaining.** The triggers of a table that only a trigger's function writes are not counted. The removal can precede a dump's `DISABLE TRIGGER`, which directly follows its `CREATE TRIGGER`.

**Test.** `TestNoRowExpiresBeforeTheForeignKeysAndTriggersOfItsDump`.
