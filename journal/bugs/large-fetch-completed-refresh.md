# A large FETCH after a lock failed a block that only reads

Found by a model rerunning the reproduction of [buffered portals](portal-read-views.md), which stopped with an error instead of a verdict.
A read-only block declared a cursor, another client changed unfetched rows, and the block took an advisory lock. `FETCH ALL` then got `40001`.

**Cause.** After a lock, such a block defers the move of its snapshot. A result that outgrows the output buffer calls `FixSnapshot` before it is flushed, and
that completed the move. The cursor's view was then behind its transaction, and the changed rows conflicted. The earlier test used `MOVE`, which sends no rows.

**Fix.** `FixSnapshot` leaves the move deferred while a view is active, because the view's snapshot is already fixed.

**Elsewhere.** The other callers start a new cursor, a backup or another large result. Those cannot restart afterwards, so they still complete the move, as docs/sessions.md says.

**Test.** `TestCursorKeepsItsSnapshotWhileAFetchIsFlushed` in `internal/pgwire`.
