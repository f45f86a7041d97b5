# A table locker lost every deadlock

Found by a model testing progress. A block that updated a busy row and then ran `LOCK TABLE` got `40P01` in 20 of 20 attempts.

**Cause.** Only the waiter for an advisory or table lock finds such a cycle, and it aborted itself whatever its age.

**Fix.** A session that has been a victim since its last commit aborts the younger row waiters of the cycle instead, each once. A server-side retry now releases
the table locks of its statements, so it queues behind the locker.

**Test.** `TestRetriedTableLockWinsADeadlockWithAYoungerWriter`.

**Cost.** A new method in protocol version 4.
