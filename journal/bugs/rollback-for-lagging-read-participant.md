# A recovery rolls back commits that only read a group whose copy lags

**Found by** a model that looked for the cause of [a needless rollback](rollback-for-read-only-participant.md) elsewhere.

**How it showed.** The node with the read replica of `users` was stopped. Twenty transactions each read an unchanged row of `users` and inserted into
`orders`, in another group of the same region, which was then lost. The recovery kept 0 of 20 orders, although their copy had them all.
Without the reads it kept 20. The plan prints the earlier timestamp for `orders`.

**Cause.** `findPartialLocalCommits` in `internal/recovery/outcomes.go` counts a commit as partial if any participant's copy lacks it.
`PrepareRequest.Participants` and the stored outcomes do not tell readers from writers.

**Fix.** A recovery no longer searches for a rollback. It [replays the logs to one timestamp](../design/replay-to-one-timestamp.md), so a lagging copy discards no commit.

**Earlier attempts.** A model built three prototypes, and none was kept.

1. Each prepare and outcome marks the participants without writes, and `findPartialLocalCommits` ignores them.
2. They also carry the highest `Response.LastChange` of the gateway's reads in those groups. A reader is ignored only if its copy is complete through that timestamp.
3. As 2, but a group that answered an escrow request is never ignored, nor one whose commits another copy may no longer list.

They ran on real processes, in the layout of the script, with a foreign key and a price column added for all but the first case. The table counts the
orders that the recovery kept. Each cell is one run, except for the last case of prototype 2, which gave the same result twice. The new user and the changed price share one run.

| What the orders read in `users` during the lag | Safe to keep | Unchanged | 1 | 2 | 3 |
| --- | --- | --- | --- | --- | --- |
| An unchanged row (the script) | 20 | 0 | 20 | 20 | 20 |
| An unchanged row, just after an update of another | 5 | 0 | 5 | 5 | 5 |
| The same, 16 s after that update | 5 | not run | not run | not run | **0** |
| A user who was created during the lag | 0 | 0 | **5** | 0 | 0 |
| A price that was changed during the lag | 0 | 0 | **5** | 0 | 0 |
| An unchanged row, and the refusal of a guarded decrement by a balance that was lowered during the lag | 0 | 0 | **5** | **5** | 0 |

- Prototype 1 gives states that no serial order explains. The constraint check lists the orders without a user. Nothing reports the orders at a price of 7,
  or those that record a refused debit of 50, although the recovered value is 100. The unchanged recovery loses more commits, but its state is consistent.
- Prototype 2 fails because the response to an escrow request does not pass through `finishRead`. Any read path that is missed keeps wrong rows silently.
- Prototype 3 kept no wrong row in these cases, but it still discards independent commits. After a flush, `LastChange` is at least the index's newest flushed
  change (`inspectIndex`), whichever row that was in. The first commit that is judged dependent also takes all later ones with it. So it helps for
  a table that is not written during the lag, and otherwise only briefly. Range moves, direct commits, dependent attempts and restarts were not tested.

**What a fix of the rollback needed.** No fix is possible in the recovery alone. The reads of a commit are logged only in the group that was read, in the entries that its copy lacks.
The surviving copies have no field that tells the first case of the table from a read of a lost write. A safe fix appears possible, with:

- In the protocol, and in the log entry of every prepare with several participants: the readers, and a bound on the newest change that the commit read in them.
- In the checkpoint: the same for each pending attempt and each outcome. Entries without the fields must count every participant as a writer.
- A bound that covers every read path. The reader's leader could compute it from the validated reads, as `findLastDependency` does for shared commits. It would then
  travel in the prepare's response, the `Finish` notice, the answer to a query and the resolve command. To be exact after a flush, it must use the timestamps of the stored rows, and deleted rows have none.

That changes the ordinary commit path, the log and the checkpoint, and needs a new protocol version, for which an upgrade stops all nodes.
A mistake there would replace a loss that the plan prints by wrong rows that nothing reports. There was no time left to test such a change.

**Test.** `TestS20LaggingStandbyLosesNoCommit`.
