# Event loops instead of a goroutine per connection

## Problem

A checkout with its 12 queries made 135 system calls, 32 of them reads that returned `EAGAIN`, and the Go scheduler took 14% of
the CPU. The runtime wakes a thread for nearly every goroutine that becomes runnable, and nothing marks the end of a batch.

## Design

Tasks are `iter.Pull` coroutines, so sessions and TLS stay blocking code. A prototype had one thread per loop, and collapsed when a
task blocked. Here workers share a queue, and a watchdog (a timerfd that steps postpone) replaces stalled ones. We found no way to
learn at once that a coroutine has blocked: everything that makes a standby goroutine runnable also wakes a thread.
Holding the runtime's spare processors in sleeping system calls was considered and not built: background work would take the only one left.

## Measurements

All are **single trials of 7 or 8 s** with 100,000 Zipf products, so they rank designs and are no sustained rates. The 32-core
machine ran nothing else, but its host withheld between 0 and 16% of the CPU time, and one-region clusters ran beside others.

Per checkout in one region at 2,400 a second (on a shared machine, before the asynchronous sync):

| | System calls | `recvfrom` | `futex` | `epoll_pwait` | Context switches |
| --- | --- | --- | --- | --- | --- |
| Goroutines | 92 | 46 | 5.9 | 11.4 | 10.1 |
| Loop | 59 | 22 | 1.8 | 7.8 | 5.9 |

Five regions on 15 cores at 2,200 checkouts a second, worst region. Rows with the same letter had the same host noise.

| | Variant | CPU, ms | Checkout p99 | Product page p99 |
| --- | --- | --- | --- | --- |
| a | Goroutines | 5.48 | 124 | 29.9 |
| a | Loop | 5.00 | 30 | 7.3 |
| b | Goroutines, [longer intervals](fixed-cost.md), 5 ms batches | 5.14 | 142 | 33.3 |
| b | Loop, the same | 4.84 | 26 | 7.7 |
| c | Also the asynchronous sync | 4.27 | 20 | 5.9 |
| c | That with 2 ms batches | 4.57 | 26 | 5.9 |
| c | That with 5 ms batches and a kernel time slice of 0.3 ms | 4.23 | 18 | 5.8 |
| c | That with 5 ms batches, turns of at least 0.3 ms and later workers | 4.13 | 25 | 7.6 |

The host was quiet only for c, so the gain of the asynchronous sync by itself is not known. With everything, against the
commit before it: at 2,300 a second, 4.28 against 5.69 ms; at 3,200, 3.17 against 4.34 ms, and the **whole objective was met** (p99 of
20 and 3.2 ms) where the earlier commit met 26 of 61 rows (220 and 84 ms).

In one region on 6 cores the gain is small. CPU at 2,000 a second was 2.30 against 2.70 ms, and 1.97 against 2.57; at 2,300,
2.19 against 2.47 and 1.77 against 2.17. **Every such trial missed the objective**, and both designs saturated at 1,900 to 2,700.
The leader saturates first: it has the most work, and the kernel shares the cores equally among the three processes.
Placement moves no leader there, because that uses only half of its four processors. We did not change that.

Loops are the default, and `--no-event-loop` keeps goroutines. That mode has no request coalescing and no pacing of
forwarded statements any more, and it batches proposals only under saturation.

## What failed

| Attempt | Result |
| --- | --- |
| After a stall, run the task's next 16 steps as goroutines | Most stalls are preemptions, so a fifth of a leader's steps left the loop. Long computations now leave by themselves |
| A watchdog of 0.7 to 1.5 ms | 2,554 committed of 2,700, against 2,689 with 4 to 9 ms. Now 2 to 4 ms |
| Leave the loop when a latch parks; spin ten times as long on a latch | No gain |
| Poll for 50 µs before sleeping; a timer slack of 50 µs; other delays before adding a worker | Nothing beyond the noise |
| Write at once instead of once per turn | Not distinguishable in these trials |
| Put each forwarded statement straight into the backlog | Admission saw the burst, and confirmed 7,400 to 9,700 of 12,000 flash sale attempts a second. They now start 32 at a time |

With that fix a flash sale confirms all 12,000, at 0.65 to 0.8 of a core on the leader against 1.1 to 1.3 before the loops. But its
median was 280 to 690 ms against 104 to 192, on a machine with a load average near 100. **That is unexplained**, and needs a quiet machine.

A test found a lost wake-up: enabling a nested epoll descriptor reports no event that is already pending, so a poll must follow.
