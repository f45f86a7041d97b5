# A stale query of the schema exceeded its bound

**Symptom.** Found by a model testing 0fdcb79. After [a restart with earlier clocks](stale-read-with-earlier-clocks.md), a query of `pg_tables` with `max_staleness(20s)`
missed a table that was 26 s old.

**Cause.** Only a read after that of the schema waited for the clock's confirmation, and this query makes none.

**Fix.** `GetSchemaVersion` ends with the same check.

**Cost.** Like reads of rows, such queries wait on a restarted node while most global voters are reachable but have no leader.

**Test.** `TestS24StaleSchemaKeepsItsBoundAfterRestartWithEarlierClocks`.
