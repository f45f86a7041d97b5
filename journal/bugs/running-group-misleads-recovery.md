# A running group misled the recovery of its region

**Found by** a model testing [the replay](../design/replay-to-one-timestamp.md). Neither case was in a release.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An exported group was lost, and a table with `read_replicas = 0` kept its quorum. The plan printed `Every transaction stays whole`, and kept a credit without its debit. Found by reading, and repeated in virtual time | The check skipped each commit with an unexported participant, since the plan refuses that participant's tables. It does so only for lost groups | It skips a commit only for a lost unexported participant |
| A region was destroyed during 42 schema changes on real processes. One of them created a group on the replacement nodes. The plan then gave each lost group its longest log instead of one timestamp. In virtual time, with one lagging log, it refused a loss within k | Any group with a leader made the region count as running | A group does not count if its assignment follows the frontier and the end of every lost log. The list of partial commits still includes it |

The second fix at first missed a new group that is excluded, or whose region enforces no loss: it has no assignment. The global log now keeps the timestamp of its creation, which every clock
passes before its first write. That is apart from the assignments, which raise the frontier. With k = 0 the new group also raised Required above the lost logs, by the start of its export
and by its watermarks. The former now waits until the frontier has passed the creation. The latter wait for a watermark of each older group. Waiting for the frontier alone would keep commit records for as long as the only other region is down.

## A slow recovery

In the same run the recovery took 99 s instead of about 25 s, and printed nothing for most of them. It took the catalog lock once for each online change, behind statements that each
held it for their `unavailable_timeout` while they probed a lost table for rows.

Such a probe now releases the lock after 1 s, and waits without it. One commit rolls back all changes, and the recovery reports a wait for the lock every 5 s. In virtual time, behind four statements with
a timeout of 60 s, it had not finished after 120 s, and now takes 13 s. Starting the job without a probe was rejected: writers in healthy regions would have to enforce its new constraints meanwhile.

`CREATE TABLE AS` and offline changes still read under the lock (`TestCreateTableAsStillGivesASlowRecovery`, an expected failure).

**Tests.** `TestS20LostGroupThatLacksACommitOfAnExcludedSurvivorIsRefused`, `TestS20GroupThatWasCreatedAfter*` and those in `internal/recovery/catalog_lock_test.go`.
