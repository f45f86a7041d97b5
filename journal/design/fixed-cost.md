# The cost that does not depend on the rate

## Problem

Fifteen nodes in five regions used 2.7 cores at 20 checkouts a second, and 1.0 when idle. A profile shows almost no
product code: each message or timer wakes two or three threads of an idle process, at 100 to 200 µs in all.

## Changes

`regionsql sim start --processors-per-node 2` with 5,000 products, on 10 cores of a shared machine. CPU of all nodes from
`/proc/PID/task/*/schedstat` over 4 s, link shaper included. Single runs: the CPU of one build varied by 15% with the machine's
other load, and its context switches by 5%.

| Build | Idle: cores, switches a second | 20 checkouts a second |
| --- | --- | --- |
| Before | 1.01, 21,600 | 2.73, 49,900 |
| Shipments by need, half as many global entries, most timers aligned | 0.95, 20,000 | 2.01, 41,500 |
| Replication's timers aligned with the others | 0.97, 17,700 | 2.32, 40,600 |
| [Event loop](event-loop.md) | 0.88, 12,800 | 1.75, 25,500 |
| Periodic work on the loop | 0.74, 10,700 | 1.75, 24,700 |

An idle node now takes 4.9% of a core on average: 3.4 to 3.9% without a global vote, 4.6 to 5.5% with one, and 8.4% as
the global leader. **The goal of 5% for every node is missed.**

- **Shipments by need.** A leader shipped to every read replica each 5 ms after any write or read. Now a replica with fresh
  readers gets a shipment each 10 ms, and one without each 20 ms after a write. The worst median of a fresh remote read
  had 7 ms to spare, so 15 ms (5 ms more on average) would leave almost none. A review then restored 5 ms for fresh readers, because
  10 ms had loosened a tested bound on their lag. The table predates that, and its cost was not measured.
- **Global entries.** Nine voters sync each entry. Entries with commands are now 20 ms apart instead of 10. Making every
  command wait for the 20 ms grid failed the packet-loss test, in which a lone writer always arrives just after an
  entry; after an empty entry a command therefore still waits at most 10 ms.
- **Aligned timers.** About ten periodic loops each slept for their own interval. They now share a grid. That exposed a latent
  fault: a retry that started just before a statement's deadline turned a refusal into an unknown outcome. The last
  attempt now gets as much time as its backoff.
- **Periodic work on the loop.** A runtime timer wakes the polling thread, a second thread and the monitor thread. A loop's timer wakes one.

## Not done

- Closing only when a read asks would cost that read a round trip, since the request takes longer than E to arrive.
- Sending all fresh reads of a region to one replica would halve the shipments, but the other would be stale when it is needed as a hedge.
- Of 5,400 idle frames a second, 2,800 are the transport's heartbeats, probes and keepalives. Fewer would lengthen
  failure detection, which the 3 s promises do not allow.
