# Admitted writes filled the disk

**Symptom.** Found by a model testing [the reservation of bulk transactions](bulk-rewrite-fills-disk.md). An admitted `COPY` of 600 MiB filled a disk of 1,800 MiB, and the node exited.
The search for the same mistake found a second form: four clients that inserted rows of 1 MiB ended a node with 800 MiB in five seconds.

**Causes.** A compaction frees its input only at its end. Tables double in size with each level, and two compactions of 292 and 129 MiB ran at once, against a reserve of 256 MiB.
In the second form, five seconds of admitted rows were only in memory and in the log when the reserve was reached, and their flush did not fit.

**Fix.**

- A table takes at most 1/32 of the reserve. In two runs with 570 MiB, at least 427 MiB then stayed free after the commit.
- A compaction, also of a transaction's temporary file, is cancelled at a quarter of the reserve, and tried again after 500 ms.
- A node refuses growth once its unflushed versions would leave less than half of the reserve.
- Temporary files are deleted before the store opens, instead of afterwards.

The same delay now follows a failed flush or compaction, which Pebble retries at once. The fault simulator had shown that it spins on a failing disk.

**Cost.** Smaller tables, of at most 128 MiB. A fast load of a nearly full disk gets `53100` earlier.

**What remains.** A compaction that never fits is repeated until space is freed.

**Tests.** `TestCompactionWaitsForDiskSpace`, `TestUnflushedWritesCountAgainstTheDisk`, `TestFailedFlushIsRetriedAfterADelay`.
