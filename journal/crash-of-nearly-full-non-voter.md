# A nearly full global non-voter answers no read after a crash

**Symptom.** Found by a model testing [the size of a backlog](small-global-backlog-blocks-restart.md). A node with 100 MiB free, less than half of its reserve, had applied 8 MiB of global rows and missed none.
After SIGKILL and an immediate restart every read failed with `58R01`, and it logged `the disk has no space for the snapshot` until space was freed. After SIGTERM it served at once.

**Cause.** Inferred from the log and that difference: a non-voter restarts from the last flush of its store, so the rows that it had applied since then count as missed. It is offered a snapshot, which needs half of the reserve free.

**Fix.** None yet.

**Test.** `test/knownissues/testdata/storage/crash-of-nearly-full-non-voter.py`, an expected failure.
