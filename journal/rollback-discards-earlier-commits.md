# The rollback of a bulk commit discarded the commits before it

**Found by** a model testing the fixes to recovery.

**How it showed.** The read replica of an idle table stopped. 15 commits wrote only another table, and then a bulk transaction wrote both. The region was
lost, and its recovery kept none of the 15.

**Cause.** Only the latest bulk commit of two groups was known, so the rollback went as far back as it could, to remove earlier ones too.

**Fix.** Read replicas now list their shared commits. `raiseRebuildableLimit` moves each limit up to the first listed commit that includes the lagging group.

**Still open.** On real processes, one of two runs kept the 15 commits. The other went back to the end of the lagging copy. Its cause is not
confirmed: the other copy may have pinned that timestamp, which is then not raised, or `chooseRollback` may have preferred it as a closed timestamp.
If a source cannot list them from that limit on, as a voter or after a restart, the rollback goes as far back as before. The plan prints that timestamp.

**Elsewhere.** A local commit already gave its own timestamp as the limit.

**Cost.** One pass over the listed commits for each limit; not measured.

**Test.** `TestS20RollbackRemovesABulkCommitThatAStoppedIdleReplicaLacks` now also requires an earlier commit to survive.
