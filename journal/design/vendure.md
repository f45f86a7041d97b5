# Checkouts of an unmodified Vendure

## Problem

Vendure is written for READ COMMITTED, and does not retry `40001`. On 0.2.0 most of its concurrent checkouts failed.
[Learned locks](../../docs/contention.md#learned-locks) were meant to leave no failure after a warm-up.

## Method

`test/vendure/checkouts.js` starts Vendure 3.9.1 on Node.js 22, against a new `regionsql start --single-node`. Eight shoppers each check out six
times through the shop API, as new guests, in each of three consecutive phases. They buy eight different products, or all the same one.
At the end the settled orders and the allocated stock must equal the confirmed checkouts, which they did in every run that finished.

The 32-core machine had a load average of 12 to over 100, and a phase took 11 to 205 s. So these runs say nothing about speed.

## Results

Failed checkouts of 48 in the cold, warm-up and warm phases, with runs separated by semicolons:

| Version | Different products | The same product |
| --- | --- | --- |
| 0.2.0 | 28, 27, 36 | 38, 39, 40 |
| Learned locks that expire after 30 s | 7, 0, 0; 7, 0, 0; 7, **2**, unfinished | 10, 0, 0; 10, 0, unfinished; 10, **7**, **10** |
| That expire after 10 minutes | 7, 0, 0 in all three | 10, 0, 0 in all three |
| Also [judged by column](../measurements/separate-machines.md) | 7, 0, 0 in all three | 10, 0, 0; 11, 0, 0; 10, 0, 0 |
| [A score for each kind of lock](optional-locks.md) | 7, 0, 0 in all three | 10, 0, 0 in all three |

The unfinished runs reached our limit of 240 s. Every remaining failure is a `40001`, or rarely a `40P01`, at `COMMIT`:

| Failures | Operation | Cause | Learned lock |
| --- | --- | --- | --- |
| 7 | `setCustomerForOrder` | It scans `customer`, which has no index on the email address, and then inserts there. Of the first eight, one commits | Exclusive, on the span |
| 3 or 4, on the same product only | `transitionOrderToState` | It reads the product's `stock_level`, which another checkout then changes | Shared |

## The wrong guess

We expected 30 s without a lock wait to mean that the contention was over. On a slow machine the shoppers drifted apart for longer than that, and
the cold failures came back. With one checkout per shopper and 35 s of idleness before the last phase, 6 of its 8 checkouts failed with
the old lifetime and none with the new (one run each).

| Option | Verdict |
| --- | --- |
| Renew a lock whenever its transaction needed it, even without a wait | Two conflicts would make a frequent statement lock forever, and an idle application would still lose its locks. Not built |
| Keep every score for 10 minutes | Two conflicts that far apart would start the locking. Not built |
| **Keep only the score of a statement that locks for 10 minutes** | Chosen. Unneeded locks that cause waits still lower it |

The cost is that a statement locks for 10 minutes after a burst of conflicts. That was not measured.

## Not solved

Each gateway learns by itself, and forgets at a restart. The first conflicts cannot be retried by the server, since the client has seen their reads.
