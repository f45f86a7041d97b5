# A restore succeeded without the rows that a region had lost

**Found by** a model that tested the operator's tools, on real processes. 0.4.0 has it too.

**Symptom.** A region lost its disks during a restore, and was recovered. The restore continued from its checkpoint, and reported 3,000,000 rows for a table with 1,626,202.
After `region drop` during a restore, the job retried without end.

**Cause.** Region commands know the storage of the catalog's tables. No descriptor refers to that of a restore before its last transaction.

**Fix.** `RegionEditor.rollBackRestores` fails each restore with storage in the region: before and after the fences of a recovery, and in the transaction that drops the region.
Loading that region again would also be right, but a failed restore loses nothing and can be repeated.

**Test.** `TestRestoreFailsIfARegionOfItsRowsIsRecoveredOrDropped`.
