# A crash of a read replica prevented a rollback

**Symptom.** Found by a model testing the recovery of regions. A group's only read replica was killed seconds before the loss of the region. After the recovery, one table had 1 row
and the other 490, although each transaction wrote both.

**Cause.** The replica reported what it had applied, and the replicas of the other groups kept their versions only from there. The crash took it back to the last flush of the engine,
up to a minute earlier.

**Fix.** A read replica with siblings saves its log tail every 5 s if it has new entries, and reports only what is durable. The flush of the engine for that is paced, and nothing
waits for it. It replaces the save that followed each routine flush while a flush was deferred. The bound on the lag grew by those 5 s, so a lag of a minute is still covered.
A new replica that has saved nothing reports what it has applied: a crash leaves no copy of it, but if it is only isolated, it needs the others' versions.

| Not built | Why |
| --- | --- |
| Report durable progress without further saves | Every read replica would always hold about a minute of versions. |
| Give read replicas a log on disk | Each node would sync the entries of every other region. |
| A file of its own for the tails | It would spare the flushes, but is a new format. |

**Cost.** A node with such a replica flushes its engine every 5 s instead of every minute or 64 MiB. Read replicas hold up to 6 s of versions instead of 3 s, so a busy one reaches the
bound of 32 MiB after a shorter lag. Measured with `workload run shop --rate 300 --duration 40s` on the 15 nodes of `sim start`, in three pairs of simultaneous runs:

| All nodes together | Before | After |
| --- | --- | --- |
| CPU for each checkout, ms | 14.9, 11.6, 13.1 | 13.8, 11.9, 12.2 |
| Written to disk, MB | 561, 546, 550 | 590, 543, 544 |
| Resident memory, MiB | 4,982, 4,640, 4,834 | 4,689, 4,528, 4,651 |
| Median of a local checkout, ms | 36, 44, 46 | 35, 44, 42 |
| Its p99, ms | 6,582, 248, no result | 2,630, 252, 209 |

The 32 cores had a load average of 130 to 185 from other work, so only a large cost would show. In three earlier, alternating pairs the p99 was worse each time: 348, 552 and 3,326 ms against 177,
280 and 278. The effect on the p99 of an idle machine, on the highest rate and on compactions over a long run was not measured.

**Test.** `TestS20RollbackReachesAReadReplicaThatCrashed`.
