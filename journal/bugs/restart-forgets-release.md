# A restarted copy forgot that it had released a span

**Symptom.** Found by `TestPermanentLoss`, in 2 of 48 runs of seed 3 on e00228e. A region was lost just after a move's hand-over, and the source's
copy restarted. The plan said `it lacks rows that were being moved`, although that copy had them all through the release.

**Cause.** A checkpoint does not record the release, so the recovery took the span from the target's copy, which may have any part of it.

**Fix.** A replica queues no checkpoint between a release and the next move step, so a restart replays the release from the log or the [saved
tail](restart-drops-last-copy-rows.md).

**Test.** `TestS20CopyRemembersAReleaseAcrossARestart`.
