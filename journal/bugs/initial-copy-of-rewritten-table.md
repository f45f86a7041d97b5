# A subscription copied no row of a table that the publisher had rewritten

**Symptom.** Found by a model that tested 0.4.0. PostgreSQL ran `ALTER TABLE orders ALTER total TYPE bigint` while an earlier table was being copied. The subscriber had 0 of 1,000 orders, and marked the table ready.

**Cause.** All tables share one snapshot, and none was locked before its `COPY`. PostgreSQL resolves names in the latest catalog, and a rewritten table is empty at an older snapshot.
A replaced table, exchanged column names and a detached partition went wrong in the same way.

**Fix.** Before each copy the worker locks the table by reading it. It then compares the table's identity, files, columns and partitions at the snapshot with those that a second connection sees.
If they differ, it takes a new snapshot, to which it first advances the copied tables.

**Rejected.** Locking all tables first, as pg_dump does, would block every migration for the whole copy, and still leaves a window after the snapshot.

**Cost.** Three queries for each table, and a second connection during the copy.

**Test.** `TestInitialCopyBesideSchemaChanges`.
