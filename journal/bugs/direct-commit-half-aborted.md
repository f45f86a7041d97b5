# A recovery aborted a healthy region's part of direct commits

**Symptom.** Found by a model testing the recovery of regions on real processes. With `direct_commit`, 3 to 15 acknowledged orders of the lost region
had no reservation in a healthy one.

**Cause.** The recovery exchanged outcomes only with the groups of its own region. The other participants waited until the fenced group had retired,
and then aborted.

**Fix.** It surveys the groups of all regions, collects the outcomes that involve a lost group from each leader, and has each log the commits before
the old groups retire.

**What remains.** A participant that has no leader either during the recovery does not get the outcome.

**Test.** `TestS20OtherRegionKeepsADirectCommitThatOnlyAFencedGroupHasApplied`.
