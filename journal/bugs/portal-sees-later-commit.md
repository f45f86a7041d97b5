# A portal returned a row that was committed after its first fetch

**Found by** a model that built the interleaving of a suspicion in [the entry on cursors](advisory-cursor-leaves-declare-snapshot.md).

**How it showed.** A query ran with a row limit, as JDBC's fetch size does. After its first rows had arrived, a client in another region updated a row
that the query had yet to reach, and the portal returned the new value. That region's clock was 40 ms behind. The same query in `DECLARE` was right.

**Cause.** A fixed snapshot lies ahead of the slower clocks. Only a result of which no row is sent at once waited until every clock had passed it.

**Fix.** Every result that is suspended with unread rows of a table waits.

**Test.** `TestSuspendedQueryExcludesALaterCommitOfASlowerClock`.

**Cost.** By calculation, one more clock bound before the first rows of a portal whose result exceeds 64 KiB or has side effects. Queries without a row limit are unchanged.
