# A restarted copy forgot that it had released a span

**Symptom.** Found by `TestPermanentLoss`, in 2 of 48 runs of seed 3 on e00228e. A region was lost just after a move's hand-over, and the source's
copy restarted. The plan said `it lacks rows that were being moved`, although that copy had them all through the release.

**Cause.** A checkpoint does not record the release, so the recovery took the span from the target's copy, which may have any part of it.

**Fix.** A replica queues no checkpoint between a release and the next move step, so a restart replays the release from the log or the [saved
tail](restart-drops-last-copy-rows.md).

**It returned.** The [replay to one timestamp](../design/replay-to-one-timestamp.md) deleted this fix and its test, since an accepted plan trusts the directory. But a refused plan,
or one for an unexported group, still asks each source for its spans, and took a released span for incomplete. With `--backup` it then loaded an older backup under the source's
rows, which restored deleted rows. The checkpoint now records the release, because a standby must not postpone its checkpoints.

**Test.** `TestS20SourceRemembersAReleaseAcrossARestart`.
