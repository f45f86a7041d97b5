# Cross-region commit: the global log, or two-phase commit between the regions

## Problem

A cross-region checkout needs one round trip, 80 to 240 ms, and took 364 to 595 ms at the median. All figures here are from
`sim start` with its defaults (15 nodes) on 8 cores of a busy machine, with the data in memory-backed files. No run had a wrong answer.

## Where the time goes

`workload run shop --rate 300 --duration 15s` on 20,000 products, with a temporary log line in the gateway for each global commit.
Medians in ms over three runs, before the change below.

| Gateway | Remote `UPDATE`, nearest to farthest region | Local prepares | W minus the gateway's clock | E | Whole commit | Of that, until the leader's reply |
| --- | --- | --- | --- | --- | --- | --- |
| us-east (global leader) | 82, 92, 122, 162 | 1 | 228 | 50 | 281 | 102 |
| us-west | 82, 112, 143, 182 | 1 | 267 | 50 | 321 | 183 |
| eu-west | 92, 142, 192, 222 | 1 | 269 | 50 | 323 | 193 |
| sa-east | 123, 182, 193, 242 | 1 | 295 | 50 | 351 | 223 |
| ap-northeast | 112, 163, 223, 242 | 1 | 298 | 50 | 352 | 262 |
| Price change in us-east | | | 499 | 50 | 551 | 362 |

The commit does not depend on the stock's region. W is half a round trip to the leader, plus the lead (228), plus the difference
of the two clocks. The lead is a quorum round trip (90), the way to the farthest region (80), one close interval (20), skew and margin.
The decision is durable 90 to 180 ms before the client hears of it. A price change first spends about 260 ms on its
announcement (S13): a quorum round trip, and then a round trip to the farthest lease holder.

| Idea | Result |
| --- | --- |
| **W just above the previous entry's closed timestamp**, not at clock + lead | Adopted. Readers depend only on closed timestamps, which do not change. Three alternating runs: a commit takes 3 to 11 ms less, and a price change 528-534 instead of 547-551 ms. |
| Acknowledge at W instead of W + E if no global row changed | Rejected. A leader with a slow clock must then treat the version as uncertain, so reads of hot rows wait for up to E. |
| A closed timestamp per region for commit records | Not built. By calculation 35 to 40 ms less between the three regions near the leader, and nothing for the slowest pairs. |
| Acknowledge announcements before they commit | Not built. By calculation 90 ms less for a price change, which meets its objective. |

So nearly all of the time is what lets readers never wait. Only a protocol in which they do wait can remove it.

## Direct commit

`SET direct_commit = on` runs the local protocol's rounds across regions. Transactions that write or lock global rows, and bulk
ones, still use the global log. Prepares at commit time make two round trips, and keep the local rows in doubt for one of them.
So a checkout's single remote `UPDATE` logs a **dependent round** with its hold. The local round later takes the same number and
decides both, without a message to the other region. In every other case the dependent round is aborted and all groups prepare.

| Rule | Why it holds across regions |
| --- | --- |
| S5 | The commit timestamp is some leader's HLC, so it is within E of every clock. Each prepare precedes the acknowledgement, hence a later reader's first contact. |
| S7 | Every lock is held when the last prepare is logged, and that instant is the transaction's place in real time. Outcomes carry the clock, so the next lock holder commits above. Global transactions take the same locks, so both kinds mix. |
| S8 | The last prepare is refused above V. The window grows by the one-way delay. Without a read lease V may never reach that far, so after two expiries the global log takes over. |
| S14 | A dependent round has a limit that also caps V. Its group asks one local group, the coordinator, for the outcome; no trace after the limit means aborted. The coordinator keeps the outcome until the dependent group's watermark passes it. |

Three first drafts were wrong:

- Listing the dependent group as an ordinary participant. It does not know the other participants, so it would drop the outcome
  while one of them could still ask. Now nobody asks it.
- Taking the coordinator's "prepared" for a commit, as participants do. Another local group may still refuse.
- A dependent round without a limit. Its transaction goes on to wait for locks while readers wait for the round, a cycle that no lock
  graph shows. Now the client has 100 ms to commit; a slower one pays the second round trip.

## Comparison

100,000 products, `--set direct_commit=off` and `on` alternately. Ranges cover three runs and, where there are several, the regions; times in ms.
The shared machine inflates local tails on both sides.

| Run | Figure | Global log | Direct |
| --- | --- | --- | --- |
| `run shop --rate 400 --duration 15s` | Cross-region checkout, median | 387-581 | 120-233 |
| | Product page, worst region's p99 | 7-15 | 64-115 |
| | Product page, p99.9 | 9-21 | 95-241 |
| `run flash-sale --rate 100 --duration 8s --full-checkouts --units 0 --attempt-rate 50` | Buyer's checkout, median | 391-519 | 87-170 |
| | Local page of the five hot rows, median | 0.6-1.6 | 34-37 |
| | The same, p99 | 2-31 | 228-238 |
| The same for 12 s with 100 attempts a second, and us-west cut off for the last 7 | Local page of the hot rows, median | 0.5-0.6 | 109, 547, 1,426 |
| | The same, maximum | 11-22 | Refused after 5 s: 97, 207 and 294 of about 1,800 |
| `scenario isolate-region --rate 800 --duration 16s` | Slowest local operation elsewhere | 93-143 | 254-413, none failed |

The cross-region p99 of a region is its slowest or second slowest checkout at this rate, so it says little: 469 to 1,090 against 179 to 975.

We expected the plain mix to show rows frozen by a cut. It did not: at 400 checkouts a second, about one reservation from the cut-off region
is in doubt at any time, and rarely on a popular row. Both that number and the share of reads that wait grow with the rate. By extrapolation, at
25,000 checkouts a second the best sellers are always in doubt. Escrow writes to a frozen row continue. Its group cannot fold,
so in a long cut it reaches its memory budget and throttles all writes; that follows from the code and was not run.

## Decision

The global log stays the default. It meets the 750 ms objective, and direct commit misses the 5 ms for local reads and promise 5.
Direct commit is within a local commit of the physical limit, and suits rows that few others read, such as a transfer between two accounts.

`TestDirectCommitUnderFaults` passed 120 seeds, and 137 of 138 with `-checkout-rate 20`. In seed 270 a bounded-stale read found no stock row.
In two reproductions such a read ran in the first 80 ms of the mix, before any fault, at a timestamp 0.4 to 0.6 s before the load
had finished, which its bound allows.
