# The unfetched rows of a routine have side effects

**Fixed in part.** **Found by** a tester that reviewed the [documented differences](../measurements/silent-differences.md).

**How it shows.** A PL/pgSQL cursor over `SELECT claim(id) FROM ...` claims five rows after one `FETCH`, and PostgreSQL one. So does a set-returning SQL function in a select list under `LIMIT 1`.
`nextval` and advisory locks behave alike, and an error in a later row fails `OPEN`. A `FOR` loop over a query is right.

**Cause.** Both store all rows of their query first (`openCursor`, `runFinalQuery`).

**Rows on demand were not built.** A nested query runs in a frame of `runInNewFrame`, which sets the visible writes and the read view, and restores them in stack order. A suspended query would outlive its frame.
`StoredCursors` is also copied for each savepoint and retry, which needs immutable rows. Streaming only the `FOR` loop over a cursor would hide that cursor from a `FETCH` in its body.

**Fix.** `OPEN` records the last row whose computation wrote. A cursor that ends before that row gets `0A000`, and stays open so that a handler cannot let the writes commit.
A cursor that is read far enough works as before, although its writes come earlier than in PostgreSQL.

**Remaining.** A procedure that contains `COMMIT` buffers each result, so all writes seem to belong to the first row. A set-returning function does not know whether its call is in a select list or in `FROM`,
where PostgreSQL also runs it to its end. `nextval`, advisory locks and errors are not writes.

**Cost.** `OPEN` in a volatile routine flushes the outer statement's buffered writes. It was not timed.

**Tests.** `TestCursorCommitsNoWriteOfAnUnfetchedRow`, whose cases were compared with PostgreSQL 15, and [an expected failure](../../test/knownissues/routine_cursor_test.go).
