# Buffered portals gave wrong rows and locks

Found by models testing clients and locks, over several rounds of fixes:

- With `FOR UPDATE` in a subquery, a portal returned a row that its transaction had deleted.
- A cursor that took advisory locks saw later commits. After a write and `pg_advisory_unlock_all`, it returned a job that another session had locked.
- With `FOR UPDATE` or a correlated subquery, the session kept the advisory locks of unfetched rows.
- After a lock, a large cursor failed with `53200`, and `SELECT 1` got `40001` for a change of an unfetched row.

**Cause.** A plan could read only the transaction's current state, so a portal was run to its end before that state changed.
That ran its side effects early. Each exception to the buffering traded one of these bugs for another.

**Fix.** A suspended portal has a `kv.ReadView`: a pinned snapshot and a position in the write buffer. Nothing is buffered for a later statement.

- If the transaction has moved on, each read of the view must be the same at the new snapshot, or `FETCH` gets `40001`. So the transaction stays serializable.
- After a lock, a transaction that has only read and has a view keeps its snapshot for as long as each further read is the same at the present.
- A locking query runs once to lock all rows. A second plan passes each row through `LockRows`, which skips those written since the view, below any `LIMIT`.
- An operator reads one row at a time from an input with advisory calls, and no more than the fetch needs from one that locks rows.

**Rejected.** A buffer that spills would have removed only the `53200`.

**Failed attempt.** To spare a locking cursor the clock wait, its first `FETCH` was to end the snapshot's uncertainty.
An insert just after `DECLARE` then failed that `FETCH`, which cannot restart.

**Elsewhere.** `UNION` and hash joins read ahead over advisory calls too, and `LIMIT ... FOR UPDATE` did not replace a skipped row.
The `0A000` for a cursor that locks a subquery or view is gone.

**Cost.** A locking query that outlasts its first fetch, or has a row limit and a volatile call, waits for at most the clock bound. With a volatile call it cannot run
twice, and locks rows as they are fetched, as PostgreSQL does. A view behind its transaction checks each read with a second request. None of this was measured.

**Remaining.** A join above a locking subquery reads as many of its rows as the fetch asks for. If they have several matches each, a later fetch does not skip the surplus ones.
In PostgreSQL too, that depends on the join method.

**Tests.** In `internal/pgwire`: the script `postgres/lazy_portals`, whose expected output is PostgreSQL's, `TestCursorKeepsItsSnapshot`,
`TestCursorStreamsUntilItIsHeld`, and the others of `portal_isolation_test.go`.
