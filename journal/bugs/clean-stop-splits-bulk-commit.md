# A clean stop of an idle read replica split a bulk commit

**Symptom.** Found by a model testing c8ebecd9. The only read replica of an idle group was stopped cleanly, a bulk transaction wrote that group and another, and the region was
lost. The recovery kept the transaction in part.

**Cause.** Only the latest bulk commit of two groups is remembered, so the rollback aimed at the end of the lagging copy. A restart forgets the closed timestamp, which moves that
end back to about the last write. The other copy had kept its versions only from the closed timestamp.

**Fix.** The rollback also tries the oldest timestamp at which each copy can be read, if that precedes the missing commit. Trying only the timestamp just before that commit
would leave an earlier bulk commit partial. Saving the closed timestamp would change the format of the log tail.

**The same mistake elsewhere.** A local commit has its own timestamp in the outcomes, and was not affected. The printed timestamp is still the end of the copy, which is safe.

**Cost.** None outside of a recovery. The rollback [discarded earlier commits](rollback-discards-earlier-commits.md) at first.

**Test.** `TestS20RollbackRemovesABulkCommitThatAStoppedIdleReplicaLacks`.
