# Voters of the global group

## Problem

The global group had one voter in each region. Three dead machines of fifteen stopped all five regions, and no repair could commit.

## Options, for five regions

| Voters | Survives | Outcome |
| --- | --- | --- |
| 2, 2, 1, 1, 1 | 3 machines | The first two regions are a majority, so their loss stops the cluster. |
| **2, 2, 2, 2, 1** | 4 machines, or 2 regions | Chosen. From us-east a quorum is still 90 ms away. |
| 3 in each | 7 machines, or 2 regions | Twelve remote followers instead of seven. Not built. |
| A majority of regional majorities | 5 machines, or 2 regions | The Raft library has no such quorums. Not built. |

The planner adds voters region by region, and keeps the first distribution that tolerates more machines without tolerating fewer
regions. Filling up to seven blindly would give two regions of three nodes 3 and 3, which does not survive the second region.

## Cost

The leader of 50 nodes received 1,046 packets a second with five voters ([global-failover.md](global-failover.md)). With nine it was
saturated at 1,662. Acknowledgements no longer travel on two connections where a region has two voters, which leaves 1,290 to 1,380,
probes and keepalives included (`go test ./test/integration -v -run Starved`).

A dead global leader is now succeeded in its own region, so reads that need the log stall for 0.4 to 0.5 s instead of 0.75 to 0.91 s
(virtual time). A cut of the primary region stalls them for 1.04 s, since its second voter has the first turn to campaign.

The table removes one mechanism at a time. Each row is one 8-core virtual machine with 15 nodes, the driver and the data in memory, and
three alternating runs of `workload run shop --rate 400 --duration 20s` on 20,000 products. Latencies are medians from us-east, in ms.

| Removed | Server CPU per checkout in ms, with / without | Cross-region checkout, with / without | Price change, with / without |
| --- | --- | --- | --- |
| Four of the nine voters | 9.35, 8.70, 11.25 / 9.54, 10.01, 10.89 | 386, 378, 398 / 388, 379, 393 | 530, 530, 534 / 531, 531, 536 |
| Keepalives ([relays.md](relays.md)) | 7.82, 8.14, 6.69 / 7.43, 6.32, 8.67 | 385, 374, 383 / 381, 369, 383 | 529, 530, 529 / 527, 529, 529 |
| Latency probes ([slow-leaders.md](slow-leaders.md)) | 10.60, 10.26, 10.28 / 10.29, 10.16, 10.60 | 393, 381, 398 / 391, 380, 402 | 534, 531, 534 / 532, 531, 536 |
| Frequent clock readings ([clock-bounds.md](clock-bounds.md)) | 10.00, 9.85, 8.39 / 9.43, 9.20, 9.63 | 390, 391, 384 / 390, 382, 391 | 531, 532, 529 / 532, 532, 534 |

No mechanism changes the latency of a global commit. Their CPU cost is below the noise between runs, which is up to 15% either way.
