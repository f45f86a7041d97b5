# A running group misled the recovery of its region

**Found by** a model testing [the replay](../design/replay-to-one-timestamp.md). Neither case was in a release.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An exported group was lost, and a table with `read_replicas = 0` kept its quorum. The plan printed `Every transaction stays whole`, and kept a credit without its debit. Found by reading, and repeated in virtual time | The check skipped each commit with an unexported participant, since the plan refuses that participant's tables. It does so only for lost groups | It skips a commit only for a lost unexported participant |
| A region was destroyed during 42 schema changes on real processes. One of them created a group on the replacement nodes. The plan then gave each lost group its longest log instead of one timestamp. In virtual time, with one lagging log, it refused a loss within k | Any group with a leader made the region count as running | A group does not count if its assignment follows the frontier and the end of every lost log. The list of partial commits still includes it |

**What remains.** A new group that is excluded, or whose region enforces no loss, has no timestamp of assignment, and still makes the region count as running.
Transactions then stay whole, or the plan is refused and names `--whole-region`.

In the same run the recovery took 99 s instead of about 25 s, and printed nothing for most of them. Its rollback of the online schema changes waits for the catalog lock, behind statements that each
hold it for their `unavailable_timeout`.

**Tests.** `TestS20LostGroupThatLacksACommitOfAnExcludedSurvivorIsRefused` and `TestS20GroupThatWasCreatedAfterTheLossDoesNotPreventACommonTimestamp`.
