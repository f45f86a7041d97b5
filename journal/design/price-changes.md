# Price changes beside checkouts and reads

## Checkouts that starve

A cross-region checkout fails if a price that it read changes before its commit, a window of 450 to 600 ms. With the 16 best sellers changing every
2 s, a cart with two of them often fails twice. The third attempt locks its global reads, at a round trip for each statement.

- **Lock on the first retry.** Those round trips put two commits above 1.3 s. Not built.
- **Reserve the failed transaction's rows at the leader.** The best seller would always be reserved. A fair queue then makes the retry wait for the
  writers of its other rows, about as often as it fails today. Not built.
- **Start the writes to contested rows in groups**, four lead times apart. A retry runs between two groups. Chosen: it only delays a request.
- **Check the gateway's replica before the commit**, which spares a failed attempt its trip to the leader. Also chosen.

`TestPriceChangesStarveNoCrossRegionCheckout`, where every checkout reads eight such prices. The slowest in ms, in virtual time:

| | Neither | Gateway's check | Groups | Both |
| --- | --- | --- | --- | --- |
| Checkout | 3,780 | 1,940 | 940 | 940 |
| Price change | 1,680 | 1,460 | 1,670 | 1,690 |

The test's first form computed the decrement from a subquery on the prices. Groups alone took that from 3,940 to only 1,980 ms, with price changes
of up to 2,210 ms. We believe that its attempts take a further round trip, and do not fit between two groups. A longer interval would take price changes past 2 s.

The mix in virtual time (five regions, 10,000 products, 500 checkouts a second for 28 s, a third each interactive, pipelined and as one statement):
the worst p99 of a cross-region shape fell from 2,370 to 1,132 ms with groups alone, and the slowest price change rose from 1,385 to 1,800 ms.

With 5% in each of nine shapes the goals are **missed**. Cross-region exact reads of hot rows are refused (`53400`), as without price changes, and
the p99 of ordinary local checkouts in us-east rises from 62 to 292 ms (virtual time, 600 a second for 12 s). On five real nodes that were short of CPU
(start delay p99 162 ms), that mix collapsed at 1,000 a second.

## Groups that no retry meets

The goal is a p99 for each region and shape. Those have under 100 checkouts in a run, so one third attempt misses it.
`go test ./internal/tools/workload/shop -run PriceChurn -v -churn-rate 600 -churn-duration 20s` runs the scenario in virtual time, in ms:

| Version | Products | Worst cross-region p99 (1,300) | Slowest price change (2,000) |
| --- | --- | --- | --- |
| Groups start together, as above | 1,000 | 1,953 | 1,982 |
| Writes are announced at once, and a group commits in one entry, 3.5 lead times after the last change that failed anyone | 1,000 | 2,622, 3,171, 2,596 | 2,037, 1,837, 2,054 |
| The same | 20,000 | 2,470, 1,774 | 1,852, 1,852 |
| Also records the reads of commits for 1 s after a failure, and adds 2E to the interval | 20,000 | 1,088, 1,116, 1,075 | 1,352, 1,347, 1,604 |

We expected the spread of a group's timestamps to be the cause, but removing it alone made the tail worse: a third attempt locks its reads, and
now waits for writers that hold their locks until their group. A log of the groups and of every second failure showed two causes.

- Four of five followed a change outside any group. Only a failure made a row contested, so each hot row changed once without protection.
- One retry did not fit between two groups, because clock offsets had shortened the lead time to 181 ms.

Their two fixes were not measured apart. The cost is that a waiting write has suspended the read lease of its row for up to a second longer, so in a
failover of the global leader more readers of such rows wait. Local checkouts had a p99 of 42 to 52 ms in every version, so their miss was not the protocol's.

## Many small transactions

1,500 connections in us-west each reprice 25 rows at a time. On five nodes that stalled the global log for three minutes. We expected the WAN or
the pins. A profile showed 69% of the leader's CPU in one function: while the log is late, every read compares its keys with every announced key,
here 37,500, under the mutex that applying the log needs.

- Announced keys are now in a B-tree.
- The announcements of one entry share their wait for the lease holders. An acknowledgement used to visit each.
- Commits of 8 rows or more are paced at 40,000 rows a second, and a gateway starts 2,000 locking scans of global tables a second.
- A transaction drops its pins before its commit wait.

These were not measured apart. `workload scenario reprice-small --rate 1000` on 400,000 products, five nodes on a shared machine: before, 6,500 of 8,000
transactions in 197 s and 40 to 65% of the reads failed; after, all in 5.7 s, and the slowest catalog read took 58 ms.

With 4 million products, 500 checkouts a second and `--cache-size 2GiB` on those five nodes (load average about 50), single runs:

| Scenario | Duration | Slowest catalog read | Worst p99: product page, category page, local checkout | Failed price changes |
| --- | --- | --- | --- | --- |
| `reprice`, 24 s | 5.5 s | 64 ms | 6.7, 7.8, 30 ms | 0 |
| `reprice-batches`, 20 s | 16.8 s | 70 ms | 8.8, 41, 39 ms | 0 |
| `reprice-small`, 60 s | 67 s | Failed | Failed | 0 |

In the last run nothing failed for 45 s. Then the driver fell behind (start delay p99 1.8 s), and up to 14% of a region's pages failed, mostly for lack
of a connection. The three nodes that neither led nor repriced logged no statement over 2 s, so we suspect the shared machine.

## Full size

15 nodes, 4 million products and 1,000 checkouts a second, just after a restart, on a 32-core machine that ran nothing else. The runs used 23 to 25 cores,
and its host withheld another 1.2 to 2.2. Single runs; no answer was wrong. **Both missed**, and we did not separate the server's share from the machine's.

| Scenario | Start delay p99 | Result |
| --- | --- | --- |
| `reprice-small --duration 60s` | 18.5 ms | Done in 55.7 s. p99 of product pages 150 ms, of local checkouts 2,198 ms. Slowest catalog read 2,374 ms. 123 operations found no connection |
| `price-churn --duration 28s --shapes cte=20,pipelined=20,updated-at=10,check=10,literals=10` | 7.5 ms | p99 of cross-region checkouts 1,265 ms interactive and 2,176 ms as one statement, of local ones 184 ms. Slowest price change 1,658 ms |

## Stalls on the replicas

Profiles and execution traces from separate machines showed four costs. Only the first change was timed by itself.

| Finding | Change |
| --- | --- |
| One growth of the hash table of recent rows held the leader's mutex for 0.5 s, because each fresh page was read before it was written | Write it first: 204 to 233 ms became 24 to 30 in a small program with 2 million slots |
| A gateway's sessions waited 4.8 s in 2 s for the global replica's mutex. Half of applying small commits is the index of announcements | That index has its own mutex, and the replica's is released meanwhile |
| Half of a flush was the seeks for patched rows | Take them from the page cache, if it has them |
| For minutes after a bulk load, each flush compares every row with every overlay: a quarter of a core | Later, a binary search per overlay. `BenchmarkFlushBesideOverlays`: 270 to 295 ms became 11 to 14 (three alternating runs) |

The mutex was already released inside an entry, and a checkpoint could be taken there. A replica that loaded it would have applied a commit record twice
and stopped. We found that by reading, and no run showed it.

Four clusters ran side by side, each with one node and a driver on each of five 8-core machines, whose speeds differ. The worst region, in ms:

| | Before, one cluster | After, three clusters |
| --- | --- | --- |
| 80,000 small transactions: p99 of product pages, and of local checkouts | 11.9, 52 | 5.7 to 7.7, 22 to 30 |
| 2,000 batches while the load was still being rewritten: seconds, and slowest catalog read | 28.5, 845 | 17.4 to 22.0, 533 to 701 |
| 2,000 batches afterwards: p99 of product pages on the leader | 17 | 28 to 113 |
| The same on the other nodes | 5.2 to 6.0, and 1,110 on one | 1.4 to 5.4 |

So **the leader's stalls under 2,000 batches remain, and were shorter before**. Their cause is not known: that node, also the batches' gateway, used 3 of its 8 cores.

## The leader's mutex under 2,000 batches

We attributed each wait for a latch in execution traces of the leader to the goroutine that ended it. Building an entry led: it created a history for each row of up to
three commits in one hold. A commit of 256 sorted rows or more now adds one intent, whose writes readers search. Its histories are created when it is applied, 64 in each hold.

`workload run reprice --batches 2000 --duration 22s`, five nodes on a shared machine (load average 45 to 70), one run and one trace of 6 s each. The two builds also differ in unrelated commits.

| | Before: 16 cores, `--rate 300` | After: 12 cores, `--rate 200` |
| --- | --- | --- |
| Time with a parked waiter behind building an entry | 337 ms | 34 ms |
| The same behind installing writes | 39 ms | 99 ms |
| Slowest catalog read | 287 ms | 281 ms |
| The driver's start delay, p99 | 12 ms | 14 ms |

**No gain in latency is shown, and the goal of 75 ms stays missed.** That machine was too short of CPU to tell, and we did not find what made the earlier build faster.
The traces show three more delays, all unchanged:

- The leader builds no entry while it applies one, and after each 64 rows the applying goroutine yields. It then waited for a processor about as long as it ran.
- A collection's mark phase lasts 150 to 250 ms.
- While earlier bulk transactions are still being rewritten, each batch's locking scan applies their chunks under the exclusive mutex: 0.9 s in 4 s.
  Catalog reads then took up to 0.5 to 1.8 s.

## The floor of a repricing

A default read waits up to E for a row that has just changed (S6). If half of the catalog changes once, at scattered times, a page of 20 products
waits in about 10 x 45 ms of the run. That is over 1% of any run shorter than 45 s, however fast the repricing is.

## A lost region's leases

The leader renewed a lease while the holder's last acknowledged closed timestamp was under 1 s old. So a write announced a second after a cut waited until
3.4 s after it at most, with its regional locks. Our first test missed this: back-to-back writers each wait only for the leases before their own announcement.

Announcing before the regional locks cannot work in general, since statements take those before the global write is known. Instead a renewal now needs an
acknowledgement from the last 300 ms. `TestWriteWaitsForALostRegionsLeasesForUnderThreeSeconds`: 3.08 to 3.17 s before, 2.36 to 2.59 s now.
One renewal for each acknowledgement gave 2.28 to 2.51 s, but jitter made healthy holders miss renewals.
`TestIsolationDuringFullScans` passed 999 of 1,000 seeds before, and 1,024 of 1,024 from 540000 after this and a rewrite of the lock queue.
