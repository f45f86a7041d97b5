# A step of all clocks granted a lock twice

Found by a model checking clients' records. After all clocks stepped forward by 60 s, a second session got a held advisory lock, and a writer passed a `LOCK TABLE`. Both holders went on committing.

**Cause.** A grant expired by the wall clock, but its holder relied on it by the monotonic clock.

**Fix.** Each node compares the timestamps of its reads of grants with its monotonic clock. For expiry, a forward step counts only 45 s or more after the node has seen it.
Live holders have renewed by then, and keep their locks.

**Rejected.** Terminating the holder at its next commit would leave two sessions that each believe they hold the lock.

**Cost.** After such a step, the locks of a dead node can take 90 s to pass on.

**A second form.** A node that started between the step and the holder's next renewal had seen no step, and granted the lock again. It now adopts the earliest expiry time of up to 16 peers, and expires no grant
until they have answered or timed out. Expiring none for 45 s after each start was rejected: the leftover grant of a crashed node would block its table after every restart.

**Remaining.** The holder cannot renew, and all nodes that answer have also restarted since the step. To them the step looks like a long outage.

**Tests.** `TestLocksOutlastAForwardStepOfAllClocks`, `TestLockOutlastsAStartAfterAForwardStep`.
