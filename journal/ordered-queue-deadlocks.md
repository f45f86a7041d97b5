# Workers that lock jobs in key order deadlock

Found by a model testing cursors. Five workers that run `SELECT ... WHERE n = 0 ORDER BY k LIMIT 6 FOR UPDATE` get `40P01` from the `UPDATE` of a locked row.

**Cause, from reading.** After three restarts a waiter share-locks the span that it scans, and then waits for the holder's row. The holder's write needs that span.

**Open.** No fix was tried. Such a scan could take an update lock on the span instead.

**Test.** `clients/ordered-queue-update-deadlocks.py`, an expected failure.
