# Helper goroutines had no panic boundary

**Found by** a model that listed the goroutines of the SQL layer. No input is known that causes such a panic.

**Cause.** A boundary covers one goroutine. A panic in one that a statement or a job had started stopped the node.

**Fix.** Each passes `XX000` to the failure path that it already had:

| Goroutine | Effect of a panic |
| --- | --- |
| A subscription's watcher, receiver or copy | Its worker fails |
| A slot's sender, or a feed's cursor | The stream ends at the last complete position |
| A transaction or a request of session locks | The grant fails, or the renewal is repeated until the lease ends |
| A follower or a poll of notifications | The listeners that may have missed an entry are disconnected |
| A batch of a streamed restore, or a call of an archive | The job's attempt fails |

The timer that ends a session whose lease has expired has no boundary: without it, two sessions could hold one lock.

**Tests,** by row:

1. `TestPanicOfAWatcherFailsItsWorker` and `TestPanicWhileReceivingFailsOnlyItsSubscription`
2. `TestPanicOfASenderEndsOnlyItsStream` and `TestPanicOfACursorFailsItsStreamAtItsPosition`
3. `TestPanicOfAGrantFailsOnlyItsStatement` and `TestPanicOfARequestToAPeerIsItsError`
4. `TestPanicOfAFollowerFailsItsListeners` and `TestPanicOfAPollGivesAnEmptyReply`
5. `TestPanicInEachPartOfAJobFailsOnlyThatJob`, for the function that starts both
