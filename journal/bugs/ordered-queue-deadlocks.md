# Workers that lock jobs in key order deadlocked

Found by a model testing cursors. Five workers that run `SELECT ... WHERE n = 0 ORDER BY k LIMIT 6 FOR UPDATE` get `40P01` from the `UPDATE` of a locked row.

**Cause, from reading.** After three restarts a waiter share-locks the span that it scans, and then waits for the holder's row. The holder's write needs that span.

**Failed attempt.** An update lock on the span was tried, so that the scan waits for the holders of its rows before it has the span. It moved the deadlock: a restarted
statement keeps the row locks of its earlier tries, and two such scans then wait for each other. The server's retry hides that only in a block's first statement.
Deadlocks and commits of five workers in 10 s, one run each on a busy machine:

| The query | Shared lock | Update lock |
| --- | --- | --- |
| Is the block's first | 43, 684 | 0, 652 |
| Follows another | 38, 692 | 134, 665 |
| Also scans a secondary index | 18, 496 | 20, 541 |

The change was dropped. Without any lock on the span, nothing would bound a statement's restarts. A repair would have to release the locks of earlier tries too.

**Fix.** The span lock bounded a waiter's restarts only by making another worker the victim. A query with `LIMIT` and `FOR UPDATE` now gets 32 further restarts without it, and
each restart but the first doubles the rows that it locks. The leader grants those in the step that ends the wait, so no newcomer takes them first, and the next restart finds its rows locked.
A query whose filter has side effects locks no further rows.

Deadlocks in virtual time, with 40 transactions of each worker and one run each:

| Workers and plan | Before | 90 restarts without the span lock | 32 restarts, and doubling |
| --- | --- | --- | --- |
| 5, filtered scan | 45 of 200 | 0, but two transactions took over 300 ms | 0 |
| 5, secondary index | 49 of 200 | Not built | 0 |
| 16, partial index | 261 of 640 | Not built | 0 |
| 50, partial index | 1,423 of 2,000 | Not built | 0 |

With 32 restarts and no doubling, the filtered scan still had 3 deadlocks: the workers on the leader's node won each race.

**Cost.** The surplus rows stay locked until the transaction ends, so a `SKIP LOCKED` worker on the same queue does not see them. The slowest of the 50 workers' transactions took over 1.2 s, against a mean of 0.22 s.

**Tests.** `TestWorkersThatLockJobsInOrderDoNotDeadlock`, `TestRemoteWorkerThatLocksJobsInOrderDoesNotStarve`.
