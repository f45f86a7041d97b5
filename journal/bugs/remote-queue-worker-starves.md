# A queue worker in another region never gets a job

**Symptom.** Found by a model in a history with faults, where a remote `DELETE` with a `SKIP LOCKED` subquery took 24 s. Without any fault, a block in another region that runs
`SELECT ... ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED` gets no row in 15 s while one local worker takes about 35 jobs a second and over 4,000 are free. Alone it takes 0.2 s.

**Cause.** From reading: `lockIterator.lockBatch` locks only as many candidates as the `LIMIT` still needs, so each candidate costs a WAN round trip. By then the local worker has deleted that row,
and the next one too. A single statement normally escapes because it is forwarded.

**Failed attempt.** Each batch that misses doubles the next one. The remote block then gets a job in 0.4 s, but keeps the surplus locks. Of eight open blocks that each claim one of eight jobs,
four get no row; without the change each gets one. An empty result beside unclaimed jobs is worse than the stall.

**Fix.** After a miss, `LockRows` reads 16 further candidates for each skipped row, and sends them with `LockLimit` and the query's [predicate](../design/skip-locked.md#locked-rows).
The leader locks the first that are free and still match, and no others. Candidates in several groups take two requests: the leaders report their free rows, and the gateway locks the first.
Both need cluster version 6.

The same cause stalled workers on a `regional_by_row` outbox until their timeout of 10 s. Their slowest statement now took 2.4 s, in one run.

**Remaining.** A join, a partitioned table, a volatile condition and a cursor without `LIMIT` still try one candidate for each request. So does a row that has ceased to match only a condition that no predicate expresses.
If fast local workers drain the candidates of several remote groups, each second request can still find its rows taken.

**Tests.** `TestRemoteWorkerThatSkipsLockedJobsDoesNotStarve`, `TestSkipLockedPassesManyRowsInFewRequestsAndLocksNoSurplusRow`.
