# A lock moved the snapshot of a transaction that had exported it

**Symptom.** Found by a model that tested 0.4.0. After `pg_export_snapshot()` and an advisory or table lock, the exporter read 9 and the importer 10.

**Cause.** Such a lock moves the snapshot, so that its holder sees what the previous one committed. The export pinned the timestamp only for the importers.

**Fix.** `MarkSnapshotOutdated` does nothing after an export. A write or a row lock still moves the snapshot, because the transaction is serializable.

**Test.** `TestExporterKeepsItsSnapshotAfterALock`.

**A regression of that fix.** A staleness bound is enforced by the same move, so the exporter then ignored `max_staleness`, as an importer always had. A model that tested the fix found both.
A bound that a shared snapshot exceeds now gives `40001`, except for pg_dump and an initial copy, which would otherwise fail under a role's default (`TestSharedSnapshotFailsAStalenessBoundThatItExceeds`).
