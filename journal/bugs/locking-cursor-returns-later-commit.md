# A locking cursor on one key returned a later commit

Found by a model testing [the wait at `DECLARE`](advisory-cursor-leaves-declare-snapshot.md). A volatile `FOR UPDATE` cursor on one primary key, in a transaction that had read
nothing else, returned a version committed after `DECLARE`. PostgreSQL reports `40001` above `READ COMMITTED`.

**Cause.** The plan of a suspended query still locks a single row as it reads it. A locking read returns the latest version, and no read at the cursor's snapshot existed to conflict with it.

**Fix.** While a read view is active, that read takes no lock (`DefersLockInView`). `LockRows` then locks the row, and the fetch gets `40001` if a used column has changed, as with a range.
The first `Execute` of a portal has no view, and still waits for the lock without a restart.

**Elsewhere.** The same read returned a row inserted after `DECLARE` and omitted a deleted one, also with `NOWAIT`, a unique key, a join or a correlated subquery.
A `SKIP LOCKED` cursor of one table returned later versions for any number of rows, because its recheck replaces each candidate. It now skips a row whose used columns differ from the
cursor's snapshot. `40001` would break the promise that the workers of a queue do not conflict.

**Cost.** One more read for such a fetch, and for each batch that a suspended `SKIP LOCKED` query locks. Not measured. A row that is skipped in this way stays locked, like one that fails the recheck.

**Test.** `TestLockingCursorOnOneKeyExcludesLaterCommits`.
