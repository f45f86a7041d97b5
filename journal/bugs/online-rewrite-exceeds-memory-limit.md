# An online rewrite exceeded the memory limit

**Symptom.** Found by a model testing schema changes.
A type change on 80 rows of 8 MB took 3,400 MiB under `GOMEMLIMIT=500MiB`.

**Cause.** 64 batches ran at once, whatever their size, and each key kept its row alive.

**Fix.** The rows of concurrent batches total at most 16 MiB, keys are copied, and a large batch checks the heap first. Wide tables get less concurrency.

Runs then still peaked at 894 to 1,069 MiB resident. The first guess, recent versions, was wrong: limiting them to an eighth of `GOMEMLIMIT` gave 828 to 966 MiB, and
profiles showed a live heap of only 230 to 370 MB. That change was dropped. The rest was freed memory of glibc, which kept one of Pebble's 8 MB blocks in the
arena of every thread. A node now makes it map blocks of 1 MiB or more separately. The peak was then 667 MiB, for a limit of 500 MiB and a cache of 64 MiB.

**Cost.** Page faults for each such block.

**Tests.** `TestConcurrentBatchesAreBoundedInBytes`, `TestReadsOfLargeRowsLeaveNoMemoryInThreads`.
