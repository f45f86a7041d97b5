# Node-to-node transport

## Problem

A checkout with its queries makes about 23 calls between nodes and has about 2 ms of CPU in all. gRPC costs 72 µs per
call under heavy batching and 400 µs without, so the transport is a framed, multiplexed TCP connection of our own.
What remains is system calls and goroutine wake-ups.

## Who writes to the socket

| Variant | Description |
| --- | --- |
| Direct (chosen) | The sender writes without blocking, and frames that arrive meanwhile share its next write. System calls bypass the scheduler's accounting. |
| Ordinary system calls | The same, through `syscall.Syscall6`. |
| Writer goroutine | Every write is handed to another goroutine (`maxInlineWrites = 0`). |

In all of them handlers and completions run on the reader, and the replies to one batch of requests share a write.

CPU in µs for a 128-byte echo, both sides in one process with `GOMAXPROCS=2`, three alternating runs on a shared 32-vCPU
EPYC guest (`go test ./internal/transport -run '^$' -bench Call -cpu 2`):

| Variant | 1 caller | 8 callers | 64 callers | 64 callers, TLS |
| --- | --- | --- | --- | --- |
| Direct | 37, 35, 37 | 13.3, 12.5, 12.5 | 6.8, 7.0, 7.3 | 13.0, 14.5, 19.2 |
| Ordinary system calls | 35, 26, 23 | 13.1, 11.6, 12.8 | 6.8, 6.9, 6.6 | 16.5, 8.4, 14.4 |
| Writer goroutine | 52, 32, 34 | 14.5, 7.9, 11.5 | 5.3, 5.0, 6.2 | 6.3, 6.2, 5.3 |

The guess that direct writes would win here was wrong: with many callers the hand-off batches better, most of all under
TLS. This benchmark has no wake-up across processes and no idle runtime, which are the costs that the chosen variant
avoids. So the variants were also run under the shop workload on three nodes of one region. Server CPU in ms per checkout:

| Variant | 300 checkouts/s | 1,200 checkouts/s |
| --- | --- | --- |
| Direct | 4.86, 5.34, 6.06 | 3.09, 7.38, 4.86 |
| Ordinary system calls | 6.02, 5.25, 5.92 | 4.45, 3.32, 5.57 |
| Writer goroutine | 5.89, 6.03, 8.46 | 3.58, 4.51, 2.95 |

The machine was overloaded by other work, so these are noisy. Direct writes beat the writer goroutine in each round at the
low rate. Nothing follows for the high rate, and no gain from the raw system calls is shown.

TLS cannot resume a partial write. What the socket does not accept is therefore kept below the TLS layer, and one write
path serves both modes.

## Failure detection

- Only a reply counts as a sign of life, since it proves both directions. Counting incoming requests would miss a
  one-way partition.
- Timeouts count the monitor's own ticks rather than elapsed time, so a node that was paused or starved does not
  wake up and declare every peer dead.
- A peer in use gets a heartbeat after 100 ms without replies (300 ms in another region). With 300 nodes that would be
  1,400 heartbeats a second per node (computed), so a peer unused for 10 s drops to one every 5 s.
- When the control connection closes it is redialed at once. A refusal then reveals a killed process without a timeout.

## The link shaper

Delay is added in the sender. A proxy process would double the system calls of every message between regions. The
runtime's timer delivered a 40 ms delay after 40.7 ms, which is accurate enough and lets deliveries share wake-ups. A
timerfd is used only for short delays: 250 µs arrived after 350 to 420 µs.
