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
(`go test ./internal/replica/lock -bench Escrow`, one run).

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

## What is left

- Before the second change, an overloaded leader with 8 processors spent about 40% of its CPU spinning for the mutex. Untried: one goroutine that runs
  the queued requests, and one request for the hold and the prepare of a single statement.
- Each release retries all requests that wait for the last units of its row, and recovery and watermarks visit every pending round a few times a second.
