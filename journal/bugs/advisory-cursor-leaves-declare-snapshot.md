# A cursor returned rows that were committed after `DECLARE`

Found by a model testing [the deferred open of locking cursors](locking-subquery-runs-at-declare.md), with `SELECT sum(cost), pg_try_advisory_xact_lock(7) FROM jobs`.

**Cause.** `FixSnapshot` moves the snapshot to the uncertainty limit, which is in the future. The first read waits for that time, but this cursor reads nothing before its fetch.
So a commit just after `DECLARE` got a timestamp below the snapshot.

**Fix.** The `DECLARE` of a cursor that cannot read ahead waits until every clock has passed the snapshot (`ExcludeLaterCommits`).

**Elsewhere.** `nextval`, and the unlocked reads of a `FOR UPDATE` query with a volatile call, had the same bug. A cursor that reads ahead has waited for its own clock, so only a range
that it has not reached, on a leader with a slower clock, could show it. A large cursor did not in a short test, and gets no wait.

A locking read of one key had [another cause](locking-cursor-returns-later-commit.md).

**Cost.** By calculation, up to twice the clock bound at such a `DECLARE`, of which an immediate `FETCH` already waited half. A conflict at that fetch is a little more likely.

**Test.** `TestUnreadCursorExcludesLaterCommits`.
