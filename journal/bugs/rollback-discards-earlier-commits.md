# The rollback of a bulk commit discarded the commits before it

**Found by** a model testing the fixes to recovery.

**How it showed.** The read replica of an idle table stopped. 15 commits wrote only another table, and then a bulk transaction wrote both. The region was
lost, and its recovery kept none of the 15.

**Cause.** Only the latest bulk commit of two groups was known, so the rollback went as far back as it could, to remove earlier ones too.

**Fix.** Read replicas now list their shared commits. `raiseRebuildableLimit` moves each limit up to the first listed commit that includes the lagging group.

**Second cause.** One of two runs on real processes still kept none. The limit was not raised if a source had flushed beyond it, and the rollback then
read another copy that still had the old versions. A wait of 7 s after the bulk commit showed that. A source now needs only the versions
that precede the raised limit, since its list of shared commits states from where it is complete.

**Third cause.** If the lagging copy was paused or cut off instead of restarted, the recovery still kept at most 1 of the 15. `chooseRollback` preferred the closed timestamp of that copy,
which only a restart forgets. It now goes to just before the partial commit. The closed timestamp comes first only if `mayLackCommitBefore` finds that an earlier commit may be partial too.

**Elsewhere.** The third cause also applied to a partial local commit, and the same change fixes that.

**What remains.** If a source cannot list the commits since the end of the lagging copy, as a voter, after a restart or once their outcomes have expired, the rollback goes as far back as before.
So it does if a source lacks the versions just before the partial commit. The plan prints that timestamp.

**Cost.** One pass over the listed commits for each limit; not measured.

**Test.** `TestS20RollbackRemovesABulkCommitThatAStoppedIdleReplicaLacks` now also requires an earlier commit to survive.
`TestS20RollbackUsesAnOlderCopyOnlyIfTheSourceCannotRemoveTheBulkCommit` shows the second cause.
`TestS20RollbackKeepsTheCommitsBeforeThePartialOneOfAnIsolatedReplica` shows the third, for both kinds of commit, and
`TestS20RollbackGoesToTheClosedTimestampOnlyIfAnEarlierCommitMayBePartial` covers the choice.
