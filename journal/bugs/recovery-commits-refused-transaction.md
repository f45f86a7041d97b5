# A recovery committed a transaction that had failed with `40001`

**Found by** a model that built the interleaving which [an earlier entry](paused-gateway-acknowledges-aborted-commits.md) had left as a remainder.

**How it showed.** In virtual time, a leader was cut off and appended a commit alone. The other two voters elected a leader, which answered that the transaction had
aborted, and were destroyed before another node heard of them. `region recover` then stored the row. An exported table needed no `--accept-partial-transactions` for that.
`region recover global` did the same with a write of a global table.

**Cause.** A surviving voter applied its whole log, since the lost leader may have acknowledged any entry. That reason does not hold if the survivor is that leader.

**Fix.** A process that led the last term of a log, and committed an entry in it, applies only what it has committed. An unknown successor may have kept and acknowledged
the rest. Those commits lie above the printed timestamp, like all others of that successor.

**What remains.** A leader that has restarted no longer knows its commit index, so it still applies its whole log, and so does a follower that shares the entry in a group of five.
[Two histories leave the same disks](unapplied-entries-of-a-survivor.md#not-a-bug-entries-of-an-earlier-term-are-omitted), and omitting the entries would lose acknowledged commits after
every such restart.

**Tests.** `TestS20RecoveryOmitsTheEntriesThatASurvivingLeaderNeverCommitted`, `TestS21RecoveryOmitsTheEntriesThatASurvivingLeaderNeverCommitted`. The expected failure is `TestRecoveryFromARestartedLeaderStillGivesARefusedCommit`.

**Cost.** None outside a recovery.
