# A second region that opened during a unique index build corrupted the index

**Found by** a model that read the sorted build for decisions that a job makes only once, and then tested real processes.

**Symptom.** A cluster of one region built a unique index without the region column on a `regional_by_row` table, and `region add` opened a second region meanwhile.
An insert of an existing value there succeeded, and so did the build. Rows that were deleted during the build stayed in the index: it had 59,777 rows, and the table 59,573.

**Cause.** Whether an index is built from sorted entries depended on the number of regions. The job decided that at its start, and then checked no other region.
Each writer decided it again, and stopped writing the deletion log on which the job relied.

**Fix.** The job's decision, `dml.CanSortEntries`, no longer depends on the regions. Writers in a cluster of one region still write the log, for a coordinator of 0.4.0.

Restarting the job when a region opens was rejected. After a drop of the second region, a writer of the previous generation, which writes no log, could still commit beside a sorted build.

**Test.** `TestS32UniqueIndexIsBuiltWhileASecondRegionOpens`.

**Cost.** A cluster of one region builds such an index by ordinary batches: 3.3 s instead of 1.2 s for 500,000 rows, in one run each on a single node. Other indexes are not affected.
