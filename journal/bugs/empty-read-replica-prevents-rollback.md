# A new group's empty read replica prevents a recovery's rollback

**Found by** a model testing the operator's tools.

**How it showed.** A `CREATE TABLE` made a new group, whose only read replica was on a node that had just been paused. Twenty transactions each wrote that
table and an older one, and the region was lost a second later. The recovery kept 20 debits and no credit. Its plan had `no copy` for the new
table, and the count `unknown`. Without the pause, a loss 50 ms to 1.2 s after the `CREATE TABLE` left no partial transaction in four runs.

**Cause.** `hasRows` in `internal/recovery/survey.go` is false for a replica that has applied no entry, so the group has no source.
`findPartialLocalCommits` and `chooseRecoveryPoint` in `outcomes.go` skip such a group, although it was empty until a timestamp to which the other copy could go back.

**Fix.** A recovery no longer searches for a rollback. It [replays the logs to one timestamp](../design/replay-to-one-timestamp.md), from the witnesses if no copy has rows.

**Earlier attempts.** One attempt counted a read replica without rows as an empty copy when choosing the recovery point. The script then left 0 debits and
0 credits. But when the twenty transactions only read the new table, it discarded them all too, whereas the unchanged recovery keeps them, complete.
No copy records [which participants wrote](rollback-for-lagging-read-participant.md), so the attempt was reverted.

**Test.** `TestS20GroupWhoseStandbyNeverHadRowsIsReplayedFromItsWitnesses`.
