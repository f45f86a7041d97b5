# A reading block failed on a change after its uncertainty limit

Found by a model checking a record of requests. A `READ ONLY` block got `40001` if one row changed within the clock bound of its start,
and a row that it had read changed 300 ms later.

**Cause.** An uncertain write moved the snapshot to the leader's present time.

**Fix.** A transaction that has only read, and has earlier statements, moves no further than its uncertainty limit.

**Elsewhere.** `endUncertainty` and `moveSnapshotForReplicas` already move to the limit. A writer's commit would fail on that change anyway.

**Test.** `TestS5ReaderMovesItsSnapshotOnlyToTheUncertaintyLimit`.
