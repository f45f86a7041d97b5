# A recovery rolled back a direct commit that had only read another lost region

**Found by** a model testing the fix of [a split direct commit](two-lost-regions-split-direct-commits.md), which caused it. No release had it.

**How it showed.** A direct commit read an unchanged row of one region and wrote another. Both were lost, and the copy of the first lacked the
prepare. The recovery of the second discarded that commit and nine later ones, although its copy had them all and none was partial.

**Cause.** The rollback counted a commit as partial if any participant's copy lacked it. `PrepareRequest.Participants` does not tell readers from writers.

**Fix.** The rollback for another region's participants is reverted. Telling them apart needs a new field in the prepare and in the stored outcomes.

**Elsewhere.** The rollback [within one region](rollback-for-lagging-read-participant.md) makes the same assumption, and so does the plan's count of partial transactions.

**Cost.** A direct commit that wrote two lost regions may be kept in part again, in either order of the recoveries. The plan counts it.

**Test.** `TestS20RecoveryKeepsADirectCommitThatOnlyReadAnotherLostRegion`. It replaces the test that required the rollback.
