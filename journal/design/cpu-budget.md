# The CPU budget of five regions

## Problem

A checkout with its 12 queries costs about 4 ms of CPU time in five regions, against an estimated floor of 0.77 without TLS. This entry divides that by layer,
and records three attempts to lower it. [Later changes](replication-cost.md) replaced the syncs and adopted a longer flush period.

## Method

Fifteen nodes on 9 reserved cores of a shared 32-core machine, the standard shop with 30,000 Zipf products, no zones and no TLS. Every run missed the latency objective.
Shares come from `perf record -F 499 -g` on all nodes, kernel included, for 6 or 7 s. It does not sample the kernel's own threads, and probably overstates context switches.

## The budget

Commit 33c7533d, before [reads at followers](follower-reads.md): one run at 2,000 checkouts a second, which saturated the cores. Shares are scaled to the measured 3.98 ms.
The floors are **estimates for one region**, so they omit read replicas and witnesses.

| Layer | µs per checkout | Floor | Distance |
| --- | --- | --- | --- |
| Event loop (275), Go scheduler (195) and its monitor thread (140) | 610 | In the sockets | 610 |
| pgwire, session and executor | 570 | 65 | 505 |
| Flush (345) and apply (230) | 575 | 165 | 410 |
| Transactions and router | 425 | 30 | 395 |
| Peer sockets and transport (400), and the link shaper with its writes (95) | 495 | 140 | 355 |
| Log writes and syncs (240), Raft and shipping (145) | 385 | 90 | 295 |
| Client sockets | 420 | 210 | 210 |
| Replica reads | 210 | 45 | 165 |
| Allocation and other | 150 | 0 | 150 |
| Locks and prepares | 140 | 20 | 120 |
| **Total** | **3,980** | **765** | **3,215** |

The kernel had 34% of the samples. A checkout made 123 system calls, 23 context switches and about 17 writes between nodes, and allocated about 63 KB.
The witnesses' writer had 3% of the samples. The largest single Go function, the search in Pebble's memtable, had 1.8%. So no one change can halve the total:
removing all SQL and transaction work would save a quarter.

The largest allocations were Raft's messages (10%), new slab pages while the load began (9%), the pairs of scans in `Fetched.addPair` (8%) and copies of frames (7%).
In two later profiles, 18 and 30 s into the load, prefaulting the growing heaps took another 5%. That should end once each heap has its final size; we did not check it.

## Attempts

### Cheaper syncs

A goroutine syncs the log while other tasks are queued. The runtime's monitor thread then takes its processor away, and polls every 20 µs for a while.
We guessed that this caused most of the monitor's 3.5%. Two runs at 1,400 checkouts a second rotated three variants every 400 ms, for 24 and 12 s.
The second also had the longer flush interval below. Standard errors are 0.04 to 0.08 cores.

| Variant | Cores used by the nodes | Cores not idle | Context switches a second |
| --- | --- | --- | --- |
| Unchanged | 7.13, 7.22 | 7.57, 7.58 | 55,000, 52,100 |
| Release the processor before `fdatasync`, with `runtime.entersyscallblock` | 7.10, 7.22 | 7.58, 7.66 | 53,000, 48,200 |
| Always sync on the kernel's thread | 6.73, 6.79 | 7.53, 7.70 | 46,000, 42,300 |

**The guess was wrong:** releasing the processor gains nothing measurable.

**The kernel's thread only moves the time out of the process.** It lowers the nodes' CPU time by 6%, like the [4.6% measured earlier](five-region-cost.md#result),
but the cores are as busy as before. So the reported CPU time per checkout omits a part of each sync, and cannot judge a change to the log.

### Flushing each group every 400 ms

Each tick of 100 ms flushed only a quarter of the groups, so that a batch is denser and merges more changes of a row. In one pair of runs the flush's share fell from 6.3 to 3.8%,
and the memtable's from 3.0 to 1.5%. But the total did not fall (5.12 and 5.21 ms), and the worst product page p99 was 10.4 ms against 9.3. Both differences are within the spread between runs.
A batch's commit cannot pause, and [bursts of flushes raise the tail](tail-latency.md), so this needs sustained runs in one region and in five before it is adopted.

## Not tried

A fast path for point statements, fewer writes between nodes, fewer allocations, and the group latch on large nodes.
