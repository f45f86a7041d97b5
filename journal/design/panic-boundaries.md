# Which panics stop a node

**Problem.** A failed assertion in a scan, which had changed nothing, stopped its node. The gateway repeated the scan on the next voter, and the region was down
([the bug](../bugs/stale-scan-skips-later-deletions.md)). A model that reviewed the code found that the coordinator's tasks would likewise stop each next global leader.

**Decision.** Stopping helps only if the node's state may be corrupt, because its peers then repair it.

| Work | On a panic |
| --- | --- |
| A step of a state machine, the commit protocol, storage, replication; any `invariant.Assert` | The process exits without unwinding |
| A statement; the fetch, evaluation and checks of a read, also of a locking one before it takes a lock | `XX000`. The status `InternalError` is final, so no other replica gets the read |
| A predicate within a step; the keys of a join | The row matches; the gateway reads the rows itself |
| A job and its goroutines, the coordinator's tasks, the sampler, the removal of temporary tables | The task fails, and is repeated as after any error |

All boundaries call `invariant.ConvertPanic`, which logs and counts. In a test binary it exits, so a recovered panic cannot pass as an expected error.
Fault runs and the audit search the logs of real processes for it.

**Rejected.**
- Making every `Assert` a panic, so that only the boundary decides. Deferred calls would release the mutex of corrupt state on the way there.
- A boundary around a whole read under the replica's mutex. A locking read changes the lock table halfway through.
- Refusing a read as `NotLeader` after a panic. Every replica would run it, and the client would see `58R01` after its timeout.

Helper goroutines [got their boundaries later](../bugs/goroutines-without-boundary.md).

**Cost.** Three deferred calls in a read.

**Tests.** `TestPanicInAReadFailsOnlyItsRequest`, `TestReadThatHasPanickedIsNotSentToAnotherReplica`, `TestPeriodicTaskIsRepeatedAfterAPanic`, `TestPanicInAReplicaStepEndsTheProcess`.
`go test -run Panic ./internal/...` also covers a fetch, a check of earlier reads, a join, the search for jobs, a sample, `ANALYZE` for a peer and the removal of temporary tables.
