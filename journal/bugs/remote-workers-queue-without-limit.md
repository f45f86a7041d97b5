# Remote workers without SKIP LOCKED queue without limit

**Found by** a model whose mixed load timed out after 90 s, without a fault and without `53000`. It had 540 clients on nine nodes, and 15% of its statements chose a random region.

**Wrong guess.** Learned span locks were suspected. Single runs on a loaded machine:

| Load | Duration, in s | Slowest transaction, in s |
| --- | --- | --- |
| Plain scans of the job queues, and `ORDER BY id LIMIT 1 FOR UPDATE` | 60 | Over 90 |
| Without those scans | 35 | 70 |
| Without those locking queries | 35 | 15 |

**Cause.** A remote worker keeps a queue's first row for about half a second. In the first run the three queues together served about 20 transactions a second, local ones included, and most clients came to wait there.
From reading: overload is [measured over eight grants of one row](lock-queue-grew-without-limit.md). A job's row is deleted after one, and its waiters move on to the next.
In virtual time, 64 remote blocks arrived at 10 a second. On one row 16 were refused, and the slowest took 13 s. As workers none was refused, and the slowest took 31 s.

**Not fixed.** No change was built. The measurement would have to follow the waiters from row to row, and tell a restarted query from a new one. Otherwise it would refuse those that have waited longest.
`SKIP LOCKED` avoids the wait, and `statement_timeout` bounds it.

**Test.** The expected failure `TestRemoteWorkersWithoutSkipLockedStillGiveAnUnboundedWait`.
