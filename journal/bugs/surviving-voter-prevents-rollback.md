# A surviving voter prevented a rollback

**Symptom.** Found by a model reading the recovery, and shown in virtual time. One group had a surviving voter, and another only a read replica that lagged by 12 s. The recovery
kept a transaction in part, although it would have rolled it back if that voter had been lost too.

**Cause.** The voter was the most advanced copy, and only read replicas keep the versions for a rollback.

**Fix.** If a source lacks those versions, the rollback reads another copy of its group that has them, and has decided everything through that timestamp. Both copies must show no later commit that a
survivor shares. Deferring the voters' flushes was rejected: a fault in another region would then cost memory on the nodes that commit.

**What remains.** A group without read replicas has no such copy.

**Cost.** None outside of a recovery.

**Tests.** `TestS20RollbackReadsAReadReplicaIfTheVoterLacksTheVersions` and `TestS20RollbackUndoesNothingThatASurvivorApplied`.
