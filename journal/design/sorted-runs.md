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
