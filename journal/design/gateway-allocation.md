# Taking statements off the collected heap

## Problem

Collection causes most slow reads of a long run, and the gateway allocated about half of a checkout's 84 KB. We expected SQL execution
to be responsible. It already pooled its state, and allocated under 1 KB. The rest was in the transaction layer.

## Changes

KB per checkout of the `warehouse` shop and its queries, from one sampled heap profile of three nodes before the changes:

| Source | KB | Now |
| --- | --- | --- |
| Rows and keys that a local replica returns | 7 | A query reads them into a pooled arena, unless a portal, a setting or an error could keep a value |
| Responses, pages and row lists of local reads | 6 | Arenas of the pooled call |
| Commit plan and its calls | 7 | Arenas of the commit. The leader copies the lists that it keeps |
| Decoded responses | 2 | Decoded into the call's buffer |
| Copies of keys and values | 2.7 | A lone query's keys are in a session arena. Replicas keep the others |
| Scratch lists of `Get` and `Scan`; the write buffer's tree | 5 | Kept by the session or the call |
| Escrow calls | 1.5 | Pooled |

One rule makes this safe: a request's memory is reused only if its first attempt was answered. After a timeout, hedge or retry, a replica on
the same node may still hold it, so it is left to the collector. Builds with the race detector overwrite recycled bytes.

`TestGatewayAllocatesLittlePerCheckout` now counts 3.3 KB for `standard` and 6.2 KB for `warehouse` in pgwire, sql, txn and router.
What remains is mostly written keys and rows, text parameters and holds.

## What failed

- The test first reported 17.6 KB: at its low rate, each of 32 processors was still filling its own pools. It now runs on one.
- Running a correlated subquery without a coroutine if its batch has one row changed no allocation count in the benchmark, and was removed.

## What is left of the gateway's CPU time

At 1,000 checkouts a second on a loaded machine, those four packages take about 690 µs of 2,370 per checkout, in one profile. The estimate of
365 µs was not reached. No function has over 22 µs, and the largest are the first touches of a connection's state, which has left the
processor's cache since its previous statement.

## Throughput

Three alternating 10 s saturation runs of the `standard` shop, on 4 cores of a machine with a load average near 100
(`workload run shop --rate 8000 --connections 96 --pool-timeout 50ms`). They resolve only the last row.
The gain of each change in the rate at the latency objective has not been measured.

| Build | Checkouts/s | Server CPU, ms per checkout |
| --- | --- | --- |
| Before | 215, 481, 456 | 8.25, 4.65, 5.13 |
| With [assumed absence](assumed-absence.md) | 466, 529, 432 | 4.72, 4.38, 4.99 |
| Also with recycling | 436, 449, 517 | 4.78, 4.86, 4.53 |
| Also [leader-routed](leader-routing.md) | 462, 587, 550 | 4.06, 3.50, 4.04 |
