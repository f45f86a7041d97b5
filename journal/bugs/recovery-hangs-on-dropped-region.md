# A recovery hung on the old rows of a dropped region

**Symptom.** Found by a model testing the recovery of regions.
A copy lacked the move of a table out of a region that was then dropped. The recovery never
ended. A regression of 9e3c95a.

**Cause.** It read the old rows in a transaction, although no group served them.

**Fix.** It skips a partition without groups, and reports that the table may lack rows.

**Test.** `TestS20RecoveryReportsOldRowsInADroppedRegion`.
