# A step of all clocks granted a lock twice

Found by a model checking clients' records. After all clocks stepped forward by 60 s, a second session got a held advisory lock, and a writer passed a `LOCK TABLE`. Both holders went on committing.

**Cause.** A grant expired by the wall clock, but its holder relied on it by the monotonic clock.

**Fix.** Each node compares the timestamps of its reads of grants with its monotonic clock. For expiry, a forward step counts only 45 s or more after the node has seen it.
Live holders have renewed by then, and keep their locks.

**Rejected.** Terminating the holder at its next commit would leave two sessions that each believe they hold the lock.

**Cost.** After such a step, the locks of a dead node can take 90 s to pass on.

**A second form.** A node that started between the step and the holder's next renewal had seen no step, and granted the lock again. It now adopts the earliest expiry time of up to 16 peers.
Expiring none for 45 s after each start was rejected: the leftover grant of a crashed node would block its table after every restart.

**A third form.** The holder cannot renew, and all nodes that answer have also restarted since the step, which looks to them like a long outage. It was found by reading, and then reproduced in virtual time.
A peer's answer now says for how long it, or the peers that it asked, has observed the clock. Until that is 45 s, a grant expires only if its holder's own node has answered or has left the cluster.
That node has either seen the step, or restarted and lost its sessions. The cost: if all nodes restart and a crashed holder's node stays down, its leftover grant blocks for 45 s after the start.

**Tests.** `TestLocksOutlastAForwardStepOfAllClocks`, `TestLockOutlastsAStartAfterAForwardStep`, `TestLockOutlastsARestartOfAllPeersAfterAForwardStep`, `TestExpiredGrantDoesNotBlockARestartedCluster`.
