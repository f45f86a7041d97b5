# Bulk transactions and repricing

## Problem

Repricing 2 million rows as an ordinary transaction needs 2 million locks, a log entry of about 500 MB, and as many versions in
the memory of every node. Transactions were limited to 128 MiB, which also stopped large `COPY` loads.

## Options for the replicas

1. **Intents in Pebble**, attached to each row. Scans need no change, but every row is written twice and passes through memory. Not built.
2. **Chunks outside the log**, on bulk connections. This was the plan. It needs its own durability, distribution, snapshots and a rule
   for a replica that lacks a chunk. Not built.
3. **Chunks as ordinary rows in the log**, under staging keys. Chosen. Durability, shipping and snapshots come with the log, and S15 follows from
   log order. A chunk has only prefix-coded keys and changed columns. At first the bytes also travelled on the log's connections,
   with 1 MiB in flight; the next section removes that.

For conflicts a run counts as a change of its whole span. That aborts the checkouts in flight once, and needs no lookup per key.

## Keeping the bytes off the log's connections

Only the WAN transfer needs to be outside the log, not the durability. So entries still contain their chunks, and
`internal/transport/sideload` removes the bytes on the wire. Recovery, snapshots and reads need no rule for a missing chunk: a
message whose pieces are lost is a lost message.

`TestS15BulkWriteDoesNotDelayTheClosedTimestamp` inserts 13 MB of incompressible rows over 160 ms round trips, in virtual time, while another
region reads a table without read leases. For this table it ran with 0.1% loss, once on the link model as it is (like BBR), and once with
`link.WindowBytes` at 56 KiB (under 5.7 Mbit/s a connection, like CUBIC). Three runs each, before proposals were paced.

| Design | BBR: write | BBR: slowest read | CUBIC: write | CUBIC: slowest read |
| --- | --- | --- | --- | --- |
| On the log's connections, 1 MiB in flight | 3.0–3.3 s | 80–135 ms | 21–22 s | 1,895 ms |
| Compressed and striped while the log stream waits | 1.7–1.9 s | 235–335 ms | 2.3–2.5 s | 795–1,135 ms |
| The same, acknowledged before the entry is proposed | 2.1–2.3 s | 0–5 ms | 3.1–3.8 s | 0 ms |

Striping alone gives throughput, but the closed timestamp then waits for the slowest of many packets. Preloading costs a round trip and
is chosen for chunks and large global commits. Striping alone serves catch-up and large local transactions, which must not wait for the WAN.
Without loss, all preloads ended at once and reads waited up to 35 ms behind full entries; pacing the proposals at 50 MB/s made that 0.

## The rewrite

It used to stop its group's folding until it was complete. Now the fold stores the run's descriptor and goes on. The model test
found one mistake: a late copy of a chunk, folded between the last rewrite and the removal of the descriptor, was applied again after a restart.

Through the memtable, loading 4 million products on 15 nodes left so much work behind that 32 cores were still busy minutes later.
Repricing on top of that took 24 to 31 s in one statement and 42 to 45 s in batches. Background rewrites now ingest tables.

## The gateway

- An insertion into the temporary store per key, and reading it back, were about half of a `COPY`'s gateway CPU. Ordered keys are now stored in blocks.
- Repricing 100,000 rows took 16.5 s with the global leader killed. We blamed each page's trip to the new leader, so the scan now locks its
  span in one request and reads the local replica. That gave only 15.0 s. The failed commit had taken 8.4 s and 14 rounds of
  requests. Repeating failed stage requests together instead of one at a time gave 11.5 s (single runs on 8 shared cores).
- Each recorded read kept its page's response alive: the gateway of an 8-million-row `UPDATE` reached 3,837 MiB, and 1,841 MiB after the fix.

Peak resident MiB of the three nodes of one region, with `--cache-size 256MiB`, rows of 110 bytes, data on tmpfs, one run each:

| Rows | `COPY` | `UPDATE` of all |
| --- | --- | --- |
| 4 million | 1,414; 1,967; 1,326 | 1,574; 2,298; 1,091 |
| 16 million | 1,539; 2,083; 1,316 | 1,817; 2,797; 1,423 |

Most of it is retained log, which has fixed limits. What still grows is the first key of each chunk, up to the limit of a transaction.

## Scattered keys

An `INSERT` of 200,000 rows with UUID keys sometimes failed on a single node with `58R01`, after two larger ones. We suspected their background rewrite, and
flushes that had just been slowed. Both were wrong: it was as slow on an empty node.

A transaction locks rows until it becomes a bulk transaction, and then one span for each batch. With random keys each span covers nearly the whole index, so each visited all
those row locks. The prepare repeated that for all spans in one hold of the group's mutex. One goroutine proposes for all groups of a node, so the global log stopped too:
for 2.8 and 3.8 s in two loads on a shared machine.

Now a span extends its owner's overlapping lock of the same mode, and only the rows of the extension are checked. Skipping only spans that are already covered would not
help an index on `(status, id)`, where each span is a little wider than the last. Single profiles on four shared cores:

| Version | Statement | In the lock table | The prepare |
| --- | --- | --- | --- |
| Before | 7.3 s | 4.2 s | 1.07 s |
| After | 2.7 s | 0.05 s | 0.06 s |

Any other long hold of one group's mutex would still delay the proposals of the node's other groups.

## Many small batches

`workload scenario reprice-batches --rate 1500`, 200 batches of 1,000 rows, one run each on a shared machine with a load average near 90:

| Version | Duration | Slowest catalog read |
| --- | --- | --- |
| Whole rows in the log | 4.3 s | 2,702 ms |
| Only the changed columns (patches) | 1.3 s | 254 ms |

Treating such batches as bulk runs was rejected: scattered keys would make each batch lock and invalidate the whole catalog.
We attributed the remaining stall to every node applying the burst at once while the announcements suspended its lease,
so the global leader now paces large commits at 7 µs a row.

With 2,000 batches, the statements themselves ran all at once, and then held their locks and pins in the leader's queue. They now wait at
a gate in the gateway before they lock anything, share their snapshots, and lock spans. Those three changes were not measured separately.

## Full size

15 nodes and the driver on one otherwise idle 32-vCPU machine, on disk. `workload init shop --products 4000000` took 102 s (138 s before
ingestion). Then `workload run reprice --rate 750 --duration 32s` changed 2 million rows. These are single runs in sequence on the same data,
before the two changes for a killed leader. Latencies are the worst region's; no answer was wrong.

| Variant | Duration | Product page p99 | Local checkout p99 | Slowest catalog read |
| --- | --- | --- | --- | --- |
| One `UPDATE` | 7.7 s | 7.6 ms | 33 ms | 237 ms |
| The same without added processors | 9.3 s | 8.4 ms | 40 ms | 61 ms |
| `--rollback` (16 s) | 5.8 s | 5.3 ms | 29 ms | 48 ms |
| `--hold 60s` (96 s) | 70.9 s | 5.5 ms | 33 ms | 117 ms |
| `--batches 2000` | 16.5 s | 532 ms | 824 ms | 1,291 ms |
| The same without added processors | 21.0 s | 298 ms | 615 ms | 1,232 ms |
| `--batches 2000` again, last, after a restart | 44.8 s | 1,831 ms | 4,415 ms | Some failed |
| `scenario reprice-batches-kill-leader` | 18.3 s | 557 ms | 753 ms | 1,127 ms |
| `scenario reprice-kill-leader` | Stopped after 115 s | | | |

The mix alone takes about half of that machine, and the driver's start delay shows that the batches exhausted its CPU.

The stopped run preceded locking ahead, so each of its 1,000 pages needed a round trip to the new leader. With that change, on the seven nodes
described below, `workload scenario reprice-kill-leader --rate 600 --duration 32s` took 25.8 s: 6.0 s for the `UPDATE`, 7.6 s for a commit that
ended in `40001`, and 7.8 s and 4.1 s for the retry (one run).

That commit staged every chunk before it learned that it could not succeed. Each stage response now names its lock owner, and a second owner ends the commit.
On five nodes without the mix, with the leader killed 1.5 s into the commit, one run took 4.3 s for the `UPDATE`, 3.0 s for the failed commit and 5.1 s for the retry.
**No gain is shown under the mix.** With the kill 4.5 s into the statement, two runs on a busy machine took 20.7 and 23.9 s, against 20.5 and 23.3 s on separate
machines before. We suspect that those kills preceded the staging: a statement that has lost its locks still runs to its commit.

## Profile of 2,000 batches

`workload run reprice --batches 2000 --rate 500 --duration 28s` on 4 million products, with five nodes and the driver on 16 cores of a shared
machine (load average 75 to 115), data on tmpfs. We expected applying the entries to dominate. It took 3 to 4% of a node's CPU time.

| Cost on a follower, in 6 s | Before | After | Change |
| --- | --- | --- | --- |
| Reading the rows that a fold patches | 1.7–2.3 s with the other point reads | 0.7–1.2 s | One iterator per fold instead of one per row |
| Reversing the iterator of a page load | 0.2–1.7 s | Not in the profile | Seek instead: Pebble steps through a large unflushed batch from its start |
| Compaction | 1.6–3.3 s | | None |

The leader spent about a tenth of its time in `Drain`, which holds the latch, mostly to add intents. But single holds lasted up to 680 ms, in several groups of a node at once.
In execution traces the longest scheduling delays, up to 520 ms, fell in the garbage collector's mark phases, which lasted 0.3 to 1.1 s.

These runs had two more nodes in the primary region, and are listed in order. Each followed a restart, after which some read replicas take snapshots.
The new binary timed its latches. No answer was wrong.

| Binary | `GOGC` | Duration | Product page p99 by region |
| --- | --- | --- | --- |
| New | 100 | 26.8 s | 162–340 ms |
| Old, with added processors | 100 | 25.7 s | 92–420 ms |
| New | 300 | 19.6 s | 56–131 ms |
| New | 100 | 27.3 s | 259–577 ms |
| Old, with added processors | 100 | 30.9 s | 494–682 ms |
| New | 300 | 25.1 s | 86–259 ms |
| New | 100 | 23.9 s | Over 2 s: the global leader stalled for 1.1 s and was replaced |

So the two changes save CPU time, but any effect on latency is within the noise. Fewer collections help, but the largest process grew from
2.5–3.2 GiB to 4.1–4.9 GiB, so the default stays. Not tried: keeping a large commit's versions in one pointer-free block instead of a history per row.

## Added processors (removed)

Nodes used to raise `GOMAXPROCS` by one for each running compaction, fold or bulk transaction. On five nodes with 8 cores, the product page's p99
during one `UPDATE` had been 35 and 113 ms in two regions with 2 processors a node, and 17 and 14 ms with 6 (single runs, after different kinds of load).
Batches were faster with it in some comparisons (16.5 s against 21.0 s above; 22.1 and 17.5 s against 23.4 to 25.6 s on five nodes, where only the latter
followed restarts), but not consistently in the alternating runs, and read latency showed no consistent gain. Each change stopped all
goroutines, for 2 and 14 ms in the traces. So it was removed.
