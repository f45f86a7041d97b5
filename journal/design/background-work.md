# Background work and the tail of reads

## Problem

At 1,500 checkouts a second on 6 cores, three quarters of the product pages over 5 ms began during a garbage collection (21%), a flush or
compaction of Pebble (27%) or a flush of versions (25%). Six separate limiters paced other background work.

## Design

| Work | Before | Now | When it falls behind |
| --- | --- | --- | --- |
| Flush of versions | Every 500 ms, without a pause | Every 100 ms, in slices of 400 µs | No pause after 250 ms of a pass |
| Pebble's flushes and compactions | Half of a processor each | A ninth; the pause halves with each sublevel above 6 | No pause from 10 sublevels, or with a queued memtable |
| Rewrite of a bulk transaction | 8 MiB without a pause, delaying every group's flush | Slices; other groups flush meanwhile | No pause after 1 s of a batch |
| Garbage collection | After the live heap plus 256 MiB at most | After the live heap plus `--cache-size`, within a quarter of `GOMEMLIMIT` | |
| First use of memory | By requests | Prefaulted in huge pages, once the node is busy | |

The replicas of a group hold the same rows, so we expect them to compact together. On shared cores that took half a processor three times over.

Prefaulting at the start would give each node of an idle 15-node simulation 1.8 GiB. So the heap is prefaulted once the node allocates fast
enough to touch half of its headroom within two minutes anyway, and the page cache 4 MiB ahead of its use. A new idle node has 52 MiB.

Two `golang.org/x/time/rate` buckets replace the limiters. Page loads, range moves and the starts of repricing batches share one processor's
time. Preloads and large global commits share 50 MB/s. A plain shared bucket would not do: 128 waiting batches overdraw it by a second, and the page
loader, which cannot wait, would never run. So waiters take one burst at a time, and the loader may overdraw by as much. Flushes and
compactions are charged but never wait, since only their own debt says how much time they need.

## Measurements

`workload run shop --rate 2200 --duration 50s`, 400,000 products, three nodes on 6 cores with `--cache-size 512MiB`, just restarted. Four variants
ran side by side on an otherwise idle 32-core machine, three times. **We gave each driver 2 cores, which it saturated** (start delay p99 19 to 54 ms), so
these runs say nothing about latency. Server CPU per checkout, in ms:

| Slices | Headroom, MiB | Periodic huge-page advice | Other | Runs |
| --- | --- | --- | --- | --- |
| Old | 256 | Yes | | 3.22 (a), 2.68, 2.58 |
| Old | 1,024 | Yes | | 3.17 (a), 2.71, 2.84 |
| New | 256 | Yes | | 3.09 (a), 2.81, 2.67 |
| New | 1,024 | Yes | | 2.67, 2.55, 2.70 |
| New | 1,024 | No | | 2.66, 2.63, 2.59 |
| New | 1,024 | Yes | Pebble's threads at nice 10 | 3.18, 2.58, 2.60 |
| New | 1,024 | Yes | Prefaulted at the start | 2.40, 2.55, 2.40 |
| New | 1,024 | No | Prefaulted at the start | 2.94 (a), 2.43, 2.43 |

(a) The host withheld a tenth of the CPU time in this round.

Prefaulting saves about 8% in a node's first minute. The periodic advice gains nothing and is removed. Nice 10 was not adopted: Pebble hands each 4 KiB
block to a second goroutine, which for a goroutine locked to its thread means a switch of threads, and a descheduled thread keeps its Go processor.

A second series gave each driver 4 cores, at 1,900 checkouts a second for 30 s after a restart, on a later build. The host withheld 241, 145 and 18 s of
CPU time in its three rounds, and every run missed the objective. Percent of reads over 5 ms:

| Variant | Rounds |
| --- | --- |
| Old slices, 256 MiB of headroom, no prefaulting | 100, 99, 10.9 |
| Old slices, 1,024 MiB, prefaulted | 100, 79, 24.0 |
| New slices, 1,024 MiB, prefaulted | 100, 46, 8.0 |

In the last round the product page's p99 was 21, 549 and 24 ms. **So no gain in latency, or in the rate at the objective, is shown.**
