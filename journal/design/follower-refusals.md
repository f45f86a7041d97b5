# Reads that a follower will refuse

## Problem

On nine nodes with zones, a checkout's queries made 5.6 calls to other nodes. A follower refused 0.5 of them, which then went to the leader. Those are the product pages of best sellers,
and their two calls in a row are the tail of an objective of 5 ms. When the host withheld a sixth of the CPU time, late followers lost their leases, and refused 1.8 to 2.1 calls per checkout.

## Design

A gateway counts consecutive refusals by key and by group, in two small tables without locks. After two for a key it asks the leader directly for a second. After four for a group it does so for 50 ms,
so that the follower still gets the reads that make it request a lease. A follower on the gateway's own node is always asked, since its refusal costs no message.

The leader may serve any read, so no safety rule is involved. A wrong guess costs one call across zones. A follower that forwards the read itself was not built: it saves one message of four, and no hop to the leader.

## Results

Three [rotations](tail-latency.md#method) of 25 s on an otherwise idle 32-core machine: `nine-nodes-zones` at 2,100 checkouts a second. Each cell is without and with the change. Latencies are those at the gateway, of all queries.

| The host withheld | Refused calls per checkout | Query p99, ms | Queries over 5 ms | CPU per checkout, ms |
| --- | --- | --- | --- | --- |
| 0.1 s | 0.62, 0.12 | 3.7, 3.3 | 0.3%, 0.2% | 3.43, 3.28 |
| 1.6 s | 0.66, 0.13 | 6.2, 4.3 | 1.6%, 0.6% | 3.40, 3.33 |
| 73 s, which overloaded the cluster | 1.81, 0.63 | Over 170 | 68%, 65% | Not comparable |

The gain in CPU is near the error of the method, about 0.07 ms. Regions of three nodes are unaffected.
