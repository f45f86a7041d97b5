# A recovered global group waited for its voters without end

**Symptom.** Found by `TestPermanentLoss`, in about 1 of 10 runs of seed 3 after b920ecf. After a recovery of the global group, or a later change of
its leader, a learner never became a voter, and the log stayed stopped.

**Cause.** That commit made the leader wait for its voters before it serves. A learner takes the leader's log only once it has a durable checkpoint at
its base, and a checkpoint needs further closed timestamps.

**Fix.** After one second the leader serves, and so closes timestamps, but it refuses commits until it has its voters.

**Test.** `TestS21VoterWithAnOldCheckpointJoinsTheRecoveredGroup`.
