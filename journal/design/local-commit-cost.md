# What a local commit costs

## Problem

A checkout spans two groups, so it logs two prepares and two outcomes, and each of its three add-to-carts logs one commit. We
guessed that this was a large part of its CPU. It is about 13%, spread thin. Shares of the servers' CPU profile under the mix, one run each:

| Part | One region, 1,500 checkouts/s | Five regions, overloaded |
| --- | --- | --- |
| `Commit` in the gateway, with its socket writes and the leaders on the same node | 7.0% | 2.8% |
| Prepares, on any node | 3.0% | 1.7% |
| Outcome notices, on any node | 1.9% | 1.1% |
| Applying the log | 4.9% | 6.6%, of which decoding 2.0% |

## Counts

`go test ./internal/kv/txn -run '^$' -bench LocalCommit -benchtime 2000x` runs one transaction at a time, with remote leaders and five
replicas. Allocations include the in-memory network's. Before the changes:

| | Calls | Notices | Log entries | Log bytes | Allocations |
| --- | --- | --- | --- | --- | --- |
| Add to cart | 1 lock, 1 prepare | 1 | 1 | 64 | 71 |
| Checkout of three lines, without its read of the cart | 7 for statements, 2 prepares | 2 | 2 | 536 | 415 |

Outcomes already ride on later entries. By reading the code, a call wakes three goroutines (two connection readers and the session),
a notice one, and a prepare also the proposer and the log writers, which it shares with its entry.

## Changes

CPU is per checkout of the mix. Variants ran side by side as one-region clusters on the same 16 cores of a busy machine, with data
in memory-backed files: `workload run shop --rate 1000 --duration 9s`, three runs. Differences below about 1.5% are noise.

| Change | Counts | CPU |
| --- | --- | --- |
| No notice after a one-phase commit, whose leader has released the locks | Add to cart: 5 to 4 messages, 71 to 61 allocations | -1.3, -0.6, -0.7% |
| Followers and read replicas leave a prepare's reads and holds encoded; a one-phase commit logs none | Checkout: 417 to 379 allocations. Add to cart: 64 to 53 log bytes | With the next: -0.4, -1.0, -0.4% |
| Reused buffers for building and decoding entries | Checkout: 379 to 350 allocations | |
| One write per node for the replies of an entry | 5 to 14% fewer writes between nodes in the mix | -0.1, +0.7, +0.6% |
| All four | 6 to 9% fewer writes, 8% fewer allocations | -0.6, +1.7, +1.2% |
| All four, overloaded at `--rate 2000`, six runs | 21 to 31% fewer writes in five runs, 1% more in one | -7.5 to +0.1%, median -1.6% |
| Sending outcome notices lazily (not adopted) | No fewer writes, and readers wait for the notice | -0.5, -0.3, -1.2% |

The counts fell, but the CPU gain is at most 2% and not distinguishable from noise. The second change applies to ten replicas of
stock in five regions instead of two; that was not measured.

Not built, each estimated from the profile at under 1%: one message for two prepares (only if one remote node leads both groups), one wake-up
for two replies, no intents on followers (the first cache miss only moves to the install), a hash table for row locks, and pooled rounds.
