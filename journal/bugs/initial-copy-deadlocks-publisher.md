# An initial copy deadlocked with the publisher's statements

**Symptom.** Found by a model that truncated tables at random on a PostgreSQL publisher. `TRUNCATE z, a` got `40P01` there, after the subscription had copied `a` and before it reached `z`. 0.4.0 does the same.

**Cause.** All tables share one transaction on the publisher, which kept the lock of each copied table until the whole copy ended.

**Fix.** The worker rolls back to a savepoint after each table. That releases the lock and keeps the snapshot.

**Cost.** One round trip for each table.

**What remains.** A table that is published through its partition root is copied by one statement, which locks all its partitions.

**Test.** `TestInitialCopyReleasesCopiedTablesAndKeepsItsSnapshot`.
