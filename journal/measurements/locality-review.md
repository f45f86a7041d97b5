# Review of local keys, combined updates and pending schema changes

A model that wrote none of these changes read them, constructed executions against each rule, and ran the promising ones as tests.
Each defect below was reproduced before its fix. None was released.

## Defects

| Feature | Execution | Effect | Test |
| --- | --- | --- | --- |
| `region_from` | A parent moves while an index of its grandchildren is created. The statement's table locks, and so its used schema, followed only `ON UPDATE` | The new index lacked the moved row. `LOCK TABLE` did not stop a move | `TestMoveOfAParentConflictsWithANewIndexOfItsDescendants` |
| `region_from` | A transaction defers a violation, and then resets the parameter or drops the foreign key | An orphan, or a duplicate primary key, committed | `parent_region_uniqueness.sql` |
| `region_from` | Two tables take their regions from each other, so each key was unique only because the other was | The same key in two regions | The same |
| `region_from` | A recovery loses a parent and keeps its child | Lookups and deletes by the child's key missed it | `TestChildThatLostItsParentCanBeCorrectedByItsKey` |
| S23 | A recovery ends a run of which one node still has values | Two nodes replaced the record in turn: 1.46 s of virtual time for two inserts, now below 25 ms | `TestSerialKeysAreLocalAgainAfterARecovery` |
| Batched advisory locks | `WITH added AS (INSERT ...) SELECT pg_try_advisory_lock(id) FROM added` loses its lock, and restarts without a rollback | The row was inserted twice | `TestQueryThatWritesRunsOnceIfItsTriedLockIsTaken` |

Three come from one assumption: that a validated foreign key always holds. Reads and uniqueness checks now rest on it, so each state in
which it does not hold needs an answer. The first comes from a second list of a statement's cascades, in `table_lock.go`, which a new kind of cascade must also enter.

## No counterexample

- **S23** under explicit keys, updates, upserts, bulk transactions, `setval`, `RESTART`, shared sequences, savepoints and index rebuilds. A throwaway
  workload mixed those with moves, deferred keys and schema changes in five sessions, and checked keys, parents and indexes. It passed 206 seeds of 20 virtual seconds, 80 of them on nine nodes with clock skew.
- By reading only: combined updates, groups of global writes, optional locks, S17's single hold, reads at remote leaders, restarted inserts,
  upserts during a cut, flushes from cached rows, and the index join. That is weak evidence: the same reading of the lock queue missed the
  undetected deadlock that b33b858 fixes.

## Left open

- Between a loss of data and the end of the region's recovery, a draw can repeat a key without an error. The recovery lists such duplicates.
  Recovering only the global group ended no run; [it now does](../design/region-recovery.md#independent-review). It lists no duplicates.
- A query of tens of thousands of `pg_try_advisory_xact_lock` calls can send rows before its batch commits. If it then loses a lock, it fails with `40001`. This was not reproduced either.

## An intermittent failure

`TestWiderEscrowMatchesExclusiveLock` failed at `COMMIT` in 1 of 30 runs at e80ce57, with `53400`, and in none of 180 at b2db4af. It has one client per table,
so only that client's waits for its own previous locks can have used the budget. Since bacd899 the first request that a lock delays is free.
