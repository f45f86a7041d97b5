# Commits that a recovery kept in part

**Symptom.** Found by a model testing the recovery of regions on real processes. A recovery kept one part of a transaction and lost another. It
printed their count, or `unknown`.

## A copy that lags

**Cause.** A rollback needs old versions. Those existed only at a pin, which the lagging replica had to report itself. An isolated or paused one could not,
and a restart lost the pins. The outcomes that reveal a partial commit expired after 10 s.

**Fix.** Read replicas of one home tell each other their progress every second. Each flushes no further than the best replica of every other group has
come, and keeps the outcomes above that. After a restart, the saved log tail restores both. The tail is now also saved [every 5 s](crashed-replica-splits-commits.md)
and at a clean stop, so such a replica is no less durable. If no closed timestamp serves, the rollback goes to just before the first partial commit.

| Rejected without a prototype | Why |
| --- | --- |
| Before-images in storage | Every flush would read each row. |
| Each prepare carries the writes of all groups | Those may depend on lost commits of one group, so applying them is not serializable. |
| Writes wait for a read replica | A fault in another region would stop local commits. |

**Cost.** One small message a second between nodes with such replicas. During a lag, up to 32 MiB for each replica, and a rollback discards up to a minute of
commits that had survived in some groups. That is why the retention ends after a minute.

**What remains.**

- A longer or larger lag. Only unbounded, permanent history would cover that.
- A later commit that a healthy region shares. Let T1 be the partial commit, and T2 a later one in the same group that has read T1's write and has written a healthy
  region. No disk has the rest of T1. Removing T1 alone leaves T2 with a read of nothing, and removing both takes a confirmed commit from a healthy region.
  The copies do not keep reads, so every later commit counts as such a T2. Under constant cross-region traffic this is the usual case.

A second model looked for a way around the last point, on paper only. Rolling back and replaying the writes of T2 makes the reproduction's count zero. But its T2 is a `DELETE`
that reported one row, which T1 had inserted, so the result explains no acknowledged history either. If T2 is an `UPDATE`, its logged row contains the changes of T1, which stays
partial on that row, and now uncounted. If T2 inserts the child of a row that is rolled back, the replay splits a foreign key that was whole. Replaying only a T2 that read
nothing newer than the rollback is correct, and is done where the prepare proves that. For later prepares it would take the reads and writes of each shared commit, kept for a
minute, and would not cover the reproduction. A third model noted that cross-region commits could wait until the earlier entries of their homes have left the region. That would
cost their latency and availability, and was not built.

**Test.** `TestS20RecoveryRollsBackACommitThatALaggingCopyLacks`.

## A copy and an older backup

No surviving disk has the later writes of the table without read replicas, so those transactions cannot be completed.
Taking all tables back to the backup would discard confirmed commits that have survived, and would split those shared with healthy regions instead.
The reproduction has one sale: the backup has the stock before it, and a copy has its order. The same disks and backup result if the order was inserted alone, in a transaction
that never wrote the stock, once the outcome has expired and the copy's node has restarted. A recovery must keep the order in that history, so no rule gives both their right result.
A model that checked this argument noted that, without a restart, `lastDroppedCommits` does tell the two apart. The recovery could then take the linked tables from the backup too.
That discards surviving commits, so leaving it out is a trade-off.
It prints both sources, and an unknown count. An operator who prefers one older state restores the whole backup.

## A recovery of the global group

**Cause.** One group had logged a commit whose record was lost, while the others aborted their prepares. Its outcome alone cannot complete them: it names neither the
abandoned attempts nor the global writes.

**Fix.** Participants log the record, and the recovery appends such records to the new log. A copy also has the global writes, up to 16 KiB, and the timestamp of the
previous global write. The recovery repeats the writes only along an unbroken chain of those, so the global tables are a prefix of the lost log. After a gap it
completes only the regional parts, and counts the commit.

**Cost.** One more command for each participant, in the entry of the outcome, and every node keeps the copied writes for 20 s. The effect on speed was not measured.

**What remains.** A commit stays partial in these cases.

- No copy has a participant's prepare. No disk has those writes.
- It follows a lost global write, which it may have read or patched. No disk has that write.
- Its global writes are larger, or include the schema or the topology. The survivors may have acted on other lost records of those.
- The participant's leader logged the outcome before it had the record. Waiting would keep locks during a lag of the global log.

**Tests.** `TestS21GlobalRecoveryCompletesALoggedCommit`, `TestS21GlobalRecoveryRepeatsTheGlobalWritesOfALoggedCommit` and
`TestS21GlobalRecoveryRepeatsNoGlobalWriteAfterALostOne`.
