# Workers that lock jobs in key order deadlock

Found by a model testing cursors. Five workers that run `SELECT ... WHERE n = 0 ORDER BY k LIMIT 6 FOR UPDATE` get `40P01` from the `UPDATE` of a locked row.

**Cause, from reading.** After three restarts a waiter share-locks the span that it scans, and then waits for the holder's row. The holder's write needs that span.

**Open.** An update lock on the span was tried, so that the scan waits for the holders of its rows before it has the span. It moved the deadlock: a restarted
statement keeps the row locks of its earlier tries, and two such scans then wait for each other. The server's retry hides that only in a block's first statement.
Deadlocks and commits of five workers in 10 s, one run each on a busy machine:

| The query | Shared lock | Update lock |
| --- | --- | --- |
| Is the block's first | 43, 684 | 0, 652 |
| Follows another | 38, 692 | 134, 665 |
| Also scans a secondary index | 18, 496 | 20, 541 |

The change was dropped. Without any lock on the span, nothing would bound a statement's restarts. A repair would have to release the locks of earlier tries too.

**Test.** `clients/ordered-queue-update-deadlocks.py`, an expected failure.
