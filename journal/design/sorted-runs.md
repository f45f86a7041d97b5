# Sorted runs for loads, moves and index builds

All figures are single runs of three nodes on 6 cores, with `--cache-size 128MiB` and `GOMEMLIMIT=2GiB`. Other work shared the machine.

## Files outside the log, or runs inside it

Files that bypass the log would need their own export to witnesses and standbys, and their own replay. Runs in the log need neither, and each replica still
ingests tables. The cost is that the bytes are written three times: to the log, as staged chunks, and as rows.

## COPY

The shop's load of 8 million rows, from 20 sessions. Each line adds to the one before.

| Change | Load | CPU of the nodes |
| --- | --- | --- |
| Before | 72 s, two `58R01` | 290 s |
| Overlays indexed by span; ordered spills read in place; empty spans locked | 30 s, one `53200` | 152 s |
| Sorted temporary files instead of a Pebble database per transaction; empty spans also before the spill | 14.3 s | 72 s |
| Buffers that double; separate tables for chunks | 14.1 s | 70 s |
| Pacing like a job | 25.8 s | 111 s |
| The load's own requests no longer count as clients; one table per staged run | 13.0 s | 65 s |

The goal was a tenth of the time, and is missed. Half of the remaining CPU is the gateway's, and a third of that checks foreign keys. The rewrite
continues for seconds after the last commit: `count(*)` of 6 million rows took 7.4 s at once, and 3.2 s afterwards.

We wrongly assumed that the load's keys ascend. They are only mostly ordered, so a fast path for strictly ordered spills was never used, and was replaced.
Pebble's `IngestSplit` created no virtual table, and stays off.

## Ingestion at the flush

A restore wrote each byte of a replica seven times: 346 MB of chunks through the memtable, 185 MB of ingested rows, and compactions of both, 1.3 GB in all. Two changes remove that.

1. The flush that reaches inline runs ingests their rows, with its other changes and the flush timestamp. It never stores their chunks.
2. A table ends at each gap between runs. Before, all runs of one index shared it. A group restores several stripes at once, so each table spanned earlier rows, entered level 0, and was compacted down.

Single runs of a restore of 30 million rows into six nodes on 6 cores, at a load average of 60 to 150. The CPU time includes the next 10 s; in the first three runs compactions continued after that.

| Variant | Restore, s | CPU, s | Written by one node, MB | Highest resident size, MiB |
| --- | --- | --- | --- | --- |
| Before | 46 | over 301 | | 1,921 |
| Only the first | 48 | over 305 | 1,700 | 2,081 |
| Only the second | 50 | over 295 | | 2,054 |
| **Both** | **25** | **121** | **413** | 2,073 |
| Both, with Pebble's `IngestSplit` | 28 | 131 | 408 | 2,078 |

We wrongly expected the first to suffice: with 8 million rows in one group it cut the CPU time from 64 to 37 s, though not the 6.3 s of the restore.

- The tables have 0.8 MB on average, and nothing merges them. That would be 80,000 files for 60 GB, of which 4,096 stay open. Reads from such a store were not measured.
- The node's one flushing goroutine now writes those rows, so other groups' flushes can wait behind up to 256 MiB of a group's runs.
- `COPY` stages its chunks before it commits, and gains nothing. Its load of 30 million rows took 51 s, and the replicas worked for over 25 s more.

## Moves

A move of 1,012,227 rows on an idle cluster took 0.82 s, of which 0.5 s is the wait after the last run. Moves were paced at 88,000 rows a second before.

- Staging a bulk transaction again after a move would not restore its locks. So the move waits for open bulk transactions, and delays new ones.
- A new leader does not know which rows were deleted during the copy, so it cannot continue one. A large move is a series of hand-overs instead.
- The source serves older snapshots from its pins. The gateway finds it from the changes of the directory that it has seen, so nothing is stored.

## Index builds

2 million rows took 1.5 s for a `bigint` index and 4.4 s for a unique one on 32 characters, with pages of 2,048 rows. Pages now have 512 rows, like other batches.

Storage keeps no tombstones with timestamps, so an entry from a snapshot cannot be ingested below later deletions. A comparison of two snapshots would not
survive a restart, and a bulk transaction would lock the index's span for a global commit. Hence the deletion log, and local commits.
The first version treated each existing unique entry as a possible duplicate, which made repeated work slower than the first attempt.
