# A waiting bulk transaction deadlocked with the holder of its row

**Found by** a model, on one node of this release and of 0.4.0. One block updated a row and then loaded 5 MB. Another loaded 5 MB of other keys, and then waited for that row.
The first one's `COMMIT` gave the second `40P01`. PostgreSQL commits both.

**Cause.** `AcquireParts` granted the span around all keys of a request before it examined their rows. That span admits requests for single rows, but the commit of a bulk transaction asks for a span.
So the holder waited for its own waiter.

**Fix.** The request first finds its first conflicting row, and locks only the keys before that, as a plain span lock does.

**Remaining.** From reading: the commit of a bulk transaction still waits for another whose locked keys lie on both sides of one of its own.

**Cost.** A request that waits for a span lock examines its rows again at each try.

**Test.** `TestS31BulkWaiterDoesNotBlockTheCommitOfItsHolder`.
