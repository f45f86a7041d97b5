# A voter filled its disk while it caught up

**Symptom.** Found by a model testing storage. A voter with 280 MiB free and a reserve of 256 MiB missed 170 MiB of inserts. After its restart it exited with `ENOSPC`, and again at every later start.

**Cause.** Writes are admitted by the free space of the running voters. Of the three ways to catch up, only a snapshot checked the space. Appends did not, and are stored twice, in the log and in the store.
The search for the same mistake found that shipments from another replica's feed did not either.

**Fix.** A member takes a batch of committed entries only if half of the reserve stays free once everything that it holds is flushed. It drops an append that does not fit, and the leader repeats it
or compacts its log. A shipment that does not fit starts a snapshot, which omits deleted rows and can replace the old ones. A backlog of up to about 4 MiB is exempt, so that a full node still restarts and applies deletions.
In the first case, 191 MiB stayed free in the 20 s after the restart.

**Cost.** Such a voter acknowledges no write until it has space. If a second voter of three fails meanwhile, the group's writes wait.

**What remains.** The size of the backlog is extrapolated from one batch.

**Tests.** `TestLargeBacklogWaitsForDiskSpace`, and `TestSmallBacklogMayUseTheDiskReserve` for the exemption.
