# The order of a row's queue caused a deadlock with a table lock

Found by a model testing progress. A block with `LOCK TABLE` or an advisory lock queued behind a request for the last units. That request waited for a hold, whose transaction
wanted the same table lock and got `40P01`. PostgreSQL reorders the queue in such a case.

**Cause.** The two detectors of row deadlocks reorder queues. The third, for table and advisory locks, was not told which waits are only for a turn.

**Fix.** `kv.WaitEdge` has `IsQueueOrder`. If the cycle has such an edge, its waiter passes the queue and nobody fails. That covers the queues for exact locks too.

**Cost.** None measured. The cycle still lasts until the check after 1 s.

**Test.** `TestSessionLockCycleThroughQueueOrderIsNoDeadlock`.
