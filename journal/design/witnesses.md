# Witnesses, and syncing the global log on every node

## Problem

Rules X1 to X4 of [safety-rules.md](../../docs/safety-rules.md) need each group's committed log on disks in other regions within a few
milliseconds of its arrival. Read replicas had no log. They saved a tail in Pebble every 5 s, with a flush of the whole store.
Log shipping was a set of methods of `replication.Group`, so nothing without rows could subscribe.

## Decisions

The rejected options were argued, not built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where the entries go | A second `wal.Log` per node, with an index of frames in memory | The Raft log: a stopped standby would pin its files, and remote entries would lengthen local commits' syncs. A file per group: one sync per group and shipment |
| A node that is both witness and replica | Two subscriptions. The replica takes the witness's shipments too, and cancels its own while those keep it current | One cursor: it must stand at the lower of two indexes, so a standby at its memory bound would stall the frontier |
| How witnesses learn the standbys' checkpoints | They ask once a second | Standbys tell them: no record lists the replaced witnesses, which need the checkpoints too |
| Where a new witness starts | At a standby's durable checkpoint. The standby's feed always reaches back that far | At the leader's first entry: the witness would wait for a later checkpoint, the checkpoint for the frontier (X3), and the frontier for a witness |
| A gap | A second range; the first stays | Starting over: the first range may hold the only entries between the checkpoint and the frontier |
| The quota | Report at the quota, and drop entries at twice that. [That lost commits, and was replaced](../bugs/witness-quota-drops-reported-entries.md) | Refusing new entries: a new standby could then never become contiguous |
| X4 on voters | The same synced copy as on other nodes | Waiting for the Raft log's sync: it has no durable commit index, and lacks entries that a subscription delivered. The price is one more sync per global commit, and voters write each global entry twice |

An idle group's few entries would pin the shared log's oldest file. They are written again once the files take twice the retained size.

## What was wrong at first

- **A backlog had no closed timestamps.** A shipment carried only the newest one, and a replica flushes only through its closed timestamp. So a standby
  that reached its memory bound in a long backlog could never flush or continue. We found this by reading `GetFlushLimit`. Feeds now keep a sample
  per 256 KiB, and each stored batch has its own (`TestMemoryBoundStandbyResumesWithoutASnapshot`).
- **Releasing a range deleted its closed timestamp.** Seed 86 of 200 of `TestWitnessesUnderRandomFaults` ended with a reported timestamp that no disk had.
  That test's standby ignores X3, but an election's empty entry can move a real checkpoint past a range as well. The emptied range now stays until a later
  one reports. Afterwards 1,000 seeds passed.
- **Files were truncated before a deletion was synced.** A crash then restored a log's state without its first entries. The store's random test passed its first run,
  and then failed 53 of 60, since its seed does not fix the writer's schedule. After the fix it passed 150 of 150.

## Cost

`regionsql sim start` (15 processes), 40,000 products, and `workload run shop --rate 1000 --duration 35s`, against 0.3.0. The 32 vCPUs were shared, at load averages of 42 to 127,
and the new builds differ from 0.3.0 in more than witnesses. Each figure is one run. **The spread between runs is as large as the differences.**

| Build | Server CPU per checkout and its 12 queries, ms | Cores of the idle cluster | Witness syncs a second per node, idle / loaded |
| --- | --- | --- | --- |
| 0.3.0 | 4.76, 4.96 | 0.43, 0.53 | |
| `export = replicated` | 5.64, 5.06 | 0.62, 0.65, 0.57 | 23 / 161 to 231 |
| `export = all` | 4.71, 5.19 | 0.57, 0.60 | 27 / 151 to 285 |

In CPU profiles of all nodes with `export = replicated`, the witnesses' writer had 2.9% of the samples: 1.2% for writes and syncs, 0.5% for its reports,
and 0.9% for applying global entries, which another task did before. The kernel's threads, which do most of a sync, are not in these figures.
A node wrote about 75 KB/s of witnessed entries, and 240 KB/s with `export = all`.

From that profile we guessed that fewer syncs would gain little. Then `test/benchmark/checkout-cost.sh`, on the quiet machine at 2,000 checkouts a second, gave
medians of 4.61 ms for 0.3.0, 5.25 with `export = replicated` and 5.27 with `export = all`. So the cost was per message, not per byte. [The figures of 0.4.0](../measurements/figures-of-0.4.0.md#cost-of-surviving-a-regions-loss) have the cost after the change.
A witness that shared its subscription with a read replica got a shipment every 5 ms, and synced and reported each one. It now does so every 20 ms, like any other.
That lowered the syncs from 215 to 114 a second per node. One pair of runs on the shared machine gave 5.54 and 5.35 ms, which is within their spread.
