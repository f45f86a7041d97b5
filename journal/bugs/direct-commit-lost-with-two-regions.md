# A recovery split a direct commit if a second region was down

**Symptom.** Found by a model that added direct commits to `TestPermanentLoss`, and then read the recovery. One region's copy had applied a direct commit, and a second
region had only its prepare. If that one was lost or stopped during the first one's recovery, it later aborted its part, and no output counted that. In the other order, the recovery
failed with `the outcomes of 1 transactions are unknown`. A recovery of the global group failed with `58R01` at each repetition.

**Cause.** A recovery exchanged outcomes only with groups that had a leader, and then deleted the copies that knew them. The check after a global recovery read rows that stay
pending until their lost participant is recovered.

**Fix.** A recovery also reads the outcomes in the copies of other regions' leaderless groups. It stores the commits that those may lack as rows of the global group. Their own recovery
reads these, and so does a leader before it aborts for a retired participant. An attempt that nobody knows to be committed aborts once the other group's voters are running or
decommissioned. The global recovery defers a check that needs a lost region, and the last region's recovery repairs the remaining ones.

**Cost.** One global row for each such commit, which is never deleted.

**Tests.** `TestS20RecoveriesOfTwoRegionsKeepADirectCommitThatOneCopyHasApplied`, `TestS20RegionThatMissedARecoveryKeepsADirectCommit` and
`TestS21GlobalRecoveryDefersTheCheckOfRowsWithAPendingDirectCommit`.
