# `NOWAIT` met the lock of a transaction that had ended

Found by a model fixing [a similar bug](nowait-met-committed-locks.md). After a distant client's `ROLLBACK` had returned, `FOR UPDATE NOWAIT` near the leader got `55P03`.

**Cause.** A gateway answers its client without waiting for the notice that releases the locks.

**Fix.** The refusal names the holder, and the requester asks the holder's gateway. If that transaction has ended, the request is repeated for up to 2 s, which
outlasts the eviction after a lost notice. A holder that began after the first refusal is concurrent, so a busy row does not make `NOWAIT` wait.
Waiting for each release instead would add a round trip to every commit of several groups, and delay errors during a cut.

**Elsewhere.** `SKIP LOCKED` can still skip such a row. Its view is incomplete by definition, and asking about each skipped row would make workers wait for the WAN.

**Cost.** `55P03` takes one more round trip, to the holder's gateway: at most 1 s if that has just failed.

**Test.** `TestNoWaitIgnoresTheLocksOfAnEndedTransaction`.
