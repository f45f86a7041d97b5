# Locks, recent writes, streams and exported snapshots exceeded the memory limit

**Found by** models that tested 0.4.0.

| Load | `GOMEMLIMIT` | Resident before | After |
| --- | --- | --- | --- |
| `SELECT ... FOR UPDATE` of 6 million rows | 512 MiB | Over 2,000 MiB on the leader, then on the next | 456 MiB, and `53200` |
| 16 clients that update rows of 200 KB | 256 MiB | 768 MiB | 348 MiB |
| 150 stalled consumers of slots | 512 MiB | 3,000 MiB | 563 MiB |
| `pg_export_snapshot()` for 20 million rows | 512 MiB | Over 2,048 MiB | 154 MiB, and `54000` |

**Cause.** Only a statement's own gateway checked the heap. The bounds of recent versions and of read-ahead were constants for each group and stream, and locks and exports had none.

**Fix.** [Budgets](../design/memory-budgets.md) for the first three. Exports of one timestamp share a pin, and are limited like savepoints.

**Cost.** A group takes about 18% of `GOMEMLIMIT` in large writes each 4 s, and 12% in bulk writes: the second load fell from about 45 to 15 MB/s. From a limit of 2.1 GiB
one group has its former bound. A transaction locks at most about 600 rows in a group for each MiB of the limit.

**At ten times the size**, in one run each with `GOMEMLIMIT=512MiB` and a cache of 64 MiB:

| Load | Highest resident memory | Outcome |
| --- | --- | --- |
| `SELECT ... FOR UPDATE` of 60 million rows | 592 MiB | `53200` after 1.9 s |
| 160 clients that update rows of 200 KB | 610 MiB | 3,168 commits, and 4,460 refusals with `53000` |
| 256 stalled consumers, which is the limit of slots, with a backlog of 600 MB | 629 MiB | No error |
| `pg_export_snapshot()` for 200 million rows | 103 MiB | `54000` |
| `DELETE` of 12 GB on a full disk of 14 GB, with a slot and a cache of 128 MiB | 696 MiB | The slot was lost, and the disk was free within a minute |

While loading that disk, 337 of about 12,900 inserts of 1 MB got `53200` and were repeated: recent writes can fill the heap to the point of refusal before they fill their budget.

**Tests.** `TestLargestLockOwnerIsRefusedFirst`, `TestUnflushedVersionsStayWithinTheirBudget`, `TestStreamsShareTheirReadAhead`, `TestExportedSnapshotsAreLimited`.

**A regression.** A model that tested this fix found that steady writes above half of a group's budget kept its bulk transactions and moves waiting: an `UPDATE` took 107 s instead of 0.4 s.
Those now have an eighth of the budget however much the others use (`TestSteadyWritesStarveNoBulkTransaction`).
The budget of locks also refused a load of 1.8 million rows at 256 MiB. A load now locks spans instead of keys from half of its share on (`TestLoadLocksSpansOnceItsKeysExceedTheirBudget`).
A transaction of 200,000 single-row updates can still get `53200` at that limit.
