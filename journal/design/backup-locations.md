# Backups as jobs, in a location

A backup was one stream through one node, and could only start over. All figures are single runs of `test/benchmark/bulk-data.sh` on 6 cores of a busy
machine, with `--cache-size 128MiB`. [The figures of 0.4.0](../measurements/figures-of-0.4.0.md#backup-and-restore) have the totals.

## Rows or Pebble's tables

Copying a replica's tables would be as fast as a plain copy. But a store mixes groups, holds staged chunks and deltas, and a restore must pass through the log so that
witnesses have it. So a worker scans rows. A third of the CPU time is the scan of Pebble, and a fifth Zstandard. The files have 97 MiB, and the stream with S2 has 149.

One span of one index in one group has one reader. So a table that is still one group is backed up at about 2 million rows a second however many nodes there are, and at
0.8 million while a load's runs are being rewritten.

A worker now halves its span, at the start of one of Pebble's tables, while its node has a free worker. Fixed parts would need sizes in the plan, and would not help the last large span.
Three backups each of 30 million rows in one region of three nodes took 12.9, 13.5 and 18.1 s before, and 8.7, 9.3 and 11.0 s after, at a load average of 130. With 8 million rows, and just after a restart
of all nodes, the difference was within the noise.

## The snapshot

A node's pins end with its restart, which can precede the next coordinator. So the job's pin is stored under no node, and each coordinator renews it from the job records.
A replica still loses its pinned versions when it restarts after a flush of its store. Hard links to its tables would avoid that; instead the backup starts over.
A test first failed to provoke this, because the replay of the log restores the pin.

## Files

- The list of files is returned by the workers and stored with the checkpoints. Listing the location instead would need the coordinator to reach each region's store.
- A name is a keyed hash of the snapshot and the span, and the checksum covers the name. So a replaced worker can only write the same file again, and the manifest needs no digests.
- The AWS SDK's S3 client is used without its package `config`, so no code for instance metadata is linked. With the rest of this work the binary grew from 72 to 82 MB.
- The request is the input of a `COPY`. A function's literal arguments would appear in `pg_stat_activity`.

## Restore

A restore of 8 million rows took 5.4 to 21 s into three nodes, in four runs. The replicas then work for about 20 s of CPU time each: a third rewrites the runs, and 40% is compaction.
The staged chunks fill the memtable, so the ingested tables soon overlap a higher level. The cause of the slowest run was not found. Placing six stripes took 2.4 s of a 6.5 s restore into six nodes.

One database or table gets new OIDs. They are found by the type of a descriptor's fields, so new kinds of object need no code. That missed the OIDs in the text of stored function calls.

## Pacing of moves and index builds

| Beside 300 checkouts a second | Duration | p99 of checkouts, ms |
| --- | --- | --- |
| Index of 2 million rows, pages of 512 rows | 30 s, of which 26 s are the pacer's pauses | 21 |
| Pages of 2,048, beside an archive | 18 s | 58 |
| Pages of 4,096 | 8.4 s | 56 |
| Three moves of 1.6 million rows, 0.4 µs per row, just after index builds | 1.8 to 3.9 s each | 161 |
| Two moves of 2.7 million, 3 µs per row, just after index builds | 13 to 15 s each | 158 |
| One move of 1.6 million, 3 µs per row, on a compacted store | 6.8 s | 19 |
| Backup of 8 million rows | 21 s | 23 |

Larger pages miss the objective, so they stay at 512. One pause per four such pages was inconclusive, and not adopted: at a load average of 110 to 150 the build took 27 and 25 s against 28 and 28,
most of each beside the shop, whose p99 was 50 to 59 ms with either and without a build. In another run on that machine, 0.3.0 took 12 to 13 s and raised the p99 from 38 to 119 ms; the paced build took 30 s, with 49 and 53 ms.
Moves now pay 3 µs per row. Compactions took 40% of the CPU time beside the first moves, and the pace alone does not bound them.
