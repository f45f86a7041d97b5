# A block's later queries exceeded `max_staleness`

Found by a model testing histories. In a block of queries 3 s apart with a bound of 1 s, the third and fourth lagged by 3.1 and 6.1 s.

**Cause.** The second query moved the snapshot to the present, which made the transaction a fresh one. The bound was checked only in stale ones.

**Fix.** Before each query with a bound, the session compares it with the snapshot, and refreshes one that is too old. Open portals compute their remaining rows first.
The check is not in the transaction's reads, because a cursor's `FETCH` would then move the snapshot under that cursor.

**Other places.** A block that began with a default read had the same defect from its first bounded query on.

**Test.** `TestEachQueryOfABlockMeetsItsStalenessBound`.
