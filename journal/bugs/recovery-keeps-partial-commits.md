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
  A T2 that depends on nothing after the rollback [is replayed](independent-shared-commit-prevents-rollback.md). With hot rows, a dependent one is the usual case.

A second model looked for a way around the last point, on paper only. Rolling back and replaying the writes of T2 makes the reproduction's count zero. But its T2 is a `DELETE`
that reported one row, which T1 had inserted, so the result explains no acknowledged history either. If T2 is an `UPDATE`, its logged row contains the changes of T1, which stays
partial on that row, and now uncounted. If T2 inserts the child of a row that is rolled back, the replay splits a foreign key that was whole. So no recovery can repair the reproduction.

A third model noted that it could be prevented: a cross-region commit could wait until the earlier entries of all groups of its homes have left the region. Local commits would
not wait. That was not built. In the reproduction T2 would wait as long as one node of a third region is isolated, so the failure of one node would stop those commits.

**Test.** `TestS20RecoveryRollsBackACommitThatALaggingCopyLacks`.

## A copy and an older backup

No surviving disk has the later writes of the table without read replicas, so those transactions cannot be completed.
They can only be removed, by taking other tables from the backup too. An earlier argument here said that a recovery cannot tell which tables are linked. A model that checked it
found that `lastDroppedCommits` does, until a restart. So this is a trade-off, and it was tried.

**The attempt.** The plan followed each copy's commits after the backup to their partner groups, and dropped the copy of every group that was linked, also indirectly, to one that came
from the backup. It gave up if one of those groups shared a later commit with a survivor, or had been loaded from storage since. The reproduction then passed on real processes.
Each run below, in virtual time, has a backup and then one sale, which changes `stock`, without read replicas, and inserts an order. `reviews` is an unrelated table in the group of `orders`.

| After the sale | The sale | Confirmed reviews kept |
| --- | --- | --- |
| Nothing | Removed | |
| 100 reviews | Removed | **0 of 100** |
| 100 reviews, and one more that also writes another region | Partial | All |
| 100 reviews, and one more that also writes a global table | Partial | All |
| 100 reviews, and a restart of the copies' nodes | Partial | All |

**Why it was not kept.** Where it works, it discards every confirmed commit of the linked groups since the backup, which may be hours old, although healthy regions hold those commits
whole. The recovery then deletes the copies, so nobody can undo that, whereas a partial sale can be corrected with SQL. One shared commit or restart since the backup disables it.
Removing only the linked commits would need the writes of each commit since the backup, and everything that read them. No copy keeps those.

The recovery prints both sources, and an unknown count. An operator who prefers one older state restores the whole backup.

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
