# A cursor computed its first rows under the settings of its `DECLARE`

Found by a model comparing cursors with PostgreSQL 15. After `SET TimeZone`, a `FETCH` returns `timestamptz` values in the new zone, but their casts to `date` or `text` in the old one.

**Cause.** `suspendResult` reads 64 KiB of rows ahead. PostgreSQL computes the rows of a plain scan as they are fetched.

**Failed attempt.** f7193c58 stopped reading ahead if the query had a call or cast that depends on the session. Such a `DECLARE` then had to fix its snapshot, which took 110 ms.
A model testing it got a false `40001` in a read-only block that had read one row which another session then updated, even for a query that only calls `now()`. That is plain use, so it was undone.

**Fix.** The cursor still reads ahead, but buffers the inputs of each output that follows a setting: its columns and subquery results. `exec.DeferredOutputs` computes the output at the fetch,
or at the commit for `WITH HOLD`. That reads no table, so it needs no fixed snapshot. `set_config` is deferred too: it used to run for rows that were never fetched.

**What is unspecified.** In PostgreSQL the time of an evaluation follows the plan: below a sort it computed all casts at the first `FETCH`, and in a plain scan at each.
Here a condition, an output with a subquery, an arm of `UNION`, and a select list with a call such as `pg_sleep` can still run before their fetch. `docs/sessions.md` says so.

**Test.** `TestScripts/postgres/cursor_settings`, recorded from PostgreSQL 15.
