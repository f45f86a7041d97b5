# Open: unrelated DDL fails the fetch of a locking cursor

Found by a model testing `SKIP LOCKED` queues. If any schema change commits after `DECLARE`, even in another database, the `FETCH` that locks a row with a later commit gets `40001`.
Without the schema change it succeeds. The list of cases in [schema changes](../../docs/schema.md#schema-changes) does not include this one.

**Cause.** The lock moves the snapshot past the schema change. `moveSnapshot` then restarts the statement (`needsNewSchema`), which a cursor cannot do.

**Test.** [unrelated-ddl-fails-locking-cursor.py](../../test/knownissues/testdata/clients/unrelated-ddl-fails-locking-cursor.py).
