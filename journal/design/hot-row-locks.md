# Exclusive locks on hot rows

The first half describes release 0.2.0, of whose rules only precedence remains. [The second design](#the-second-design) replaced the rest.

## Problem

`SELECT ... FOR UPDATE` and `UPDATE ... RETURNING available` need the exact value of a row, so they waited until it had no escrow
holds. At 750 checkouts a second the best seller has a cross-region hold about 87% of the time, and each lasts half a second. The
waiter kept its earlier rows locked meanwhile. With 5% of checkouts in each shape, the ordinary local checkout's p99 was seconds; the objective is 25 ms.

## What no serializable system can do

Let a cross-region transaction G read a row exactly and later change it. A checkout O that commits on the row in between is ordered after G, or
G aborts. If O is acknowledged, a fresh read of the row must show O, and therefore G's outcome. So until G is decided, either the row's
writers wait, or its readers do, or G aborts. G must not starve, so some attempt of it blocks the row for at least one round trip:
the remote row until the decision comes back, and each local row that it read before its remote statement.

With product probabilities p and 3 lines a cart, each such row delays by more than 25 ms a mean of 3 Σp² × (round trip − 25 ms) × the
region's checkout rate. One checkout in 100 is such a G, and it blocks one remote and on average one local row. Computed to first order for
400,000 products (highest p 0.070, Σp² 0.0081) and the default topology, as the range over the regions:

| Checkouts/s | Ordinary checkouts above 25 ms | Time for which the best seller is blocked |
| --- | --- | --- |
| 750 | 0.7 to 1.0% | 3% |
| 25,000 | About a quarter | 85 to 116% |

So a protocol with no other cost would just miss the p99 at 750 a second (at about 1,050 with 4 million products), and at the
peak it could not serve these transactions at all. The global log makes the lock last 0.5 to 0.8 s instead of one round trip. By the same formula
7% of checkouts meet one at 750 a second, so **the p99 cannot be much less than the length of one such lock**. That is the target here. The other nine in ten exact
checkouts are local, and need cost nobody anything.

## Design

1. **Precede** (S16). A global hold takes effect at a future W that every node learns ahead of time. A local transaction is
   ordered before it: it locks the row beside the hold, and commits with V below W. No SQL changed: a replacement below later deltas is ordinary history.
2. **Drain only the global holds.** A request that cannot precede stops new global holds at once, and local transactions carry on. A
   local hold that turns global on a draining row is dropped and taken again by its prepare.
3. **Recognize the retry.** A transaction that precedes and then touches another region fails at once with `40001`. Remembering that on the connection
   is not enough: the driver, like most applications, retries on any pooled connection, where it would precede again. So gateways share fingerprints of failures.
4. **Yield and cool down.** A transaction that has waited 20 ms for a row that global transactions contend for releases its other locks. A
   prepare fails instead. After a global lock, local holds go first, and the next drain waits 10 ms (now 25) for each delayed hold.
5. The `UPDATE` after a remote `FOR UPDATE` reuses the row, which shortens the lock by a round trip.

Preceding opens a hole in strict serializability. A transaction that follows H at W is acknowledged, and a later one on a slow clock then precedes H on
another row. Requiring W > V + E closes it, but the farthest region knows the log only about 15 ms ahead. So nothing may follow H until W is
settled: a lock waits, for at most E + 20 ms, and escrow grants leave out every unsettled delta, in constant time.

Reading the code also found a wrong answer. A row that was locked and then changed in escrow did not log its read lock, so after a leader
change another delta could commit below the reader (`TestS7NewLeaderKeepsTheReadLockOfAnEscrowRow`).

## Each step

All six shapes at 5%, in virtual time with the default round trips and one node per region, through a temporary test. Single runs; the ordinary
checkouts' p99 in ms as the range over the regions. The catalogs are small, so their rows are hotter than in a real run.

| Variant | 750/s on 50,000 products: local | Cross-region | 1,500/s on 20,000: local | Committed a second |
| --- | --- | --- | --- | --- |
| Before | 1,202 to 7,844 | 1,651 to 5,738 | | |
| Steps 1 to 3 and 5 | 575 to 1,091 | 1,213 to 1,697 | Timeouts; medians up to 1,222 | 1,028 |
| The same, if the two exact shapes never cross regions | **7.8 to 8.3** | 428 to 667 | | |
| Statements yield; cooldown | 623 to 1,079 | 1,197 to 1,457 | 866 to timeouts | 1,338 |
| Prepares fail rather than wait; local holds go first | 473 to 707 | 1,170 to 1,589 | 760 to 1,158; medians 6 | 1,476 |

Our guess that yielding alone would end the collapse in these runs was wrong. The released locks were taken again at prepare, in no common order and
with the hot row held, which gave deadlocks across regions and holds of 5 s. The price is `40001`: 150 retries in 30,000 checkouts instead of 15.

## Real processes

`workload run shop --rate N --shapes pipelined=5,cte=5,returning=5,for-update=5,guard=5,literals=5` on 15 nodes with 400,000 products, on an
otherwise idle 32-vCPU machine. The worst region's p99 in ms, in three alternating runs. No answer was wrong.

| Version and rate | Local checkout (25) | Cross-region checkout (750) | Cross-region `FOR UPDATE` checkout |
| --- | --- | --- | --- |
| Before, 750 for 20 s | 1,762, 2,417, 1,534 | 2,066, 2,331, 1,938 | 3,530, 2,929, 2,814 |
| After, 750 for 20 s | 778, 961, 636 | 1,781, 3,037, 2,096 | 4,608, 2,288, 2,965 |
| After, 2,000 for 12 s | **Timeouts**; medians of 0.4 s and more | Timeouts | Timeouts |

That version collapsed at 2,000 a second, although five real nodes committed 1,763 of 1,800 a second on 50,000 products (one run, data in memory).
The next section has the cause.

With `--set direct_commit=on` the locks are shorter: the local p99 was 84 to 326 ms at 750 a second (one run before step 4, five nodes on 8 shared cores,
200,000 products, data in memory). But readers then wait for the commits, and the product page's p99 was 42 to 132 ms.

## The collapse at 2,000 a second

We printed the holders and waiters of each long queue every 200 ms. The trigger is a wait of 2 s, after which a request was starving and nothing could
overtake it. A few global locks cause one, and so do slow local transactions, whose holds overlap without a gap. Then everyone behind it waits 2 s too:

- The queue was served in arrival order, so each exclusive lock was followed by only a few holds.
- Each of those batches lasted hundreds of milliseconds, because its transactions waited in the queues of other best sellers.
- They did not yield, since that needed a deferred hold on the row. The old local requests kept it drained, which also starved cross-region checkouts.

The row served less than arrived, and its 380 waiters used up the driver's pool, which failed "add to cart" as well. Our guess that this needs
real processes was wrong: virtual time collapses at 2,000 a second too.

1. Once exclusive locks have delayed a hold for 200 ms, all waiting local holds go next as one batch.
2. A local hold overtakes a starving waiter if its transaction delays one on another row of the group.
3. Waiters also yield on a draining row, and behind the exclusive lock of a transaction that has begun a remote statement.
4. A local request drains a row only if no exclusive lock was released there for 1 s.
5. The cooldown is 25 ms for each delayed hold, and a request starves after 700 ms, while the backlog is still small.

Virtual time: 2,000 a second for 20 s in three regions on 50,000 products, without the reads, and with 1 ms of client delay per statement. One run per
seed, through a temporary test. The runs are chaotic, so only large differences count. Changes 1 to 4 were not timed apart.

| Variant | Seeds | Failed ordinary local checkouts of 25,000 | Their p90 in ms, over the regions | Failed local `FOR UPDATE` of 1,800 |
| --- | --- | --- | --- | --- |
| Before | 1 | 478 | 801 to 1,318 | 63 |
| Changes 1 to 4 | 1, 2, 3 | 0 | 159 to 364 | 31, 40, 22 |
| And a cooldown of 25 ms | 2, 3 | 0 | 148 to 376 | 19, 5 |
| **And starving after 700 ms** | 2, 3 | 0 | 155 to 325 | 8, 5 |
| And exclusive requests overtake too, and waiters yield after 70 ms | 2, 3 | 0 | 182 to 451 | 46, 46 |

The longer cooldown costs the cross-region `FOR UPDATE` checkouts: 41 and 27 of about 200 timed out instead of 35 and 20. In one run each, a batch
after 60 ms instead of 200 failed 66 local ones instead of 26. With 10 ms only one exclusive lock was granted between batches.

The command above on 15 real nodes and 100,000 products, on 16 vCPUs shared with other jobs, data in memory. Three alternating runs; the
ordinary local checkout in ms, as the range over runs and regions. No answer was wrong.

| Version and rate | Committed a second | Failed, of 25,000 at 2,000 | p50 | p90 | p99 (25) |
| --- | --- | --- | --- | --- | --- |
| Before, 750 | 742, 734, 744 | 0 | 8 to 11 | 18 to 59 | 439 to 758 |
| After, 750 | 756, 736, 749 | 0 | 7 to 11 | 12 to 31 | **424 to 653** |
| Before, 2,000 | 1,914, 1,825, 1,396 | 7, 624, 5,492 | 16 to 2,941 | 295 to timeouts | 864 to timeouts |
| After, 2,000 | 1,976, 1,937, 1,942 | 0 | 19 to 91 | 250 to 601 | **705 to 3,156** |

The third old run was short of CPU. At 2,000 a second the excess now falls on the best seller's exact checkouts: in the busiest region **8 to 17% of the
`FOR UPDATE` checkouts time out** after 10 s (before: 4 to 42%), and so do up to 1.8% of the ordinary cross-region ones. At 750 none did.

## Not built

- Committing only the transactions with hot exclusive locks directly. It would still miss 25 ms, and a cut-off region would leave best sellers in doubt.
- Evicting a holder after a timeout. Each failed attempt blocks the row as long as a successful one.
- Draining all rows of a retry before it locks any. That stops the other cross-region checkouts for longer.

A local lock needs a gap of about E between the timestamps of a row's global commits. By computation such gaps vanish from about 50 commits a
second on one row, or 10,000 checkouts a second. It then drains the row after waiting 1 s. That rate was not measured.

## The second design

### Problem

Only the benchmark's own `UPDATE` was fast. With three local buyers in virtual time, `SELECT` then decrement committed 23 a second, count then insert 26,
and a decrement followed by a second `UPDATE` 1, against 300 for `RETURNING *`. After a `40001` a connection share-locked all its reads, every
retry then upgraded, and each deadlock took tens of milliseconds to find. The mix above still missed its objective, with 18 constants.

This time the benchmarks came first: `workload contention` for one row, and `TestMixedCarts` for many. The latter runs two regions 140 ms apart at 600
checkouts a second each, the busiest region's share of 2,000, with a pool that never gives a retry its old connection. The whole shop in virtual time was
tried first, and had not finished after five minutes.

### Removing the old rules, one at a time

`MixedCarts -rate 600 -mix-duration 30s` on the old code, with 5% `RETURNING` and 5% `FOR UPDATE`. (With 5% read-then-decrement as well, the old rules gave
ordinary local checkouts a median of 922 ms.) Single chaotic runs, so only large differences count. Each row removes one rule.

| Removed | Ordinary local: p99 in ms | Over 25 ms | Timeouts of 36,254 checkouts | Replaced by |
| --- | --- | --- | --- | --- |
| Nothing | 1,079 | 22% | 389 | |
| Yielding after 20 or 600 ms | 9,838 | 76% | 28,180 | The budget, and the stall rule, which has no timer |
| Cooldown | 1,248 | 38% | 1,406 | The budget |
| Six ranks of waiters | 5,966 | 34% | 474 | Rules 1 to 3 |
| Batch after 200 ms | 2,395 | 19% | 417 | Rule 3 |
| Bypass for 700 ms | 1,092 | 27% | 402 | Rules 2 and 3 |
| Priority across rows | 973 | 19% | 376 | Nothing |
| 1 s before a preceding request stops global holds | 889 | 18% | 332 | Nothing: rule 1 applies at once |
| Failure fingerprints | 1,109 | 22% | 170, with 5,322 retries instead of 128 | A count on the row |
| **All; the new rules** | **9** | **0.17%** | **0**, and 231 of 349 cross-region exact checkouts refused | |

### What each new rule gains

The same for 60 s with all three exact shapes, seed 1, before the bypass of rule 3 was added. Each row removes one rule.

| Removed | Ordinary local: p99 in ms | Over 25 ms | Note |
| --- | --- | --- | --- |
| Nothing (seeds 1, 2, 3) | 11, 10, 12 | 0.20, 0.20, 0.23% | 66 to 69% of cross-region exact checkouts refused, at a median of one round trip |
| The budget | Timeouts | | 93% of all checkouts time out |
| Sharing it among a group's hot rows | 23 | 0.98% | 56% refused |
| Learning statements | 271 | 6.7% | 13,000 retries instead of 355 |
| Failing a local prepare that would wait for a lost lock | 165 | 1.7% | |
| Rule 2 | 55 | 3.8% | |
| The stall rule | 36 | 1.2% | 10 retries of local exact checkouts instead of 282 |
| Only its loss of locks | 18 | 0.80% | 22 such retries |
| The row's count of precedence failures | 11 | 0.19% | 178 retries of cross-region exact checkouts instead of 4 |
| Batches | 11 | 0.20% | No gain at this load. They bound the wait of a hold behind a backlog |

With 1.3 instead of 0.7 ms per statement, which gives the real cluster's median of 10 ms, 1.40% exceeded 25 ms (30 s). The bypass of rule 3 made that 0.65%, and
raised the p99 of local exact checkouts from 203 to 220 ms and of cross-region ones from 699 to 730. A bypass of 300 ms gave 0.61%. Calling a row hot from 8
commits instead of 4 gave 0.44% instead of 0.19%, with 59% refused.

The plan was four rules and one parameter. The policy has five constants, because these guesses were wrong:

- **A budget for each row is enough.** Every hot row then gets one lock before its budget applies, and those alone delay 1% of a minute's checkouts.
- **It should be a fraction of time.** Counting delayed requests needs no clock, and is the same for random arrivals. The allowance keeps a coincidence of three
  transactions on a quiet row from refusing the third.
- **Yielding can go.** A local lock waits up to E after each global commit on its row, holding its earlier rows. A rule for that wait was still needed.
- **A prepare can take lost locks again.** It then waited for all global holds, with the best seller locked. This made the stall rule worse than none.
- **Any hold shows that a row is in use.** Refused transactions that began with a hold kept the row busy, and so kept one another out for good. Only commits count now.

### Progress

Sixteen local buyers now commit 245 to 295 a second in all three shapes above, without a retry after the warm-up. The progress tests and the simulation found more stalls:

| Stall | Longest time without a commit | Fix |
| --- | --- | --- |
| Local locks passed a waiter, stalled, and so justified the next one's passing | 2 minutes, the timeout | A lock that passed lets no other pass |
| 63 doomed cross-region prepares took a span in turn, each until its abort arrived | 6.5 s, now 0.6 | The leader releases a doomed transaction's locks, and a deadlock victim's |
| Deltas written under exclusive locks made a row look hot | 2.4 s | The `UPDATE` of a locked row replaces it |
| A victim's retry passed the winner and closed the same cycle at once | Until a third transaction ended | Nothing passes the winner |
| The same across groups, which apparently hid a second cycle from the detector | 35 s | A victim's retry queues behind older waiters |
| The same again: a shared lock on another column made the retry's request an upgrade | Until a third transaction ended | Not fixed in the queue. A repeated victim backs off, whatever the cause |
| A local and a global request of one transaction woke each other within one step | Without end | A resumed request wakes nobody by turning global |

Over 120 rounds of random shapes with nine clients, the longest gap had a median of 0.6 s and a maximum of 6.1 s.

**Transactions that lock a few rows of several regions in different orders are still slow.** Ten pgbench clients in five regions appended to one of ten regional rows,
half of them also to one of four global rows, before or after. In single 60 s runs the two-row transactions had a p99 of 12.2 s in 0.2.0 (290 commits in all) and 11.5 s with the new
rules (246). Reporting waits to the cluster's deadlock detector after 200 instead of 700 ms gave 9.1 s (325). Aborting a younger holder without proof of a cycle
would be faster, but would fail applications that lock in one order and never retry.

### The time for which a local lock is held

With 16 buyers `FOR UPDATE` ran at half of PostgreSQL's rate. Our guess was proposal pacing, but not pacing a transaction that had waited changed 400 a second to 414
(single 2 s runs on a busy machine). Timing each statement found the cause: requests to a nearby node wait up to 1 ms for the reply to an outstanding read, and a
read that waits for a lock is always outstanding. Sending such reads without that coalescing gave 639. The unpaced commit stays, since a 1 ms interval would cap the rate near
the measured one, but its gain was not measured again. Reusing the locked row in the `UPDATE` saves a round trip: 245 to 283 a second in virtual time.

What remains is one replication and the client's statements, as in PostgreSQL. **Twice its rate needs the successor to read before its predecessor has committed.** The
successor's commit could depend on that safely, as both are in one log. But the value has by then reached a client, which may report "sold out" and roll back, and a
leader's failure would make that answer false. So this was not built.

### Real processes

An otherwise idle 32-core machine. `workload contention --postgres --duration 2s --warmup 300ms` on three nodes, beside PostgreSQL 18 with two standbys. Commits a second in
three runs; regionsql retried nothing after the warm-up.

| Shape | Buyers | regionsql | READ COMMITTED | SERIALIZABLE |
| --- | --- | --- | --- | --- |
| `for-update` | 16 | 556, 888, 770 | 638, 716, 680 | 503, 534, 503 |
| `returning` | 16 | 889, 904, 788 | 792, 788, 686 | 619, 646, 610 |
| `read-then-decrement` | 4 | 743, 805, 722 | 871, 894, 833 | 615, 661, 573 |
| | 16 | 707, 878, 841 | 633, 761, 795 | 500, 572, 554 |
| | 64 | 853, 800, 838 | 723, 678, 735 | 447, 420, 431 |
| `count-then-insert` | 4 | 761, 834, 721 | Not serializable | 670, 682, 622 |
| | 16 | 725, 852, 779 | | 432, 477, 473 |
| | 64 | 1,055, 998, 1,025 | | 379, 394, 392 |

`workload run shop --rate 2000 --duration 60s` with 5% in each of the nine shapes, on 15 nodes and 400,000 products. No answer was wrong, and only cross-region exact checkouts failed.

| Version | Ordinary local p99 in ms, over the regions (25) | Over 25 ms | Cross-region exact checkouts refused | p99 of a refusal in ms |
| --- | --- | --- | --- | --- |
| Without the bypass | 49 to 95; 38 to 77; 19 to 124 | 4.3, 4.0, 1.6% | 60, 60, 61% | 489, 426, 386 |

In the first two of those runs product pages missed their objective too. The bypass has been measured only in virtual time.
