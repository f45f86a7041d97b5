# Partly open: a cursor computes its first rows under the settings of its `DECLARE`

Found by a model comparing cursors with PostgreSQL 15. After `SET TimeZone`, a `FETCH` returned `timestamptz` values in the new zone, but their casts to `date` or `text` in the old one.

**Cause.** `suspendResult` reads 64 KiB of rows ahead. PostgreSQL computes the rows of a plain scan as they are fetched.

**Fix.** `DECLARE` does not read ahead if its query has a stable call or cast, or prints a float. It fixes its snapshot as a cursor that uses a sequence does.
`FOR UPDATE` cursors already computed their rows at the fetch.

**Cost.** Such a `DECLARE` waits twice the clock bound: 110 ms instead of 1 ms with the defaults. `now()` counts as a stable call. An unavailable region fails the `FETCH`
instead of the `DECLARE`. A `DECLARE ... WITH HOLD` that is a transaction of its own does not wait.

**Remainder.** These still compute rows under the earlier settings:

- A sort or an aggregation, which runs when the plan is opened. Deferring that was not tried.
- A portal that an Execute message suspends. Without reading ahead, each single-row fetch of a driver would wait for the clock.
- A bounded-stale cursor, whose first read chooses its snapshot, and a retry that locks its reads.

**Test.** `TestCursorFollowsTheSettingsOfEachFetch`. [cursor-keeps-earlier-settings.py](../test/knownissues/testdata/clients/cursor-keeps-earlier-settings.py)
passed after the fix, and now has an `ORDER BY` to show the remainder.
