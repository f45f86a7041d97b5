# What limits one region

## Problem

After the [event loops](event-loop.md), 70% less allocation and 35% fewer system calls, three nodes on 6 cores still saturated at 1,900 to
2,700 checkouts a second, about as release 0.2.0 did. The goal is twice that release's rate at the latency objective.

## Method

`workload run shop --duration 4s --warmup 1s --pool-timeout 100ms`, 100,000 Zipf products, 4 processors per node, and the driver on 6 further cores
of a 32-core virtual machine. Other jobs had 16 other cores and the same disk. CPU time and run queue waits are from each thread's `schedstat`.
**These are 4 s trials. They locate limits, and none is a sustained rate.** No change showed a gain, so the product is unchanged.

## Findings

**1. Work on other cores changes the result by a factor of three.** The same code on the same 6 cores:

| Load average of the machine | Offered rate | Cores used | Checkout p99, ms | Product page p99, ms |
| --- | --- | --- | --- | --- |
| About 170 | 900, three trials | 3.3 to 3.7 | 29 to 44 | 4.7 to 7.0 |
| About 150 | 1,800, two trials | 4.7 | Saturated at 1,013 and 1,040 | |
| 47 and falling | 1,800, two trials | 2.4, 2.8 | 11, 16 | 1.4, 1.9 |
| 47 and falling | 2,200, two trials | 2.7, 3.6 | 14, 19 | 1.8, 2.3 |
| 47 to 64 | 3,200, the best of five trials | 4.3 | 24 | 3.3 |
| 47 to 64 | 3,200, the other four | 5.0 | Saturated at 2,479 to 2,984 | |
| About 49 | 3,800, one trial | 4.9 | Saturated at 3,622 | |
| About 64 | 2,200, one trial | 4.2 | 61 | 4.8 |

Stolen time explains little of it: under 3% in the first row. The driver's CPU time per checkout changed too, from 1.1 to about 2 ms.
We suspect caches and hardware threads shared on the host, and did not verify that. The earlier figures were taken beside other clusters,
so they probably understate the rate. Measure one cluster at a time.

**2. The leader saturates at about 2.5 cores while one core is idle.** Each follower then uses 1.25. The nodes' threads wait in the kernel's
run queues for 2.3 to 3.6 seconds a second. Samples showed three or four runnable threads of one node on one core. With 4 cores of its own, a leader
still ran for 2.95 and waited for 0.99. This kernel is started with `sched_vcpu_pack`. A worker that is preempted may hold the latch: in one second
of an execution trace on the loaded machine, workers were parked on latches for 0.75 s, and runnable after that for 1.28 s.
Spinning on latches was 2% of the leader's CPU time, and waits for the loop's mutex about 0.04 s.

**3. The checkout misses the objective first.** Its p99 reaches 25 ms when the product page's is 3.3 to 4 ms. It has about ten serial calls and one wait for
a batch of proposals, which are 5 ms apart well below saturation. At 1,500 a second, in two alternating pairs:

| | Cores used | Checkout p50 / p99, ms | Product page p99, ms |
| --- | --- | --- | --- |
| 0.2.0 | 4.4, 4.3 | 6.1 / 42, 6.8 / 31 | 8.1, 5.6 |
| Now | 2.7, 2.6 | 8.0 / 25, 8.3 / 46 | 2.1, 2.0 |

Some trials had slow checkouts and fast reads. The shared disk is the likely cause. We did not attribute slow operations to events.

**4. The driver is no limit with 6 cores**, but uses up to 3 of them. On 2 cores it would be.

## What did not help

| Attempt | Result |
| --- | --- |
| 2 or 3 processors per node instead of 4 | Saturated at 626 and 1,041, against 1,040 |
| At most 2 workers; adding workers five times later; also turns of 1.5 ms | Saturated at 1,234 to 1,261, against 1,231. Later workers raise the checkout's median by 2 to 5 ms at 900 a second |
| A kernel time slice of 0.2 ms | Product page p99 6.9, 6.6 and 4.9 ms, against 7.0, 6.1 and 4.7 |
| The leader on 3 cores, both followers on the other 3 | 7.7, 5.5 and 4.2 ms in the same series. One trial saturated at 1,432 against 1,013, with less stolen time |
| Proposals at most 2 ms apart | The checkout's median falls by 1 to 3 ms up to 2,200 a second. At 3,200 both trials missed; 3,800 saturated at 2,832 against 3,622 |
| At most 1 ms apart | About a tenth more CPU time than with 2 ms, and no lower latency |
| Pools of 420 write and 240 read connections | 2,700 to 2,766 against 2,479 to 2,958, with longer queues |

After one restart the three nodes happened to have nearly equal loads, and 1.2 cores were still idle at saturation. So we expect little from
balancing leaders on shared cores, and did not build it. The copy of each received frame (4 KB per checkout) remains: without it a checkout
would still allocate 18 KB, against the goal of 15.

## Budget

CPU profiles of the three nodes, 3 s at 1,000 checkouts a second on the loaded machine. The last column is an **extrapolation**: the same shares of the
1,330 µs that the best trial took at 3,200 a second.

| Part | µs per checkout and its 12 queries | Share | Scaled, µs |
| --- | --- | --- | --- |
| SQL and pgwire | 850 | 21% | 280 |
| Replica: reads, locks, apply | 733 | 18% | 245 |
| Client sockets | 650 | 16% | 215 |
| Event loop and Go runtime | 586 | 15% | 195 |
| Peer sockets, transport and codec | 463 | 12% | 155 |
| Transactions and routing | 347 | 9% | 115 |
| Page cache and Pebble | 230 | 6% | 75 |
| Log and replication | 153 | 4% | 50 |
| Total | 4,012 | | 1,330 |

The roofline is the client sockets alone, about 215 µs or 28,000 checkouts a second on 6 cores. Two factors separate 3,200 from it:

- **6.2 is work.** The kernel has 29% of the profile, and no function of the program has over 1.4%. Only fewer calls or fewer cache misses per statement
  would lower it much. [Leader routing](leader-routing.md) removes most of the peer traffic.
- **1.4 is utilization.** The objective was lost above 4.3 of 6 cores, for the reason of finding 2.

## Flash sales

[Event loops](event-loop.md) left open whether they slow a flash sale. `workload run flash-sale --rate 200 --duration 5s --units 0`, two regions
80 ms apart with 5 cores each, the driver on 6 more, on the loaded machine:

| Attempts a second | | Before the loops (28d66f6) | With loops |
| --- | --- | --- | --- |
| 12,000, one trial | p50 / p99, ms | 103 / 125 | 105 / 159 |
| | Cores of the leader | 2.6 | 1.9 |
| 30,000, four trials | Confirmed a second | 14,320 to 15,095 | 15,718 to 25,616 |
| | Median of local checkouts, ms | 619 to 1,513 | 49 to 69 |

The leader is limited by CPU time, 60% of it in the forwarded statements. At most 2 or 3 workers confirmed only 15,880 to 17,179.

With all five regions on 10 cores, both builds were overloaded, and the loops were **worse**: a median of 1,478 against 778 and 1,108 ms at 12,000, and 16,779
against 21,790 confirmed of 25,000, in single trials. So a regression in five regions is not excluded, and 50,000 a second needs an idle machine.
