# The promises of 0.4.0, checked from outside

A model that had written none of the server listed the promises of the brief and of `docs/`, and checked them on real processes. Its clients and checker use pgx and
pglogrepl, share no code with the server or with `test/audit`, and are not in the repository. Other work kept the load average of the 32 cores at 60 to 230,
so **no bound on a duration was checked.**

## Defects

| Defect | Found by | Fix |
| --- | --- | --- |
| A change feed stopped for good at a table that is regional by row and has a serial primary key. Its serial record has the keyspace and index of the rows, so the decoder took it for one, and panicked at every resumption | Adding serial keys to the workload | `TestSerialRecordsAndMarkersAreNoRows` |
| `restore --table` reused an immutable function with the same name and another body, and loaded the backup's index entries. A query by that index missed rows | Reading how a restore matches objects | `TestTableIsNotRestoredWithIndexEntriesOfAnotherFunction` |
| One download that ended within its body failed `restore --verify-only`, and a restore from an archive before its job began. The SDK retries only up to the header | A proxy that interrupts transfers | `TestBucketRepeatsATransferThatEndsWithinTheBody` |

The second fix compares definitions. It cannot see the functions that a quoted body calls, as PostgreSQL cannot.

## Method

About 220 connections record each transaction's statements, results, times and outcome. A run has `export = all`, a delay between zones, and three phases:

1. **Faults,** in a seeded order, aimed mostly at leaders: SIGKILL of a node, a region or all nodes, with or without the loss of their markers; pauses; wiped disks; cuts of a node or a region;
   one-way partitions; delay with loss; clock steps inside and past the bound; drains and rolling restarts. Ranges move, indexes are built and backups are taken meanwhile.
   The archive and half of the backups go to MinIO through a proxy, which fails a tenth of the requests before, within or after their bodies.
2. **The destruction of a region** under load, on even seeds after a cut of 1.5 s, and its recovery.
3. **The same load** on the recovered cluster.

As a control, each run corrupts its last history in up to five ways, and requires the matching reports.

## Runs

Operations and faults are those of the first phase. Near regions are three, 10 to 25 ms apart; the other runs have the default five.

| Code | Seed and variant | Operations | Faults | Result |
| --- | --- | --- | --- | --- |
| 03a55d14 | 1, short | 84,885 | 7 | **A restore failed** on an interrupted download |
| 57c5e746 | 2 | 219,204 | 21 | Passed |
| 57c5e746 | 3, an upgrade, a partial downgrade and `finalize` instead of faults | 251,669 | | Passed |
| bc6b2543 | 5, a clock bound of 5 ms; from here on with `MERGE`, temporary tables, materialized views and slot quotas | 226,840 | 21 | Passed |
| 0050d8fc | 4; from here on with serial keys and queues | 237,034 | 16 | **The feed stopped** |
| 5953ddf4 | 6, near regions, a sixth of the pauses | 444,672 | 13 | Passed |
| 6923c970 | 7, near regions, TLS, index builds and restores of 200,000 rows during the faults | 248,267 | 12 | Passed |
| c7752441 | 8, near regions, `-race` | 65,478 | 5 | Passed, with no data race |
| d9e3610b | 9, near regions, only kills, with those index builds and restores | 113,749 | 8 | Passed |

Two kinds of statement took over 45 s. Dequeues from another region starved, which is a [known issue](../../docs/known-issues.md), so they now have a timeout.
One `REFRESH` waited just after all nodes were killed, probably for the table lock of a dead session.

## Promises

| Promise | Check |
| --- | --- |
| Durability, atomicity, truthful errors | Each acknowledged order, transfer and append is stored once, and no refused or rolled-back one is |
| Strict serializability | No cycle of dependencies among appends to lists, nor with real time among their writers. No lost increment, with and without row locks. A filtered scan keeps a room within its capacity |
| No oversell, no false "sold out" | Stock plus orders is constant, and never negative. A rejection follows the start of the last sale |
| Freshness; no going back in time | On every node, a counter lies between its acknowledged and its attempted increments, and not below an earlier read: by key, filtered scan, aggregate, join, text search and trigram index |
| Bounded staleness | The timestamp is within the bound, and the value agrees with it within the clock bound |
| A cut-off region rejects writes | None is acknowledged across the cut, or inside it after 3 s |
| Region loss | All commits are kept, except local ones of that region after the printed timestamp that were not region-durable. So is each value that a region-durable read returned, and each order that the feed delivered |
| Functions, triggers and partitions | Each balance equals its audit rows, which a trigger writes into partitions. An exception block leaves nothing |
| Notifications | None is repeated or uncommitted. A listener misses none, except in the last 15 s before it is disconnected |
| Row expiry | No row is deleted before its `ttl` has passed since its last renewal |
| `COPY` and index builds | A batch is whole in every scan. Indexes and tables have the same rows, also after a restore |
| Serial keys | A key is in one region, against explicit values and `setval` |
| Queues | A task is taken once. A read of the head skips none, also of those that were inserted among deleted rows |
| Change feeds | The invariants above hold after each transaction, old rows equal a model, and the model ends equal to the tables |
| Slot quotas | A slow consumer of a slot of 1 MB gets a contiguous part of the complete feed, and then `55000` |
| Backups and the archive | A restored database equals the feed's model at its timestamp, and a backup has every order acknowledged before it |
| Materialized views | A view is one snapshot, and has the commits from before its last acknowledged refresh |
| Temporary tables | One hides its permanent namesake, keeps its committed rows, is empty after `ON COMMIT DELETE ROWS`, and is in no feed |

## Separate checks

| Subject | Method | Result |
| --- | --- | --- |
| Power loss with postponed syncs | Postponed entries exist only in memory, so SIGKILL loses them too. `TestS12PowerLossKeepsCommitsWhoseSyncTheLeaderHasPostponed` adds a model of the disk | No loss. Its mutation survived at first: with a clock bound of 50 ms, a holder's lease outlasts the leader's next sync. The test uses 2 ms |
| Direct log writes | Reading only | No defect |
| Altered files | Each of an archive's 23 files deleted, emptied, truncated, substituted or with a flipped bit, plain and encrypted. In most runs, six altered objects of a backup in MinIO | 180 restores refused, and 50 exact, whose file was not needed. Each altered object was detected |
| `MERGE` | 9,480 random statements on PostgreSQL 15 and regionsql, with triggers, foreign keys and partitions | Equal rows, or an error on both |
| Temporary tables and materialized views | About 200 statements on both; backups, dumps and feeds | No wrong answer. An archive's files do contain temporary rows, which no restore shows |

Two suspected defects of the incomplete serial record were none: its scan cannot precede the record's timestamp (S6), and its export covers the whole period of the scan.

## Not checked

Rates, latencies, stalls and `unavailable_timeout`; that reads stay in their region; a real power loss, and so direct writes and the store's unsynced files on a real disk; older, corrupt and full disks; gradual drift;
the loss of two regions or of the global group; adding and dropping regions, and decommissioning; subscriptions, regional and sharded slots; Amazon's S3; advisory locks, roles and limits.
[release-audit.md](release-audit.md) and [feature-interactions.md](feature-interactions.md) cover some of those.
