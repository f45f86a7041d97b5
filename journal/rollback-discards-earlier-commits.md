# The rollback of a bulk commit discarded the commits before it

**Found by** a model testing the fixes to recovery.

**How it showed.** The read replica of an idle table stopped. 15 commits wrote only another table, and then a bulk transaction wrote both. The region was
lost, and its recovery kept none of the 15.

**Cause.** Only the latest bulk commit of two groups was known, so the rollback went as far back as it could, to remove earlier ones too.

**Fix.** Read replicas now list their shared commits. `raiseRebuildableLimit` moves each limit up to the first listed commit that includes the lagging group.

**Second cause.** One of two runs on real processes still kept none. The limit was not raised if a source had flushed beyond it, and the rollback then
read another copy that still had the old versions. A wait of 7 s after the bulk commit showed that. A source now needs only the versions
that precede the raised limit, since its list of shared commits states from where it is complete.

**Still open.** If the lagging copy was paused instead of restarted, the recovery keeps at most 1 of the 15 commits. `chooseRollback` prefers a closed timestamp,
and only a restart forgets that of the lagging copy. The opposite order was not tried, since it would change the rollback of every local commit too.
If a source cannot list the shared commits from the limit on, as a voter or after a restart, the rollback goes as far back as before. The plan prints that timestamp.

**Elsewhere.** A local commit already gave its own timestamp as the limit.

**Cost.** One pass over the listed commits for each limit; not measured.

**Test.** `TestS20RollbackRemovesABulkCommitThatAStoppedIdleReplicaLacks` now also requires an earlier commit to survive.
`TestS20RollbackUsesAnOlderCopyOnlyIfTheSourceCannotRemoveTheBulkCommit` shows the second cause.
