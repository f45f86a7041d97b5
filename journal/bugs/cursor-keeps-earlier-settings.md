# A cursor computed its first rows under the settings of its `DECLARE`

Found by a model comparing cursors with PostgreSQL 15. After `SET TimeZone`, a `FETCH` returns `timestamptz` values in the new zone, but their casts to `date` or `text` in the old one.

**Cause.** `suspendResult` reads 64 KiB of rows ahead. PostgreSQL computes the rows of a plain scan as they are fetched.

**Failed attempt.** f7193c58 stopped reading ahead if the query had a call or cast that depends on the session. Such a `DECLARE` then had to fix its snapshot, which took 110 ms.
A model testing it got a false `40001` in a read-only block that had read one row which another session then updated, even for a query that only calls `now()`. That is plain use, so it was undone.

**Fix.** The cursor still reads ahead, but buffers the inputs of each output that follows a setting: its columns and subquery results. `exec.DeferredOutputs` computes the output at the fetch,
or at the commit for `WITH HOLD`. That reads no table, so it needs no fixed snapshot. `set_config` is deferred too: it used to run for rows that were never fetched.

**What is unspecified.** In PostgreSQL the time of an evaluation follows the plan: below a sort it computed all casts at the first `FETCH`, and in a plain scan at each.
Here a condition, an output with a subquery, an arm of `UNION`, and a select list with a call such as `pg_sleep` can still run before their fetch. `docs/sessions.md` says so.

**Checked by a second model.** That holds only after the first `FETCH`: with a `SET TimeZone` between two, a condition gave one row under a sequential scan and three under a bitmap scan.
With the `SET` before the first, the sequential, bitmap and index scans all used the new zone, and so did `UNION ALL`, `DISTINCT`, an aggregate and a subquery. Here each used the old one, which was a wrong answer.

**Second fix.** A query with an operation that is not immutable keeps a read view until its first fetch. If a setting has changed by then, the fetch fixes the snapshot and runs the query again in that view.
So only such a cursor pays the wait, and risks the `40001`, of the failed attempt.

**Third fix.** Two cases remained. A query with a side effect cannot run twice, so it now neither opens its plan nor reads ahead before its fetch (`Statement.CanReadAhead`), and its `DECLARE` waits as one with `nextval` does.
A `UNION ALL` arm kept the settings of the first `FETCH`. The second execution now also follows a later fetch: it skips the fetched rows under the old settings. If their hash differs,
as it can for `pg_stat_activity`, the cursor keeps its old rows. Deferring the arms' select lists instead would have missed a condition or an aggregate in a later arm.

**Remaining.** Operators that work in batches compute rows before their fetch. `SELECT (SELECT e.at::text FROM e other WHERE other.id = e.id) FROM e` keeps the zone of the first `FETCH` for a batch, where PostgreSQL uses that of each.

**Tests.** `TestScripts/postgres/cursor_settings`, recorded from PostgreSQL 15, `TestCursorKeepsItsSnapshotAfterASettingChanges` and `TestCursorRepeatsNoRowIfItsSecondExecutionDiffers`.
