# A session without locks got `40P01`

Found by a model testing the lock and portal fixes. A single `INSERT` failed behind a `LOCK TABLE` that was polling a paused node.

**Cause.** During that poll the locker still publishes its previous blockers, which included the session's last transaction.
Without any fault, they can also include a session that was only checking for its grant: 4 to 6 of 40 queued inserts failed.

**Fix.** A wait names its lock, and a cycle counts only if the victim holds a lock that conflicts with it. The first attempt, 05f8824, covered only sessions without any lock.

**Tests.** `TestSessionWithoutLocksIsNoDeadlockVictim`, `TestSessionWithUnrelatedLocksIsNoDeadlockVictim`.

**Cost.** The reply of `MethodGetLockWait` has one more field in protocol version 4.
