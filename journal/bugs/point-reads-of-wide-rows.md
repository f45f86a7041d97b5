# Point reads of wide rows did not stream

**Symptom.** Found by a model testing SQL.
A sum over 1,100 rows of 300 KB failed with `53200` once it used an index.

**Cause.** Point reads were batched by count only. A replica also fetched all 512 rows of a request before it looked at their size.

**Fix.** A replica stops fetching at the size of a response. `Get` takes a byte limit, and the index reader then retries with a quarter of the keys, and reads
table rows as it needs them. Narrow rows take the same requests as before.

**Elsewhere.** The workers of a correlated subquery merged up to 256 single-key reads without a byte limit. They now share one, and fewer of them run after it is exceeded.
That alone left a node's peak at 1.6 GB for 600 reads of a 6 MB row, because finished workers still referred to their rows. Those are now dropped too, and the peak is 0.36 GB.

**Test.** `TestPointReadsOfWideRowsStream`, `TestCorrelatedPointReadsAreBoundedInBytes`, `TestFetchStopsAtMaxRowBytes`.
