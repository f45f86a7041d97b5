# 50,000 reservations a second on five rows

## Problem

With deep stock, 42,000 of 50,000 single statements a second were confirmed. All are forwarded to one leader, and each takes its group's mutex
for the hold, the prepare and the apply.

## Changes

Both come from profiles of that leader on a busy machine. Neither was timed by itself, and the comparison below includes unrelated changes to
the transport, the log and storage.

| Finding | Change |
| --- | --- |
| Growing each new goroutine's stack took 16% of the CPU, mostly under the mutex | Forwarded statements reuse goroutines |
| Each grant, read and commit visited all prepared writes of its row, so a backlog made itself worse | They are sorted, and only the oldest is examined |

The lock table was not the limit. A grant and a release take 1.2, 1.8 and 2.0 µs with 10, 10,000 and 100,000 holds on the row
(`go test ./internal/kv/lock -bench Escrow`, one run).

## Results

`workload run flash-sale --rate 200 --duration 8s --attempt-rate N`, so 6 s of sale, on 100,000 products and 15 nodes started with
`--packet-loss 0 --processors-per-node 6`. One otherwise idle 32-vCPU machine runs the driver too. Ranges of three runs, with no wrong answer.

| Sale | Confirmed | Attempts, p99 | The rows' product page, p99 (5 ms) | Local checkout, worst p99 (25 ms) |
| --- | --- | --- | --- | --- |
| Before: 50,000, `--units 0` | 43,303 to 44,714/s | Refusals | Refusals | Refusals |
| 50,000, `--units 0` | All: 49,836 to 50,008/s | **Missed**: a round trip + 60 to 322 ms | **Missed**: 213 to 269 ms | **Missed**: 281 to 312 ms |
| 50,000, 200 units | Exactly 200 | Sold out within 166 ms | 3.6 to 4.1 ms | 14 to 16 ms |
| 8,000, `--units 0 --full-checkouts` | All that reached the checkout: 7,570 to 7,630/s | At most 528 ms | **Missed**: 6.6 to 8.4 ms | **Missed**: 37 to 43 ms |

Full checkouts were not run at 50,000 a second, which needs more connections and cores than one machine has. At 4,000 a second on five nodes they sold exactly 200
units, and the rest were sold out within 610 ms (one run, data in memory).

The scenarios `flash-sale-kill` and `flash-sale-isolate` met their objectives at 1,200 attempts a second, and their `-checkouts` variants at 800
(single runs, 8 shared cores, data in memory). A single statement whose reply is lost ends in `40003`, so there the count is exact only with those:
5,938 of 6,000 units were confirmed, with 177 unknown outcomes. Full checkouts confirmed 4,000 of 4,000 through the kill.

## Pacing

The profile of a leader at 86% of two processors is flat: about 70 µs a statement, 15% of it in system calls and 2.5% spinning for the mutex. So we
looked at the scheduler. A connection delivers forwarded statements in bursts, each becomes a runnable goroutine, and the runtime rarely polls sockets while
any is runnable. A product page waits for that queue several times: on arrival, and at each step of the log entry whose prepared write it has met.
Admission control reacts only after 100 ms.

`admission.Pacer` now starts 6 statements per processor and then lets the other ready work run. No other quota was tried.
The command above with `--attempt-rate 25000 --units 0`, 20,000 products and `--processors-per-node 2`, on 16 vCPUs shared with other jobs, data in memory.
Three alternating runs; p99 in ms:

| Version | Confirmed a second | The rows' product page (5) | Local checkout in their region (25) | Attempts from us-west (105) | Driver's start delay |
| --- | --- | --- | --- | --- | --- |
| Before | 23,372, 24,751, 23,227 | 2,689, 224, 325 | 5,464, 333, failures | Failures | 431, 22, 27 |
| Paced | 24,888, 24,830, 24,984 | **93, 37, 153** | **321, 58, 417** | **445, 165, 417** | 32, 10, 33 |

The paced version includes the lock queue changes of [hot-row-locks.md](hot-row-locks.md). A prototype of pacing alone gave product pages of 55, 50 and 47 ms against 153, 2,441
and 107. Every objective is still missed, and the driver's start delay alone exceeds 5 ms. The attempts queue instead of being refused: their median was 97 to 270 ms,
against 101 and 137 in the two old runs that had enough CPU. 50,000 a second was not measured again.

## Why product pages took a second

Past the leader's capacity nothing bounded the running statements. A goroutine dump at 42,000 attempts a second showed 1,375 waiting for their log
entries and 105 for the group's mutex, and a product page waited for the oldest prepare of its row. A limit of 24 to 96 running statements per processor
kept 50,000 confirmed a second; its latencies were not recorded, and it was dropped with the pacer, which event loops replaced. Queries now also skip
unapplied prepares (S18). The command above at 50,000 a second, three alternating runs on an otherwise idle 32-core machine:

| Version | Confirmed a second | The rows' product page, p99 (5 ms) | Local checkouts in their region |
| --- | --- | --- | --- |
| Before both | 44,910, 49,984, 49,910 | Failures, 406, 324 | Failures; p99 648 and 296 ms |
| After both, and unrelated changes | **28,282, 26,247, 27,253**; the rest got `53000` | **19, 21, 21** | 8% failed |

Both goals are missed, and the rate is a regression whose cause was not isolated.

## Combining equal updates

The home parsed nothing, but it still ran every statement as a transaction: a hold, a prepare, a log command and a version, about 70 µs in all.

- **Combine at the gateway.** It saves messages too, but 12 gateways and 5 rows leave 830 attempts a second for each pair, or 4 in 5 ms. Not built.
- **Combine statements with equal text and parameters at the home.** That needs a proof that the statement gives the same update each time. Not built.
- **Send the update that the gateway has already evaluated, and combine equal ones at the home.** Chosen. A row has 10,000 a second there, or 20 in 2 ms.
  Conditions are linear, so those of the first and the last update imply the others. Any batch without one answer for all falls back to the statements.

On a busy machine, a home node that confirmed 49,979 a second used 1.2 cores, 9 µs for each attempt in the handler and 3 µs of that in transactions (one profile).
On an otherwise idle one, three runs of 12 s beside 1,000 checkouts a second confirmed every attempt, and the rows' product pages had a p99 of 4.7, 5.7 and 5.9 ms,
0.5 ms above other product pages. That build also has unrelated changes to the event loop, and no run isolates either.

With the leader killed, 9,100 to 9,900 attempts ended in `40003`, of which about 2,800 had committed. Not tried: an identifier with which the gateway could ask the successor.

## What is left

- A full checkout is a global transaction, and is not combined. At 12,000 a second its home leader used 0.95 cores, about a third of one under the
  group's mutex. By extrapolation one group serves 30,000 a second, so 50,000 needs the rows in two groups, and over 100 cores in the buying regions.
- Updates that assign a column, or return a value, are not combined.
- Each release retries all requests that wait for the last units of its row, and recovery and watermarks visit every pending round a few times a second.
