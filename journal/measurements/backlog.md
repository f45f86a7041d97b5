# CPU per operation at 1, 10 and 100 times the concurrency

Each cell is one run of 5 s on a shared machine, and has the CPU time of all three nodes per operation, and the operations a second. Repeated runs differed by up to 20%.
`pgbench` ran the first table in a closed loop against nodes that shared two cores. All runs followed the fixes of [pins](../bugs/pins-multiply-flush-cost.md) and of [`SKIP LOCKED`](../bugs/queue-collapses-after-burst.md), and preceded any change of admission.
An asterisk marks a run in which `53000` ended most clients, so its concurrency was lower than stated.

| Workload | Clients at 1 time | 1 time | 10 times | 100 times |
| --- | --- | --- | --- | --- |
| `SKIP LOCKED` by primary key | 16 | 211 µs, 5,490 | 203 µs, 9,270 | 246 µs, 7,791* |
| The same in descending order | 16 | 146 µs, 7,809 | 181 µs, 10,335 | 232 µs, 8,114* |
| `SKIP LOCKED` through a partial index | 16 | 438 µs, 2,787 | 724 µs, 2,550 | **4,398 µs, 429** |
| A queue with plain `FOR UPDATE`, before its fix | 16 | 5,683 µs, 266 | 15,490 µs, 108 | 29,900 µs, 42 |
| The same after it | 16 | 624 µs, 1,518 | **2,320 µs, 428** | **18,740 µs, 60** |
| Blocks that lock one row | 16 | 948 µs, 891 | 981 µs, 856 | **3,062 µs, 297** |
| Blocks that reserve one row | 16 | 255 µs, 4,639 | 163 µs, 10,744 | 249 µs, 7,354* |
| The same from another region | 50 | 2,543 µs, 104 | 515 µs, 924 | 440 µs, 3,837* |
| Blocks that keep a lock and a hold for 50 ms to 5 s | 50 | 458 µs, 821 | 461 µs, 998 | 413 µs, 974 |
| Blocks that idle that long after a read | 50 | 478 µs, 794 | 310 µs, 1,001 | 370 µs, 902 |

`regionsql workload` ran against three regions on six cores, and every query counts as an operation:

| Workload | Level | Results |
| --- | --- | --- |
| The shop, saturating its pools | 30, 300 and 3,000 connections in each region | 102, 141 and 153 µs. No function of the project explains more than 3% of the difference |
| The sale by full checkouts | 1,500 and 15,000 attempts a second | 422 and 274 µs, with 1,470 and 3,429 confirmed. The driver refuses 50,000 on one machine |

## What still grows

- **A filtered `SKIP LOCKED` query** reads and sends each candidate that a running dequeue has taken. Its requests are logarithmic in their number, but its work is linear. With 1,600 workers one got `58R01`.
  Locking within the index scan would avoid the transfers, but needs the index entry and its row in one group.
- **A queue without `SKIP LOCKED`** tries every waiter again at each dequeue, under the group's mutex: 87% of the leader's CPU time with 1,600 workers. They [now share one scan](../bugs/queue-collapses-after-burst.md), but the work is still linear.
- **A release of a row** reviews all its waiters: 37% of the leader's CPU time with 1,600. That run preceded [the refusals of long lock queues](../bugs/lock-queue-grew-without-limit.md).

## Examined and not fixed

**The retention `DELETE`.** With one node in each of three regions and 100 checkouts a second, 10,957 orders and 33,023 lines took 17 s and 123 sequential cross-region round trips. A quarter of the rows took 32.
From reading, about a third are lock requests of 1,024 rows, and the rest are pages of the two full scans and the child checks. The time is linear, and only larger or overlapping requests would shorten it.

**Many bulk transactions.** `bulk-transactions-stall.py` still fails: its slowest transaction took 33 s, against 9.4 s for all in sequence. [Its deadlocks are real](../bugs/slow-lock-queues.md), and their victims repeat their work.

**An undecided local prepare stops its group's flush.** From reading, it stays undecided for as long as another participant has no quorum, and the group then throttles all writes once its versions reach their limit.
A flush cannot simply pass it. A replay ignores every write at or below the stored flush timestamp, so the late commit would be lost, and a pin above the prepare would lack it.
Storing the other rows without raising that timestamp fails too: a replay would add their deltas twice. A fix needs a stored list of the prepares that a flush has passed. It was not built, and the stall was not reproduced.
