# A recovery of the global group revived a dropped region in the schema

**Symptom.** Found by a model testing the operator's tools. After a global recovery that followed a `region drop`, full
reads of `regional_by_row` tables failed with `40001`, and no command repaired that.

**Cause.** A node saves topology records at once, and its global log later. The recovered topology had the region
dropped, and the recovered schema had it open.

**Fix.** The command marks each region that the topology has dropped as dropped in the schema. The drop had verified
that the region was empty. If the lost entries had dropped a table of that region or moved it away, the table returns
without groups. The command lists it, and it can be dropped.

**Cost.** 3 s for each such region.

**Test.** `TestS21GlobalRecoveryCompletesALostDropOfARegion`.
