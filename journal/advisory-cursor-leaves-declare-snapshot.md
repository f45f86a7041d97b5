# A cursor returned rows that were committed after `DECLARE`

Found by a model testing [the deferred open of locking cursors](locking-subquery-runs-at-declare.md), with `SELECT sum(cost), pg_try_advisory_xact_lock(7) FROM jobs`.

**Cause.** `FixSnapshot` moves the snapshot to the uncertainty limit, which is in the future. The first read waits for that time, but this cursor reads nothing before its fetch.
So a commit just after `DECLARE` got a timestamp below the snapshot.

**Fix.** The `DECLARE` of a cursor that cannot read ahead waits until every clock has passed the snapshot (`ExcludeLaterCommits`).

**Elsewhere.** `nextval`, and the unlocked reads of a `FOR UPDATE` query with a volatile call, had the same bug. A cursor that reads ahead has waited for its own clock, so only a range
that it has not reached, on a leader with a slower clock, could show it. A large cursor did not in a short test, and gets no wait.

**Remaining.** A later test showed that the fix does not cover a volatile `FOR UPDATE` cursor on one primary key, in a transaction that has read nothing else.
Its fetch locks the row and returns the newest version, even one committed after `DECLARE`. With a range of rows, or after another read, the fetch gets `40001`.
PostgreSQL returns that version under `READ COMMITTED`, and `40001` at the higher levels. No fix has been attempted. `locking-cursor-returns-later-commit.py` shows it.

**Cost.** By calculation, up to twice the clock bound at such a `DECLARE`, of which an immediate `FETCH` already waited half. A conflict at that fetch is a little more likely.

**Test.** `TestUnreadCursorExcludesLaterCommits`.
