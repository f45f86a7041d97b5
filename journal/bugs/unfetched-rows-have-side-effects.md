# The unfetched rows of a routine have side effects

**Open.** **Found by** a tester that reviewed the [documented differences](../measurements/silent-differences.md).

**How it shows.** A PL/pgSQL cursor over `SELECT claim(id) FROM ...` claims five rows after one `FETCH`, and PostgreSQL one. So does a set-returning SQL function in a select list under `LIMIT 1`.
`nextval` and advisory locks behave alike, and an error in a later row fails `OPEN`. A `FOR` loop over a query is right.

**Cause.** Both store all rows of their query first (`openCursor`, `runFinalQuery`).

**No fix was built.** A nested query runs in a frame of `runInNewFrame`, which sets the visible writes and the read view, and restores them in stack order. A suspended query would outlive its frame.
`StoredCursors` is also copied for each savepoint and retry, which needs immutable rows. Streaming only the `FOR` loop over a cursor would hide that cursor from a `FETCH` in its body.

**Test.** [An expected failure](../../test/knownissues/routine_cursor_test.go).
