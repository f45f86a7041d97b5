# A bounded-stale scan of deleted rows stopped two voters

**Found by** a model, with the shop on 300 nodes and no fault, and then on three processes.

**How it showed.** `panic: invariant violated: a scan skips only rows that were deleted by its timestamp`. The gateway repeated the read on
the next replica, so two of three voters exited 37 ms apart. The shop has no stale scan of its own; the statistics sampler does.

**Cause.** A read that meets an undecided write moves to a lower timestamp. It then checked that its *current* fetch had skipped no row
deleted after that timestamp. But its first try had recorded more than 16 empty spans, which outdates the fetch. The new fetch came after the check, and
skipped by the request's timestamp again.

**Fix.** The timestamp of the try is a limit that the fetch keeps (`Fetched.SetSkipLimit`), so it binds every later fetch too, whatever causes it.

**Test.** `TestStaleScanSkipsNoLaterDeletionAfterItsOwnTryOutdatedTheFetch`.

**Why the simulation missed it.** No workload scanned many prefixes of deleted rows. `TestStaleScansOfAQueue` does, and ends 0.4.0 with this assertion on seeds 3 and 9 of the first 12.
