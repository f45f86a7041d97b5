# A lock queue grew without limit

Found by a model testing progress. `FOR UPDATE` blocks of 70 ms arrived 30 times a second for 8 s. All 240 committed, but the last after over 9 s, and nothing was refused.

**Cause.** The only bound was 16,384 waiters, which is 19 minutes of such work.

**Fix.** A queue measures the interval between its exact grants, and [stops growing](../../docs/contention.md#overload) at 2 s of work. On real processes 136 of the 240 then committed,
and 104 got `53000`. The sampled commits took at most 2.5 s, and the refusals 3 ms.

| Option, not built | Verdict |
| --- | --- |
| A bound on the wait, or on the length | Refuses the waiters behind one long transaction, which PostgreSQL serves |
| Refuse once served requests have waited for 2 s | The queue then holds 2 s of arrivals, which is 8 s of work at four times the capacity |
| The expected wait alone | Refuses a pool of 64 connections that works today, and three waiters behind blocks of 1 s |

**What remains.** A burst that arrives before the first eight grants is admitted, and sets the length for as long as the row stays contended. Span locks have only the limit of 16,384.

**Cost.** A pool that grows slowly beyond 32 waiters and 2 s of work gets `53000`, where PostgreSQL would let it wait.

**Tests.** `TestOverloadedLockQueueRefusesItsExcessAtOnce`, `TestLockQueueOfAFixedNumberOfClientsRefusesNone`, `TestLockQueueBehindOneLongTransactionRefusesNone`.

**The work of a release.** Each release reviewed every waiter. With 1,600 clients on one row that took 37% of the leader's CPU. A local exclusive request behind a local exclusive lock
now skips the review, which cannot change it. `BenchmarkLockHandOver/1600` went from 179 to 195 µs to 54 to 60 µs, in three alternating runs. The work is still linear in the queue's length.
