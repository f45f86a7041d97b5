# A clean stop of a read replica prevented a rollback

**Symptom.** Found by a model testing f8abc3ea. A read replica's node was stopped cleanly seconds before the loss of the region. The recovery kept transactions in part.

**Cause.** The replicas of the other groups kept their versions from the progress that the stopped one had last reported. It had saved its log tail only if its own flush was
deferred, so it restarted with an earlier state, which the others could no longer be read at.

**Fix.** A clean stop saves the tail of every read replica.

**Cost.** A stop writes a few seconds of log for each read replica, and flushes the engine once more. Not measured.

**Test.** `TestS20RollbackReachesAReadReplicaThatStoppedCleanly`.

A crash had [the same effect](crashed-replica-splits-commits.md).
