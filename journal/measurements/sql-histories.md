# Random SQL histories

## Problem

Release 0.2.0 oversold stock and lost increments during a key conversion, after ten thousand clean seeds. The checkers sent only the
benchmark's statements. Their method, a dependency graph, needs unique appended values, so it cannot take arbitrary SQL.

## Design

A history has at most 8 writers on a few rows of its own, so a search over all serial orders is affordable. Each statement is built
as SQL and as a function of a model, from a selection, conditions, assignments and a projection. The search is depth first and
remembers (ordered set, state). It places a reader as soon as that matches, and tries the order of acknowledgements first.
[docs/testing.md](../../docs/testing.md#random-sql-histories) lists the three orders. One order of everything, with real time, would be
simpler, but would reject what guarantees.md allows a reader. The model agrees with PostgreSQL 15 on 500 serial histories.

Most CPU time goes to the idle cluster, so many histories share one: about 120 ms each with 32 at a time, and 46 ms with 100.

## What made it sharp

Two fixes were removed in turn: the guard that stays in the read set, and exclusive locks during a key conversion. The counts are
violations on the first seeds, in single runs.

| Version | Lost guard | Key conversion |
| --- | --- | --- |
| First, under faults | 1 in 3,079 | 1 in 3,079 |
| More schema changes and slow clients, without faults | 0 in 1,688 | 0 in 1,677 |
| Late final reads, runs without schema changes, one slow writer that starts first; without faults | 2 in 4,654 | 157 in 4,654 |
| Aborted transactions checked too, and less stock beside a slow writer; without faults | 6 in 4,449 | not run |
| Readers aimed at commits, write-skew shapes; under faults | 6 in 2,800; the first within 1,185 | 67 in 2,869; the first within 1,188 |

More schema changes was the wrong guess. Each aborts every open writer, and so exactly the slow transactions that lose holds. A lost
increment shows only after the new table is published, which an immediate final read precedes. Only the key conversion is found
often enough to be a mutation.

Eighteen existing mutations of rules S5 to S16 each ran on one seed without faults, about 900 histories. Six were detected: S6, S9,
both of S10, and S7's validation and read locks. Before the aimed readers it was 2 of the first 12, and after them 5. Those of S5,
S8, S11 and S16, and three that remove only a part of the guard's validation, were missed. So one seed is a smoke test, and the
histories do not replace the rules' own tests. How many histories those mutations need was not measured.

Two false alarms came from the checker. A `WITH` statement that reported 0 rows had written, so it now returns its first query's rows.
A bounded-stale read was held to freshness because a fresh statement followed it.

## Found by the histories

| Defect | Cause |
| --- | --- |
| After `ROLLBACK TO` in a pipeline, a retried statement ran with NULL parameters: 0 rows, or NULL stored | The replayed rollback closed the portal of the failed statement |
| A batch that was retried twice got a corrupt reply, or `XX000` | The first retry changed the length of a result, but not its recorded end |
| No answer for over 15 s among 100 bulk transactions, on about half of the seeds with a small memory budget | A dump of the wait graph had no cycle; retries appear to pass older waiters for span locks. Less frequent since shared spans wait for an older writer, but **not fixed** by this work. With the rewritten lock queue, none of eight such seeds stalled |

The first two are in the session layer. No test of the transaction layer could have found them.

## Review of escrow, savepoints and online schema changes

A model that wrote none of the fixes read the gateway's conditions, write buffer, snapshot moves and commit, the compilation of escrow
updates, the replay of steps, and the rebuild, backfill and validation. It did not read the leader's escrow arithmetic, or the later
extension of escrow to assignments.

| Suspicion | Result |
| --- | --- |
| A row without a parent changes its primary key while a foreign key is validated | **Defect, fixed.** Validation visits listed keys, and the writer skipped unchanged foreign key columns |
| A deferred foreign key is being added to a table that has no other | **Defect, fixed.** The commit skipped its deferred checks |
| A retry forgets the read behind an error that the client saw | Correct; now tested |
| Pending deltas meet `TRUNCATE`, `CREATE INDEX`, a type change, a key change or nested savepoints in their transaction | Correct on 16 seeds of the comparison with exclusive locks |
| A foreign key that fails validation has already cascaded | Correct by reading: it has no actions until it is published |
| A delta reaches a row whose copy does not exist yet | Correct by reading: the absent copy is a read, which conflicts with the backfill |
| Every `UPDATE` of a transaction leaves its values as they were | Open, by reading. Nothing is buffered, so it commits as a reader, without validating a bounded-stale read. The checker holds it to a writer's guarantees, and has not yet reported it |

## Functions, triggers and range moves

The histories of 0.4.0 had no stable function, and so missed [lost writes](../bugs/dropped-restart-loses-writes.md) and
[oversold stock](../bugs/function-reads-escape-fast-paths.md). `functions.go` adds calls in 15 positions, scripts that a function or trigger runs, and cursors. The model
gives the answers of PostgreSQL 15 for 500 such histories. Each row is four seeds of `go test ./internal/tools/faults`, in virtual time:

| Code | Test | Histories | Violations |
| --- | --- | ---: | ---: |
| 5dae3ed3 | `RandomFunctionCalls` | 2,403 | 68 |
| Fixed | The same | 2,388 | 0 |
| Fixed, but a restart can be dropped | The same | 2,342 | 12 |
| Fixed, but updates with calls are combined | The same | 2,388 | 5 |
| Fixed, but a cursor ignores the reads of functions | The same | 2,403 | 43 |
| 5dae3ed3 | `RandomFilteredScans -duration 100s` | 8,174 | 2, both [write skew after a move](../bugs/move-hides-change-from-scan.md) |

The first version mixed all shapes evenly, and found only 2 wrong orders of writers in 2,308 histories. Half of the histories now have one of two plots: forwarded single statements
that read one another's rows, or a script whose call reads another region. That raised it to 25. The write skew needs a row that matches a filter only between two copies,
which are 10 ms apart, so it has a plot of its own. Only the stale cursors are frequent enough for a mutation that must be detected in every run.
