# A routine's cursor was refused for writes that PostgreSQL makes too

**Found by** a tester that compared 520 cursors with PostgreSQL 15 and 0.4.0, after [the refusal](unfetched-rows-have-side-effects.md) was added. No release had this bug.

**How it showed.** 18 cases that agreed with PostgreSQL on 0.4.0 got `0A000`: one `FETCH` from a query that writes under `DISTINCT`, `UNION` or `EXCEPT`, or beside a writing `WITH`,
and an unfetched `OPEN FOR EXECUTE` whose text or `USING` value writes.

**Cause.** Those operators stream here, but PostgreSQL's first fetch reads their whole input. It evaluates the text and the values in `OPEN`.

**Fix.** One fetch suffices for such a plan, and detection starts after the values are evaluated. None of the 520 cases is refused falsely now.

**Rejected.** Reading the whole input in every plan would slow `SELECT DISTINCT f(x) ... LIMIT`, since functions are volatile by default.

**Cost.** If a query has side effects under such an operator and also writes above it, the writes of its unfetched rows commit, as in 0.4.0.

**Test.** `TestCursorCommitsNoWriteOfAnUnfetchedRow`.
