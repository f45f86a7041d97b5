# A failing archive raised no problem

**Found by** a model testing the operator's tools.

**How it showed.** An archive's directory became unwritable. Only its job showed the error, and the status page stayed green until half of the quota was used.

**Cause.** The diagnosis looked only at the bytes that a feed retains.

**Fix.** The problem `archive_stalled` reports an archive whose confirmed timestamp is over a minute old. Every node has that timestamp, and it also covers a job that hangs without an error.

**What remains.** A base backup that fails while the changes are still stored shows only in its job.

**Test.** `TestFailingArchiveIsAProblemUntilItHasCaughtUp`.
