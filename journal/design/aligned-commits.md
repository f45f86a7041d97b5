# Aligned cross-region commits on hot rows

## Problem

In the mix with all shapes, ordinary local checkouts had a p99 of over 100 ms. We had blamed waits for cross-region exact locks. A temporary build sampled
every waiting hold in `TestMixedCarts`. Those locks explained 12% of the waiting time. Most of the rest was behind a block that had one hot row locked and waited for
another, directly or in a chain: no lock can precede a hold from 10 ms before its commit until E + D after it (S16). With 17 such commits a second, the best seller is in that state most of the time.

## Options

| Option | Verdict |
| --- | --- |
| Follow the hold at once, and wait at the commit | Not built. The block keeps its locks as long, or else all its successors must wait too |
| No wait at one of the hold's rows, and twice as long at the others | Not built. By computation it leaves 60% of the blocked time |
| Fail the block that waits, as release 0.2.0 did | Gave 0.6% then, but fails blocks that PostgreSQL would commit |
| Holds do not bypass a waiter that has a lock | 7.2% over 25 ms instead of 6.1% |
| **Give those commits the same timestamps** | Chosen. The intervals coincide, so a block usually waits only for its first row, without a lock |
| That, and delay a block's first lock during every interval | 1.2% instead of 1.5% with the ranks, but 2.5% with the scheduler: the blocks then start together |

The period, in virtual time for 60 s with seeds 1 and 2, and every commit aligned:

| Period, ms | None | 128 | 160 | 200 |
| --- | --- | --- | --- | --- |
| Ordinary local checkouts over 25 ms | 6.9% | 2.6, 2.8% | 1.7, 2.3% | 1.5, 1.8% |
| Median of cross-region checkouts, ms | 629 | 690, 672 | 695, 695 | 729, 711 |

A leader asks for alignment only for its hot rows, and only for 10 s after a transaction with an exact lock has met a hold. The plain mix never does.

## Real processes

An otherwise idle machine: `fixed-rate.sh BINARY five-regions 1500` with 5% in each shape and 200,000 products, for 36 to 40 s. Ordinary checkouts in the worst region,
in three runs each. The first two rows alternated, and so did the last two, which also sampled their waits. The later rows include the new scheduler.

| Variant | Local p99, ms (25) | Over 25 ms | Cross-region p99, ms (750) | Over 750 ms |
| --- | --- | --- | --- | --- |
| Before | 76, 58, 113 | 1.8, 1.9, 2.9% | 771, 760, 785 | 1.3, 1.2, 2.4% |
| Aligned at any latency | 76, 36, 24 | 1.4, 1.3, 1.0% | 903, 938, 874 | 13, 14, 12% |
| **Aligned only if that ends within 700 ms** | 57, 34, 24 | 4.6, 1.4, 1.0% | 772, 804, 758 | 1.4, 1.6, 1.2% |
| The same with a period of 260 ms | 30, 34, 41 | 1.1, 1.7, 2.2% | 762, 775, 794 | 1.4, 1.9, 2.3% |

We had assumed that cross-region checkouts had 300 ms to spare. Those of the farthest regions have none. The run with 4.6% lost 10 s of CPU time to its host.

**Both objectives are still missed.** Of the local holds that wait over 12 ms, about half are behind a block whose first hot row had no commit in that period, and
a third behind a cross-region exact lock on a row just below the threshold of a hot one.
