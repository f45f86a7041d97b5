# An online rewrite exceeded the memory limit

**Symptom.** Found by a model testing schema changes.
A type change on 80 rows of 8 MB took 3,400 MiB under `GOMEMLIMIT=500MiB`.

**Cause.** 64 batches ran at once, whatever their size, and each key kept its row alive.

**Fix.** The rows of concurrent batches total at most 16 MiB, keys are copied, and a large batch checks the heap first. Wide tables get less concurrency.

**What remains.** Three runs peaked at 894 to 1,069 MiB resident. Recent versions and unflushed log entries have fixed bounds that ignore `GOMEMLIMIT`, which
is the likely cause; no heap profile was taken.

**Test.** `TestConcurrentBatchesAreBoundedInBytes`.
