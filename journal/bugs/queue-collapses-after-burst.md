# A queue stayed collapsed after a burst

**Symptom.** Found by a model. 1,000 connections dequeue with `ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED` at a quarter of capacity. After 3 s at twice the capacity, 678 dequeues a second fell to about 130, and stayed there.

**Cause.** The page of `LIMIT 1` has one row. The leader dropped it if it was locked, so each running dequeue cost every other one a request.

**Fix.** [The leader passes locked rows](../design/skip-locked.md#locked-rows). That alone would have made a page visit all deleted rows behind a locked one, so [spans of deleted rows](../design/skip-locked.md#dequeued-rows) now apply anywhere in a page.
In the same test, on three cores, the queue served 2,400 to 3,300 a second during the burst, and was back at its 899 within a second.

Plain `FOR UPDATE` had two further causes. A waiter's page had one stored row, so each job that the others deleted cost it a request, and each request validated all its earlier pages.
The leader now extends an empty page. And each validation visited all deleted rows, whose spans it now skips.

Each dequeue also repeated the scan of every waiter. Now one scans, and the others with its span go straight to the queue of its first row. With 1,600 workers on two shared cores, that took 44 dequeues a second to 123, against about 600 with 16.

**Remaining.** Without `SKIP LOCKED`, each dequeue still moves every waiter, and none is refused, since a row's queue is too short-lived to count as overloaded.

**Cost.** After a scan has passed many locked rows, the next few of that group fetch up to 4,096 stored rows that they may not need.

**Tests.** `TestLockingScanPassesDeletedRowsInFewRequests`, `TestSkipLockedPassesManyRowsInFewRequestsAndLocksNoSurplusRow`, `TestDequeueVisitsFewDeletedRows`, `TestWaitersOfADequeuedRowShareOneScan`.
