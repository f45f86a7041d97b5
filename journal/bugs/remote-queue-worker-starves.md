# A queue worker in another region never gets a job

**Symptom.** Found by a model in a history with faults, where a remote `DELETE` with a `SKIP LOCKED` subquery took 24 s. Without any fault, a block in another region that runs
`SELECT ... ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED` gets no row in 15 s while one local worker takes about 35 jobs a second and over 4,000 are free. Alone it takes 0.2 s.

**Cause.** From reading: `lockIterator.lockBatch` locks only as many candidates as the `LIMIT` still needs, so each candidate costs a WAN round trip. By then the local worker has deleted that row,
and the next one too. A single statement normally escapes because it is forwarded.

**Failed attempt.** Each batch that misses doubles the next one. The remote block then gets a job in 0.4 s, but keeps the surplus locks. Of eight open blocks that each claim one of eight jobs,
four get no row; without the change each gets one. An empty result beside unclaimed jobs is worse than the stall.

**Not tried.** Withdrawing the surplus locks, which would still hide those jobs for a round trip. A request that makes the leader stop at the first free row would avoid that. It needs a new field of
`ReadRequest`, and the leader would have to pass over the rows that no longer match, whose condition only the gateway can evaluate.

**Test.** `test/knownissues/testdata/clients/remote-queue-worker-starves.py`, an expected failure.
