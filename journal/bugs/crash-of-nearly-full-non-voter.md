# A nearly full global non-voter answers no read after a crash

**Symptom.** Found by a model testing [the size of a backlog](small-global-backlog-blocks-restart.md). A node with 100 MiB free, less than half of its reserve, had applied 8 MiB of global rows and missed none.
After SIGKILL and an immediate restart every read failed with `58R01`, and it logged `the disk has no space for the snapshot` until space was freed. After SIGTERM it served at once.

**Cause.** A non-voter has no log and restarts from the last flush of its store, which may be a minute old. The rows that it had applied since then count as missed.
Over 4 MiB of those need half of the reserve free, as does the snapshot that it is offered instead.

**Fix.** While less than its reserve is free, a global non-voter flushes the store once that saves 2 MiB of global entries, at most once a second.

**Elsewhere.** A voter replays its own log. A read replica of a regional group is exempt from the check of the backlog.

**Cost.** Those flushes, only on a nearly full node; not measured.

**What remains.** The store takes rows about 3 s after their commit, so a crash within some seconds of several MiB of global writes still has this effect.
So has one with less than a quarter of the reserve free: compactions wait there, and more flushes would hasten a write stall. Both end when half of the reserve is free.

**Test.** `TestNearlyFullGlobalNonVoterCatchesUpAfterACrash`.
