# Restarts filled the disk

**Symptom.** Suspected by a model testing storage, and reproduced by another. A node at its reserve, with 319 MiB free, lost 16 MiB at each quick restart, and exited with `ENOSPC` at the 22nd.

**Cause.** Each start begins a log segment of 16 MiB. A short run never gets to truncate the log.

**Fix.** Opening the log replaces each segment that is at most half used by a copy of its frames. In the same run, 325 to 346 MiB stayed free at 24 of 25 restarts, and 315 MiB at one.
Appending to the old segment was rejected: a torn frame could combine with later writes under the same salt.

**Cost.** A start copies up to 8 MiB. Not measured.

**Test.** `TestRestartsTakeNoDiskSpace`. `TestPowerLossKeepsEverySyncedFrame` interrupts the replacement.
