# A cursor ran its locking subquery at `DECLARE`

Found by a model testing [read views](read-view-regressions.md). With `FOR UPDATE` under `ARRAY()` or an aggregate, `FETCH` returned rows that the transaction had deleted after `DECLARE`.

**Cause.** Several operators read their input when they open. Only a sort waited for the first fetch.

**Fix.** A suspendable plan that takes row or advisory locks opens at its first fetch, as in PostgreSQL. That replaces the rule for sorts.

**Elsewhere.** It covers scalar subqueries in an index condition, functions in `FROM`, windows and hash joins, and advisory locks under an aggregate.

**Cost.** If such a query has a volatile call, a conflict in those operators now arises at the fetch, which cannot restart. Not measured.

**Test.** `TestCursorRunsALockingSubqueryAtItsFirstFetch`.
