# A colocated table exposed the keys of another

Suspected by a model reading the code, and confirmed by a test. A role that could read only `notes` saw a key of `customers` in `regionsql.ranges`.

**Cause.** Colocated tables share their range bounds, and the view checked only the table of each row.

**Fix.** The bounds are `<insufficient privilege>` unless the role can read every table of the keyspace.

**Elsewhere.** A key in `pg_locks` belongs to one table.

**Test.** `TestBoundsOfColocatedTablesNeedTheRightToReadAll`.
