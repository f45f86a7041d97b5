# A clean stop of a read replica prevented a rollback

**Symptom.** Found by a model testing f8abc3ea. A read replica's node was stopped cleanly seconds before the loss of the region. The recovery kept transactions in part.

**Cause.** The replicas of the other groups kept their versions from the progress that the stopped one had last reported. It had saved its log tail only if its own flush was
deferred, so it restarted with an earlier state, which the others could no longer be read at.

**Fix.** A clean stop saves the tail of every read replica.

**Cost.** A stop writes a few seconds of log for each read replica, and flushes the engine once more. Not measured.

**Test.** `TestS20RollbackReachesAReadReplicaThatStoppedCleanly`.

## What remains

A replica that crashes falls back to the last flush of the engine, up to a minute earlier than its reported progress. That matters if it is the group's best copy, and the region
is lost before it has caught up again. A fix is possible. Three were considered, and not built.

| Repair | Obstacle |
| --- | --- |
| Report only durable progress | Every read replica would always hold about a minute of versions. That is the bound on the lag, and a busy group reaches the bound of 32 MiB much earlier. |
| Give read replicas a log on disk | Each node would sync the entries of every other region. |
| Save the log tail every few seconds, and report only the saved progress | A tail is durable only after a flush of the whole engine, so it would need a file of its own. This is the most promising one. |
