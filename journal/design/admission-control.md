# Admission control

## Problem

At twice the highest rate, goodput should stay above 80% and the excess should be refused quickly. A limit on concurrent
transactions cannot do it: a healthy flash sale has thousands of them waiting for the WAN.

## The signal

The first probe measured how late a timer and a yield ran. At over ten times the node's capacity it refused 75 operations.
The Go runtime takes at most 128 sockets from the kernel at a time, mostly when it has nothing else to run, so its own run
queue stays short and the real queue is the kernel's ready list. The probe now waits for a pipe, behind the clients' sockets.

## The response

One node with `GOMAXPROCS=1`, 20,000 products, and
`regionsql workload run shop --uniform --duration 8s --read-connections 1000 --write-connections 1000`. The machine's
load average was 30 to 65 on 32 cores, and the node got 45 to 88% of a core, so only large differences mean anything.
At 300 checkouts a second nothing was refused.

| Response | Offered | Checkouts committed per second | Without admission control, in the adjacent run |
| --- | --- | --- | --- |
| Refuse a fraction, with additive increase and multiplicative decrease | 1,600 | 23 | 234 |
| Refuse a fraction proportional to the queue delay | 1,000; 1,600 | 78; 23 | 198; 234 |
| Park new transactions, refuse after 500 ms (chosen) | 700, three runs | 224, 321, 198 | 396, 366, 261 |
| The same | 2,000 | 206 | 260 |

Refusing at once was the wrong guess. In its profile half of the CPU went to reading requests and writing responses,
which a refusal needs too, and each refusal freed a connection to send the next request of the client's backlog.

A parked connection costs nothing and sends nothing, so refusals are limited to two a second per connection. A fixed number of
transactions starts for each pass of the probe. That needs no tuning to the workload, and admits at once when the CPUs are idle.

Without admission control more checkouts commit, but late: at 700 offered, the median add-to-cart took 1.5 to 3.1 s and grew
with the run, against 12 to 94 ms. With it, the committed checkouts were 57 to 88% of that figure, so the 80% is not shown.
A likely reason, not measured, is that the driver drops a checkout when one of its cart writes is refused, which wastes the others.
This needs repeating on a quiet machine and a whole cluster, where a refusal is a smaller share of a statement's cost.

## Why a whole cluster gave 8%

The overload scenario then reported 8% goodput, and no node refused anything. The causes were mostly in the driver.

- Each of a session's four to seven steps waited about 3 s behind new arrivals in one queue, so few sessions ended within the run. Later
  steps now go first, and the scenario drops an arrival that has no connection after 100 ms.
- The pools held too few connections for the excess to reach a node.
- On shared cores the driver has the CPU share of one process in 16 (see load-generator.md). With the first two fixed, 15 nodes and
  the driver on 8 cores committed 846 and 875 of 3,000 checkouts a second, still without a refusal. With the nodes kept off 2 of the cores
  they committed 1,705, 1,507 and 1,741. No election took place in those runs, and the largest node stayed below 540 MiB.

## Changes in the node

None of the first two was measured by itself.

- **The probe includes the busiest nearby peer**, as a heartbeat behind that connection's requests. Otherwise an idle gateway feeds an
  overloaded leader without limit.
- **Classes.** A checkout needs about four transactions in a row, so refusing each with equal probability wastes most of the admitted ones.
  Strict priority for writes would starve reads, and would only flatter a count of checkouts. Blocks, writes and reads share 1 : 1 : 2,
  and the scenario also requires the goodput of all operations.
- **50 ms instead of 500 once the backlog is sustained.** With 3,000 connections, a refusal's median fell from 652 to 83 ms, or 166 with the cap below.
- **A cap on refusals.** With thousands of cold connections one costs about 50 µs, against 125 for an average operation.

Three nodes on 2 cores, 40,000 products in memory-backed files, `workload run shop --pool-timeout 100ms --connections N`. Single runs on a
shared machine whose speed drifted, so compare within a row. Committed checkouts a second, with the offered rate in parentheses:

| Node | 300 connections (2,000) | 3,000 (1,800 or 2,000) | 9,000 (2,400) | 9,000 (6,000) |
| --- | --- | --- | --- | --- |
| Before | 1,228 | 1,054 | | 418, and a peer was declared unreachable |
| Two refusals per admission | 1,162; 1,250 | 929 | 696 | 556; 655 |
| One refusal per admission (chosen) | 962 | 860 | 874 | 774 |

The price is that beyond about 1.7 times the saturation throughput, refusals slow down: their median was 0.9 to 1 s with 9,000 connections.
Quick refusals and full goodput cannot both be had there.

A quota of 8 admissions per processor and pass, instead of 32, committed 600 against 721 a second with 2,400 connections.

On 10 cores and a disk, with 400,000 Zipf products (single runs): saturation was 3,598 a second, and 10,000 offered committed 2,953,
with refusals after a median of 228 ms and a p99 of 946 ms.

## Not covered

`Parse` and utility statements are not queued. Disks and other regions have since got [windows](#a-window-for-each-leader), and [logins are paced](../bugs/storm-of-logins.md).

## Refusals near saturation

`workload scenario overload --rate 900 --warmup 6s --duration 12s` offered about 1.2 times the saturation throughput, on 8 cores of a busy machine.
The driver's own start delay had a p99 of 20 to 130 ms, so these figures are rough. The goal is 500 ms.

| Variant | p99 of the slowest cause of failure, ms |
| --- | --- |
| Unchanged | 750, 841, and 252 in a run without a server's refusal |
| Short backlogs add up across overloads, so the 50 ms timeout applies sooner | 818, 841, 524. Removed |
| That, with a first timeout of 150 ms instead of 400 and four refusals per admission | 541, 436. Not kept: it would refuse the backlog of a failover |

The late refusals had waited about 360 ms in the server. The rest was the driver's pool and the lateness of a session's earlier steps.

## The timeout oscillated

Three later runs had p99s of 122, 686 and 774 ms. We had blamed the driver's lack of CPU, but the misses remained with cores of its own. A temporary build
logged each pass, and divided each refusal's time. Means in ms for the slowest 2% of refusals, with 15 nodes on 6 cores of a shared machine:

| Build, `--rate` | Session's earlier steps | Pool | Admission | Rest of the request | p99 of the slowest cause |
| --- | --- | --- | --- | --- | --- |
| Before, 1,020, three runs | 387, 160, 168 | 18, 30, 9 | 244, 357, 339 | 63, 53, 25 | 821, 613, 583 |
| After, 1,020, beside the third | 145 | 11 | 140 | 53 | 363 |
| Before, 1,200, with a start delay of 313 | 437 | 5 | 168 | 65 | 678 |
| After, beside it, with a start delay of 102 | 351 | 2 | 153 | 53 | 615 |
| After, 1,100, with a start delay of 0.7 | 342 | 6 | 176 | 35 | 676 |

Near saturation about half of the passes leave no waiter over, and each of those reduced the backlog time. So a node that had been saturated for
seconds still used the 400 ms timeout. The backlog time now falls only while the probe finds no queue. The goodput was unchanged: 1,878 against 1,893.
The price is that a node that stays saturated refuses part of a burst after 50 ms, where it might have served it late.

**Still missed on 6 cores.** What remains is mostly the lateness of a session's admitted steps. A node there has 0.4 cores but the quota of three processors,
and passes took up to 190 ms. A quota that follows the duration of a pass was not tried. On 12 cores the p99 was 141 to 211 ms.

## Goodput in one region

Five regions saturate at nearly twice the rate that the scenario assumes, and so refuse little. One region saturates just above it, and refuses about nine operations
for every ten that it serves. Its goodput of operations was 74 to 89%, and 70 to 86% beside a second cluster. These variants each ran beside the
unchanged build, on 6 cores each. None was kept.

| Variant | Operations a second | p99 of failures, ms |
| --- | --- | --- |
| Watch the context at once, which saves each waiter a timer and a wake-up; four pairs | -1 to +3% | 337 to 444, against 337 to 373 |
| Two refusals for three admissions; one pair | +4% | 425 against 342 |
| 64 admissions per processor and pass; two pairs | +6%, +6% | 354 against 329; 366 against 249 |

## A quota that grows

On separate machines a pass mostly waits for a network, and the fixed quota refused work while processors were idle.
[The measurements of the peak](../measurements/peak.md#nodes-refused-work-while-their-processors-were-idle) have the change.

## One queue for each node

A quota per pass is a window, so it limits the rate to a quota per round trip of whatever the pass waits for. With the busiest peer in every pass,
[one slow node throttled all transactions of its region](../bugs/slow-node-throttles-region.md). Three rules replace that.

- **Each overloaded node has its own queue in each gateway.** A single statement joins it just before its first regional request, when the router knows the node and nothing is locked.
  A read avoids an overloaded follower instead. A block joins the queues of all overloaded leaders at its first query, because no later statement may be refused.
- **Jitter is no queue.** The quota grows after any timely pass, and shrinks only after four late ones in a row. It used to shrink after each pass over 50 ms.
- **A shrinking backlog is no overload.** It is served in order with the long timeout. Serving the newest first had starved the oldest waiters of any stall over 200 ms.

Not built: admission at the leader, where refusals would cost the saturated node CPU time and need a new status; and asking a peer for its utilization, which misses a bottleneck in one thread.

`scenarios.sh BINARY three-nodes 1700 overload:12` with 4 server cores and 50,000 products. Each variant ran beside the old build on a busy machine, so compare within a cell (old, new).

| Variant | Goodput of operations, % | p99 of failures, ms |
| --- | --- | --- |
| Separate queues only | 92, 100; 89, 109; 79, 83 | 198, **564**; 264, 354; 333, 463 |
| A peer's quota shrinks to a quarter while the gateway refuses | 78, 103; 93, 132 | 386, **882**; 252, 454 |
| A saturated gateway that refuses also waits for its busiest peer, as before (chosen) | 97, 90; 79, 79 | 227, 434; 353, 385 |

A peer's queue counts only the transactions that need it, so the followers sent the leader more. Its own passes then took up to 100 ms, and so did each round of its refusals.
The smaller quota also capped the refusals at that queue, and cheap reads displaced checkouts, which fell to 74%. The chosen variant keeps the earlier behaviour only where the gateway has no
spare processor anyway. Refusals in the first two seconds of an overload are later than they were, by design.

With stolen time imitated by signals, nine nodes were each stopped for 5 to 35 ms, a quarter of the time, and rarely for 250 ms. At 3,000 checkouts a second on 12 cores, in one run each,
28 refusals became none, and the median checkout fell from 156 to 83 ms. The final variant below also refused none, but had a median of 157 ms.

On a quiet machine, the chosen variant alternated with the old build three times. The host withheld at most 2.2 s of CPU time in a run.

| | Old | New |
| --- | --- | --- |
| Five regions on 15 cores at twice 4,400: goodput of operations, % | 125, 116, 133 | 114, 130, 140 |
| p99 of failures, ms | 415, 396, 216 | **524**, 492, 419 |
| Three nodes on 4 cores at twice 1,900: goodput of operations, % | **75, 75**, 91 | **77**, 83, 82 |
| p99 of failures, ms | 370, 381, 232 | 394, 344, 454 |

A backlog that no longer grew then counted as sustained only after 2 s, which is the scenario's warm-up. It now does after 1 s unless it is shrinking.

That still missed just above saturation: five regions on 8 cores at twice 2,000, which is 1.4 times what they commit. A log of the passes showed the cause. Until a backlog was sustained, a saturated gateway ignored
its peers, moved its backlog to them, and emptied its own queue about once a second. So it never became sustained, and a session waited long in several steps before one was refused.

| Variant, in consecutive runs | Goodput of operations, % | p99 of failures, ms |
| --- | --- | --- |
| Old | 139, 133 | 460, 480 |
| The busiest peer counts only in a sustained overload | 158, 159 | **604, 998** |
| Short gaps do not end a saturated node's backlog, and its peers' queues share its timeout | 125, 146, 158 | **1,361, 1,194, 643** |
| That, and the busiest peer counts whenever the gateway has no spare processor (final) | 154, 141, 130 | 398, 470, **602** |

The other figures of this section and the next predate the last two rows.

## A start at the full rate

In those runs each cluster first got 4,400 checkouts a second right after its load. The old build refused 0, 29,378 and 10,985 operations, and the new one 6,924, 0 and 0.
Checkouts took 0.6 to 2.5 s at worst in the new one, for 6 to 10 s. The nodes are really saturated then: in the first 3 s the rewrite of the loaded rows took 16% of their CPU time, and filling the cache 8%.

Pausing the rewrite for 100 queue delays between batches was worse in its one run: 2,222 of 2,900 checkouts a second, against 2,758 and 2,748 without it. It was dropped. Reads of rows that await their rewrite cost more.

## A window for each leader

A quota limits starts, and covered only nearby processors. [A sale collapsed at a distant leader](../bugs/distant-leader-gets-unlimited-work.md). So the quotas of peers, the rule that a block waits for every leader,
and the wait for the busiest peer are gone. A gateway now counts its calls under way for each group's leader, and for each node that serves its other reads.

- **The signal is the fastest call of each 25 ms**, less the round trip, the waits that the replica reports, and the gateway's own queue. A lost packet or a stolen processor delays only some calls. Four late ticks in a row are a standing queue.
  A probe adds a sample that no disk delays. Calls that log have a second, higher threshold, since a slow disk that is not saturated gains nothing from fewer writes.
- **There is no limit until then**, so a healthy sale has any number of calls on the WAN. The limit is then the throughput times the duration that calls would have with only the tolerated queue, plus eight.
  Those eight make the gateways converge to equal rates, and leave light traffic alone.
- **Calls are counted, but only new transactions wait.** Counting transactions would include commit waits and idle clients, beside which a queue of 35 ms cannot be seen.
- **The window belongs to the group**, so it outlasts a failover, and the successor does not get a second's backlog at once.
- **One admission covers a node.** A sale's rows and the global group can have one leader, and a refusal of the commit would waste its reservation.
- **Rows with many waiters have their own class**, or a sale would take the admissions of its group's other rows.

0.4.0 refused only a transaction's first query. That query cannot know which leaders follow: a checkout begins with the same local read whether it buys locally or in the sale. Refusing all blocks
would spread one row's overload to every region. A `COMMIT` is the first request to the global leader, and also to a regional one if the block's holds were deferred. If it only waited, nothing would bound those waiters.
So a transaction is refused before its first request to the overloaded node, and only within its first 32 requests.

Three first attempts failed on real processes:

| Attempt | What happened | Now |
| --- | --- | --- |
| Only the fastest sample counts | Dequeues waited a second for their group's mutex, while probes took 3 ms | The mean of the calls that do not log counts too |
| A window shrinks once logging takes 250 ms | On a disk that others had slowed to 600 ms, it fell to its minimum and gained nothing | It stops growing there, and shrinks from 750 ms |
| A nearby window may double in each tick | It went from 18 to 325 calls within 450 ms, and the queue was back | A round is at least the 100 ms that detection takes |

Not built: refusing at the leader, which costs it CPU time, needs a new status, and comes a round trip late; and stopping all admissions while calls are overdue, which oscillates over the WAN.

A backlog that grows for 300 ms now counts as sustained at once. An overload begins during the second slow probe, because behind a growing queue each probe takes several times as long as the last.

[Several faults of the first version](../bugs/windows-waste-capacity.md) were found by logging each window.

### Goodput or prompt refusals

The first version refused every waiter after 200 ms, and shrank a saturated gateway's quota until a pass took 40 ms. Both were undone.

Suppose that the gateway's processors are the bottleneck, and a refusal costs the fraction r of a served transaction. Refusing all the excess of m times the capacity leaves the goodput g with g + (m - g) r = 1.
So 80% needs r below 1/6 at twice the capacity, and below 1/16 at four times. A goodput of 13 to 29% at four times, as measured for the shop, means an r of about 0.2. The socket calls are the largest item of a flat profile.
**At that cost, both goals cannot hold at four times.** A waiter costs nothing, so a cap of k refusals for each admission keeps g at 1 / (1 + k r), and makes refusals late.
Two suffice for twice the capacity. Once refusals are late anyway, the cap is 0.4.0's one.

### Results

[Three runs on an idle machine](../measurements/overload-against-0.4.0.md) followed these.

`test/benchmark/overload.sh` after those changes, on 8 or 9 cores of a machine with a load average of 35 to 105, with data in memory. Each figure is one run, and the capacities were given.
The script's ramp starts cold, and found 788 for a shop that then served 1,576 without a refusal.

| Load | Goodput at 2 times, % | Refusals, p99 ms | Goodput at 4 times, % | Refusals, p99 ms |
| --- | --- | --- | --- | --- |
| Shop at 1,600 a second | 106 | **530** | **59, 69** | **727, 527** |
| The same with 0.4.0 | **77** | **770** | **67** | **1,271** |
| Queue at 6,000 | 125 | 247 | **62, 70, 56** | 439, 432, **508** |
| Sale at 1,600, with five busy loops at its home | 125 | 416 | 96, with two stalls of a second | **2,787** |

- The sale's ramp had found 2,132, so its goodputs are probably a third too high. 6% and 40% of the other regions' operations missed their objective. Those regions were short of CPU, because a buyer fills its cart there before it can be refused.
- The queue with a killed leader kept **35%**, before the last three changes.
- With a third of a core for each node, at about three times the capacity, the shop committed 97 and 144 checkouts a second, and 0.4.0 113 and 107. With all three nodes on one core it had 169 against 311 at twice the capacity, because the followers' reads starve the leader.
- 12,000 buyers that retry at once kept 0.89, 1.23, 1.09 and 1.34 of the rate of 1,200, in successive builds.
- A healthy sale in five regions had no failure at 2,000 to 4,000 attempts a second on 6 cores. In a second run 1,222 failed at 4,000, which needs all those cores. The run on 32 cores was not repeated.
- At 6,000 attempts against a home with five busy loops, the confirmed rate swings between 300 and 3,200 a second. Over the last 8 s it was **0.31** and 0.80 of the best rate, and 0.87 and 0.95 in earlier builds. The cause of the swings is not known.
- A filtered `SKIP LOCKED` queue served 1,329 a second to 1,600 workers, and 1,445 to 16.

### Results of the first version

`test/benchmark/overload.sh`, with 20,000 products. Every figure is one run, and the two machines disagree, so only large differences mean anything. `check shop` passed wherever it ran.
"8 cores" has data in memory, and a driver and other regions that are short of CPU. On 32 cores, the host withheld 85 s of CPU time in the shop's run, 6 s in the sale's and none in the queue's.

| Load, multiple | Machine | Capacity a second | Goodput, % (80) | Refusals, p99 ms (500) | Other regions' slow operations, % (1) | Normal after, s (5) |
| --- | --- | --- | --- | --- | --- | --- |
| Shop, 2 and 4 | 8 cores | 1,986 | 80, **74** | 287, 422 | **5, 19** | 1, 1 |
| Shop, 2 and 4 | 32 cores | 763, underestimated | 126, 182 | **741**, 339 | **1.1, 1.5** | 1, **6** |
| Sale, 2 | 32 cores | 7,533 | **56** | **1,517** | **53** | 1 |
| Queue, 2, 4 and 4 with a kill | 8 cores | 6,000 | **41, 56, 41** | **560, 1,841, 589** | 0.3, 0.4, **1.5** | 1, 1, 1 |
| Queue, 4 | 32 cores | 6,000 | **6** | **654** | 0.2 | 2 |

So every load recovers, but **the goals are missed for the sale and the queue**.

- In the sale the global leader shares the saturated core, which probably explains the other regions. A run at four times did not end within its time limit; its pools may have exceeded the limit of open files, and are smaller now.
- A queue admitted 1,300 calls per gateway before its window had a limit, and their quadratic work took 6 s: 5 to 10% goodput, refusals after up to 7 s, and some `58R01`. The fixed bound of 48 ended the last two.
  Why the goodput stays low is not known. A profile before that bound had 19% in spinning for the group's mutex, and 16% in advancing snapshots.
- A sale that the cluster can just carry is refused a little: 0 of 10,000 a second, 0.3% of 12,000 and 7% of 14,000, which needs all 24 server cores (`flash-sale.sh`). 0.4.0 had refused none at 14,000, in an earlier run.
- 12,000 buyers of one row that retry at once kept **71%** of the rate of 1,200, and **42%** with some `58R01` on a disk that others used. The first version kept 84%, with 370,000 refusals instead of 600,000.
  The refusals may take the CPU time of the buyers' regions; a longer timeout for them was not tried.
- With 3,000 clients on two cores, the slowest refusal took 0.56 s in two runs, so `late-overload-refusals` still fails.
- `scenarios.sh BINARY three-nodes 1900 overload:10` on 4 server cores gave 74% and 393 ms before, and 80% and 509 ms with the first of these changes.

A start at the full rate was not changed. Its nodes are saturated for seconds, so it cannot be told from an overload that must be refused within 500 ms.
