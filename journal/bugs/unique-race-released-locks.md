# A race for a unique key released earlier row locks

Recorded as a weakness in [lock-queue-order.md](../design/lock-queue-order.md), and reproduced by a model testing progress. Two blocks locked a row each and inserted the same
key, which is unique across regions. A third client could then lock the loser's row, and the loser still committed.

**Cause.** The loser of that deadlock released all its locks before it restarted its statement.

**Fix.** It [withdraws](withdrawn-lock-requests.md) only the requests of that statement. Reporting `40P01` at once would be simpler, but PostgreSQL has no deadlock there.
The earlier locks can be part of a real cycle, which the old rule hid, so the loser first waits for the contested key alone. A deadlock of that wait is real.

The first version reported the fifth lost race instead, and `TestBlocksThatRaceForAUniqueKeyDoNotDeadlock` failed 3 of 60 runs: the youngest of nine racers can lose that often.
The detector could also end a new wait for having ended an earlier one between the same transactions, so an edge now names its request. The test then passed 300 of 300 runs.

**Elsewhere.** The other callers of `releaseLocks` have only learned locks.

**Tests.** `TestRaceForAUniqueKeyKeepsEarlierLocks`, `TestDeadlockOfAUniqueKeyAndAnEarlierLockIsReported`.

**Cost.** A real deadlock through such a key is detected five times before it is reported.
