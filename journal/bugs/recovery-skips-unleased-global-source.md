# A recovery skipped the old rows of a global table without a read lease

**Symptom.** Found by a model testing the operator's tools. If a copy lacked the move of a global table with `read_lease
= off` into the lost region, the recovery kept none of its rows.

**Cause.** [An earlier fix](recovery-hangs-on-dropped-region.md) took a partition without a group for a dropped region.
The record of the global group names only the leased one of its two partitions.

**Fix.** That rule applies only to regional partitions.

**Cost.** None.

**Test.** `TestS20RecoveryRepeatsTheRewritesThatTheCopyLacks/global_table_without_a_read_lease`.
