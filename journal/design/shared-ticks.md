# Fewer wake-ups of an idle node

## Problem

After [receipts](receipts.md), an idle node of a cluster of 60 still woke its event loop 285 times a second, at about 180 µs each. A temporary counter named the first task of each
wake-up: a message 182 times, a periodic task every 20 ms 42 times, the simulator's link shaper 36 times and a log write 14 times. Each node ticked at a random phase, so no two messages arrived together.

## Changes

- **Shared ticks.** The periodic tasks of the event loop and replication's timers now tick at multiples of their interval on the wall clock. A region's periodic messages arrive during the receiver's own
  tick, and those of another region in one burst. Nothing relies on it: clocks that differ only spread the bursts again. The simulator's skew does not reach these timers, so machines whose
  clocks differ by several milliseconds will gain less. That was not measured.
- **Timers with slack.** The tasks that run every 20 ms end commit waits, report lock waits and watch for a new global leader. They now run with the first turn that is due, and wake the loop themselves only each 100 ms.
  Replication wakes it each 50 ms, so on an idle node with one loop they are up to 50 ms late (computed). Under load their rate is unchanged.

Together they took the 285 wake-ups to 195. The second removed the 42, and the first most of the rest. Idle nodes of `regionsql sim` in five regions, in alternating runs:

| Nodes | Machine | Cores, before | After | Context switches a second, before | After |
| --- | --- | --- | --- | --- | --- |
| 15 | 16 cores, shared | 0.71, 0.85 | 0.72, 0.74 | 9,500, 9,600 | 8,900, 9,000 |
| 60 | The same | 2.57, 2.83, 3.10 | 2.50, 2.53, 2.54 | 35,900, 35,700, 35,200 | 32,700, 32,200, 32,600 |
| 120, also with receipts for a stream's receiver | 32 cores, quiet | 4.13, 3.81, 3.79 | 3.49, 3.29, 4.42 | 67,000, 65,300, 63,800 | 59,100, 58,800, 58,400 |

The host withheld 37 s of CPU time from the run with 4.42, and under 2 s from the others of that row. At 1,000 and 3,000 checkouts a second on 15 nodes, CPU time and latency stayed within the noise.

## What failed

| Attempt | Result |
| --- | --- |
| Share the ticks of background work too, such as flushes | Nodes on shared cores then flush together. At 3,000 checkouts a second 7.5% of the local checkouts were slow instead of 4.3% (one run each) |
| Input from other regions does not wake a busy loop, which polls a second epoll set once per millisecond | Switched on and off each second: 5.50 against 5.48 cores at 1,000 checkouts a second, and 8.73 against 8.92 at 3,000, with one outlier. We had expected 12% fewer wake-ups, and got 4% fewer context switches. Removed |

## What remains

Shares of the CPU time of 15 nodes before these changes, from `perf`:

| | Idle | 1,000 checkouts a second | 3,000 |
| --- | --- | --- | --- |
| `sendto` and `recvfrom`, without waking the receiver | 11% | 13% | 15% |
| Waking the receiver | 6% | 7% | 4% |
| Sleeping and polling in `epoll_pwait` | 22% | 11% | 6% |
| The Go runtime's monitor thread | 13% | Under 2% | Under 2% |
| `timerfd_settime` | 1% | Under 1% | Under 1% |

- **The monitor thread** makes 48% of an idle node's context switches. Any ordinary system call of an idle process restarts its polling at 20 µs. `io_submit` and `statfs` can block on a
  stalled disk, and as raw calls they would then stop the garbage collector and the process. A longer timer slack for that thread needs a privilege.
- **Under load,** heartbeats, keepalives and probes are under a tenth of the writes. The others are appends, shipments, reads and prepares, whose number the transport does not choose.
- **Pure TCP acknowledgements** of one-way streams take 1.4 to 1.9%. Linux still acknowledges every second small segment when told to delay, so that was not built.
- **TLS** encrypts and decrypts in 2.1% of the CPU time of 48 machines at their peak.
