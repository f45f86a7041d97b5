# A leader ignored a follower's smaller memory limit

**Found by** a model that reviewed the [memory budgets](../design/memory-budgets.md).

**How it showed.** With 1 GiB on the leader and 8 MiB on a follower, 60 updates of 200 KB left the follower with more unflushed versions than its whole limit.

**Cause.** A leader admitted writes by its own budget only.

**Fix.** A node that has used half of its budget sends its share of each large group to that group's leader, five times a second. A leader with a larger budget obeys the lowest share for 9 s.
It compares the share with its own versions, which it can always flush, so no follower can stop it. A follower that cannot flush sends nothing.

**Rejected.** [Pacing by lag](../design/bulk-pacing.md) does not apply: this follower is not behind. Pausing its application would stop its reads.

**Test.** `TestLeaderPacesWritesByTheSmallerLimitOfAFollower`.

**Cost.** A new message, from cluster version 6 on. One small replica slows the large writes of its groups, and can still receive about 200 ms of them before its leader knows.
