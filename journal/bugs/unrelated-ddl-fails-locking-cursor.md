# Unrelated DDL failed the fetch of a locking cursor

Found by a model testing `SKIP LOCKED` queues. If any schema change commits after `DECLARE`, even in another database, the `FETCH` that locks a row with a later commit gets `40001`.
Without the schema change it succeeds. The list of cases in [schema changes](../../docs/schema.md#schema-changes) does not include this one.

**Cause.** The lock moves the snapshot past the schema change. `moveSnapshot` then restarts the statement (`needsNewSchema`), which a cursor cannot do.

**Fix.** Like `COPY FROM`, a fetch keeps its catalog, and fails only if it then uses an object that was not validated. It reads the catalog again afterwards, because the functions of a later fetch
would otherwise use the old one unchecked.

**Test.** `TestLockingCursorConflictsOnlyWithChangesOfWhatItUses`.
