# Where a checkout's CPU goes

## Problem

The budget is 2.4 ms of server CPU for a checkout and its 12 queries. The baseline took 12 to 14 ms at 1,000 checkouts a second
on 15 nodes and 5 ms at 4,000: about 10 cores that do not depend on the rate, plus 2.7 ms per checkout. The fixed part is
wake-ups. At these rates almost every message, log append and timer wakes an idle virtual CPU, which costs tens of microseconds.

From unit costs we had computed a floor of 1.2 ms with perfect batching and 3.2 ms with little, for 21 client statements, about
28 calls, 12 log appends, 54 storage reads and 39 key writes. It left out SQL execution, locks and the 8 read replicas of stock.

## Profile

Five regions at 4,000 checkouts a second, 4.3 ms each, on a shared 32-vCPU machine, before the changes below from the latch on:

| Part | Share |
| --- | --- |
| Client sockets | 10% |
| Sockets between nodes | 11% |
| Go scheduler | 7% |
| Storage reads: Pebble 9%, row cache 2% | 12% |
| Applying the log on 3 to 11 replicas | 8% |
| Folding and compaction | 9% |
| Write-ahead log | 5% |
| Version lookups, prepares | 6% |
| Garbage collection | 1% |

The rest is spread thin; prepared statements take 1 to 5 µs to execute in isolation. No function has over 5%, and the
hottest are cache misses. Our guess that the collector and allocation would dominate was wrong.

## Changes

The shared machine's noise is larger than most of these effects. So variants ran side by side, as one-region clusters under the
same load. Single runs unless stated.

| Change | Result |
| --- | --- |
| **A spinning latch instead of `sync.RWMutex`** | 1,653 to 2,193 checkouts a second of 2,200 offered, at equal CPU. A leader had been limited by lock convoys, with idle processors. Spinning 60,000 times took 10% of the CPU at 3,000 a second, so it is now 30,000. |
| Requests wait for the previous reply and share a write | 2.75 to 2.57 ms; 0 to 5% in three later runs |
| An open-addressing table for recent versions | 2.89 to 2.83 ms |
| Ordering an index's versions only once it is scanned, together with huge pages | No change in CPU (5.0 to 5.3 against 5.0 to 5.1 ms). The worst read p99 at 4,000 a second fell from 109-3,871 to 25-57 ms. Three alternating runs on an idle machine. |
| Huge pages alone | 3.6 to 2.8 ms on a noisy 8-core machine with the system setting; no gain in three runs on the shared one. Unproven. |
| A proposal interval of 2 ms instead of 1 | 3% less CPU, and 11 to 21% less when 15 nodes overloaded one disk. Reads of a hot row wait for its commits, so it was adopted only after [their p99 was measured](replication-pacing.md). |
| 16 MiB instead of 64 MiB memtables | 2 to 10% less CPU in three overloaded 12 s runs. Not adopted: such runs hide the extra compaction. |
| `GOGC=400` | Worse on the noisy machine, with twice the memory |
| Folding 8 rows per hold of the latch, outcome pages, reused read calls | Not measured separately |

## What this machine charges

A pointer chase costs 8 ns within the core's 1 MB cache and 164 to 337 ns beyond it (226 ns at most with huge pages). A cache line
that another virtual CPU wrote costs up to 280 ns. So a statement that takes 2 µs in a loop takes about 10 µs in a server, and
microbenchmarks mislead. Each sleep and wake-up of a thread leaves the guest: at 1,000 checkouts a second in one region, 30% of all samples were
in the two kernel functions that follow a context switch and a wake-up. That part shrinks as load rises, from 100 context
switches per checkout at 600 a second to about 20 at 1,500. CPU per checkout therefore means little without its rate, and the objective is lost
to run-queue delays at about 60% utilization, well before saturation.

## Wake-ups

Two one-region clusters side by side on the same 8 cores, at 500 or 600 checkouts a second each. Server CPU in ms per checkout, three runs.

| Change | Without | With | Verdict |
| --- | --- | --- | --- |
| **Timer slack of 250 µs.** After each `fdatasync` the Go runtime's monitor thread polls every 70 µs | 5.92, 5.30, 6.29 | 5.44, 4.93, 5.94 | Adopted: 6 to 8%, and a lower p99 in each run. 600 µs saved 2% more, with a worse p99 |
| **Proposals 2 ms apart** | 4.86, 4.81, 5.12 | 4.55, 4.61, 4.85 | Adopted: 4 to 6% ([replication-pacing.md](replication-pacing.md)) |
| Appends to a bare quorum | 4.73, 4.97, 5.14 | 4.60, 4.74, 4.88 | Dropped (the same entry) |
| Log writes by `io_submit` with `O_DIRECT`, completed through the network poller | 5.69, 5.60, 5.88 | 4.97, 4.77, 4.79 | Dropped. Half of the gain is the monitor thread again, part moves to kernel threads, and the read p99 was worse in each run (9.4, 7.4 and 21 against 6.3, 6.1 and 6.7 ms) |
| An implicit upsert assumes that its key is absent, and skips the locking read. Measured without the check that the commit would need, as an upper bound | 5.46, 4.69, 5.03 | 5.28, 4.66, 4.98 | Dropped: 1 to 3% |
| Profile-guided optimization | 5.40, 5.36, 4.85 | 5.64, 5.01, 5.35 | Dropped: within the noise of compactions |

One scheduler per node (`GOMAXPROCS=1`, with the asynchronous log) cut context switches by a third, saved no CPU and raised the read p99
to 17 ms. Six instead of three cost 2 to 9% more CPU on 15 nodes, but with three the busiest leader sometimes ran out, because a
sync holds one: hence one more scheduler than processors. A 300 µs kernel time slice for the nodes made no clear difference.

## The tail

- **Cross-region checkouts** take 375 to 590 ms at the median: a round trip to the stock's region, half of one to the global leader,
  the lead, and E. One lost packet put some regions' p99 at 800 to 950 ms, so a commit's small requests now travel on two connections.
  direct-commit.md has the breakdown, and the comparison with two-phase commit.
- **Reads of another region's row** wait one one-way delay + E + (the reader's clock minus the leader's HLC) + half a close interval.
  With skews of up to 20 ms either way, the third term alone can exceed the 15 ms that the median objective allows. With the default seed it
  does for readers in ap-northeast. Bounding the start time by the slowest neighbour's clock would help, but one wrong clock would then
  make healthy nodes read stale data. We first only halved the close interval; [clock-bounds.md](clock-bounds.md) has the later fix.
- **`FOR UPDATE` and `RETURNING available` on hot rows** must wait until no other region holds a reservation, and a cross-region
  one keeps the row for 600 ms. With 5% of checkouts in each of six other shapes, the ordinary checkout's p99 was 3.6 to 6 s, because each
  exclusive request forced its own drain. Serving all of them in one drain gave 1.6 to 1.8 s with 5% in each of these two shapes (so the
  runs are not strictly comparable). [hot-row-locks.md](hot-row-locks.md) continues from here.
