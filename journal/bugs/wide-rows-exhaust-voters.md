# One update of wide rows exhausted every voter, again at each restart

**Found by** a model that tested 0.4.0.

**How it showed.** `UPDATE ... SET is_archived = true` committed on 200 rows of 8 MB, or with a slot on 40,000 rows of 10 KB. Seconds later all three voters passed twice
their `GOMEMLIMIT` and were killed. Each restart replayed the commit. With a slot, a `DELETE` on a full disk also ended the node with `no space left on device`.

**Cause.** The log holds only the changed columns, and the steps of a flush, a rewrite and a capture were bounded in chunks or buckets of those. Each then read the whole
rows into one Pebble batch, which also panics at 4 GiB. Nothing counted the change log's copy against the disk.

**Fix.**
- A `storage.Batch` moves to temporary tables past 16 MiB, and is ingested. It stays atomic, so no crash rule changes. An ingestion deletes no span, so a clear is a flush step of its own.
- A capture holds 8 MiB and one change. It first shortens its interval of timestamps, and then ends at a key. Before cluster version 6 the stored position stays
  one that 0.4.0 can resume from, so the parts of one commit spill into one batch.
- A large capture stops at half of the disk's reserve, and the node invalidates the feeds that need it. The deletion then frees its space.

**Rejected.** Refusing such a statement at the gateway would not start a cluster that already has the commit in its log.

**Cost.** A batch that spills flushes the memtable first. A slot or an archive is lost, instead of the node, if its changes do not fit.

**Tests.** `TestSmallChangesOfWideRowsAreStoredInBoundedParts`, `TestCapturesOfWideRowsAreBoundedAndMatchTheModel`, `TestLargeCaptureWaitsForDiskSpace`, `TestDeletionOnAFullDiskInvalidatesItsFeeds`. A quarter of the seeds of the model tests of `internal/kv/mvcc` spill every batch.

**Measured** on three processes with `GOMEMLIMIT=512MiB` and a cache of 64 MiB, as the highest resident memory of a node:

| Load | While loading | From the update on |
| --- | --- | --- |
| 400,000 rows of 10 KB, with a slot | 629 MiB | 567 MiB |
| 2,000 rows of 8 MB | 671 MiB | 583 MiB |

Two clusters were left in the restart loop by 0.4.0, one by each original load. With the new binary both started and had every row, and the slot had each of its 40,000 changes once.
