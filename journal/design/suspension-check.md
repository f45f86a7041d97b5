# Confirming the clock of each fresh read

## Problem

A suspension that stops all clocks of a machine gives stale reads until the next heartbeats. [Only a message that starts after the read](clock-error-bound.md#why-the-rest-has-no-fix) can show it.

## Design

A fresh snapshot begins a check. It passes once a node of the same region has answered any call that was sent later, with a timestamp that the clock accepts.
So a read that calls a leader or a follower waits for nothing more. Any other waits before its first output for a probe, which all waiting reads share. A probe that is 3 ms late is repeated to the next neighbour.

- A commit with writes does not wait, since a quorum validates it.
- A clock that is distrusted before its check has passed may since have been corrected. The transaction is then retried.
- A node that loses its last neighbour needs one confirmation from another region, because the suspension may be the cause. It then serves unchecked, so that its reads stay local.
  The first version lacked that confirmation, and still gave the stale read.

Waiting before the snapshot is simpler, but would add a round trip to the reads that already make one. It was not built.

## Cost

```sh
DURATION_SECONDS=12 WARMUP_SECONDS=8 test/benchmark/fixed-rate.sh ./regionsql five-regions-zones 1000,2500,3600
```

The builds had the check on. Each alternated three times with 0b0f4a4d, on 15 server cores of an idle 32-vCPU AMD EPYC virtual machine.
A cell has the p99 of the slower of the product and the category page in its worst region, in ms. The objective is 5.

| Setup, checkouts a second | Without | One probe at a time (kept) | Without | A probe for each read |
| --- | --- | --- | --- | --- |
| Zones 1 ms apart, 1,000 | 2.6, 2.1, 2.2 | 4.4, 4.2, 4.1 | 3.2, 2.2, 2.3 | 4.3, 3.4, 3.4 |
| The same, 2,500 | 3.3, 3.7, 3.4 | **6.5, 6.3, 6.3** | **8.7**, 3.6, 3.8 | **5.4, 5.6, 5.5** |
| The same, 3,600 | **5.2**, 4.2, 3.9 | **7.0, 6.7, 6.9** | **11.6**, 4.2, 4.7 | **12.0, 8.9, 9.3** |
| No delay between zones, 3,000 | 2.7, 2.9, 3.1 | 4.3, 4.1, 4.3 | | |
| The same, 4,400 | 2.9, 3.0, 3.3 | **5.4**, 4.7, 4.5 | | |

The host withheld 26 s of CPU time in the run with 8.7 and 11.6, and at most 1.7 s in the others.
One probe at a time raised the median CPU time of a checkout by 13% at 2,500 with zones, and by 9% at 4,400 without them. The median page with zones rose from 0.6 to 2.5 ms.

## Decision

With zones, which is how users deploy, neither variant met the objective of local reads at 2,500 checkouts a second on 15 cores. That is 40% of the target load for each core.
So the check is off by default, and the stale read remains a known issue. `--detect-suspensions` turns it on, for machines that a hypervisor can pause without a step of their wall clock.

Several integration tests also require that certain reads take no round trip, and failed with the check on. They are unchanged.
