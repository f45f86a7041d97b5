# Cancelled waiters filled an admission window

**Found by** a model that read the admission queue, and then paused a leader for 0.15 s under 200 `SKIP LOCKED` dequeues, of which 150 had a `statement_timeout` of 50 ms.
Once all had ended, one further dequeue on the idle cluster got `53000` after 412 ms, in 3 of 3 rounds. Without the timeouts it took 7 to 28 ms.

**Cause.** A waiter whose statement had ended stayed in the queue of its destination. Its admission made a reservation that nobody could cancel, and that lasts 500 ms.
The windows are new in 0.5.0.

**Fix.** The waiter leaves the queue, and ends the reservation if it was admitted just before. The dequeue now takes 7 to 9 ms.

**Failed attempts.** Steady loads of 200 and 600 workers with timeouts of 100 ms recovered from the same pause at once, so no lasting collapse was shown.

**Cost.** A cancellation searches the queue.

**Test.** `TestCancelledWaitersTakeNoPartOfTheWindow`.
