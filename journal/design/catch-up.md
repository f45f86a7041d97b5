# Catch-up after a partition

## Problem

On 300 nodes, healing a cut of 20 s caused about 100 elections in the other regions, and stopped one for 6.9 s
([separate-machines.md](../measurements/separate-machines.md)). The same cut on 15 nodes had shown nothing.

## Reproduction

Separate machines of 2 cores, with the default topology's delays and the shop on 20,000 products. A probe inserted one local and one global row
every 50 ms in each region. Single runs.

| Cluster | At the heal |
| --- | --- |
| 60 nodes on 15 nearly saturated machines, 800 checkouts a second, a cut of 20 s | For a second a machine sent up to 6 times its usual bytes and opened 190 to 630 connections. Local inserts took up to 1.3 s |
| 15 nodes, each limited to one core and 50 Mbit/s, 1,500 a second, a cut of 40 s | The global leader's link was full for 11 s. About 70 connections timed out, and each lost shipment was sent again |

Each replica of the returning region was sent up to 8 MiB at once, and each Raft follower up to 16 MiB. A source whose data is still in a queue
looks stalled, so the replica then asked two or three more.

`go test ./test/integration -v -run CatchUpAfterACut` shows this in virtual time, with 10 Mbit/s for each node and a cut of a minute.

## Options

| Option | Outcome |
| --- | --- |
| A fixed rate | Too high for a small link, or minutes of catch-up on a large one. Not built. |
| Pace all bulk connections in the transport | The log stream waits for sideloaded pieces, so that would delay closed timestamps during a repricing. Not built. |
| A window on the subscriber's acknowledgements | Their delay includes handshakes and TCP's own pacing, which harm no other traffic. Not built. |
| **A rate that rises until a probe on the control connection is delayed** | Chosen. The probe meets the queues that heartbeats meet, at either end and between. |

The slowest local reservation in the other regions, in that test:

| Version | Regional log | Global log |
| --- | --- | --- |
| Unpaced | `58R01` after 5 s | `58R01` after 5 s |
| Paced; Raft appends without credit are dropped | 0.8 s | 5.2 s: one append of 1 MiB to each of two voters fills the link |
| Appends are withheld and split instead | 0.4 to 0.8 s | 0.6 to 2.3 s, and global writes up to 5.7 s |
| An overdue probe suspends the surplus, which rises by 6% a tick instead of 10% (six runs) | 0.3 to 0.5 s | 0.5 to 0.6 s, and global writes 1.1 s |

Two more things were needed. A node that filled its own link found its network slow and handed its leaderships over, so its latency does not
count while it sends a backlog. And on a path that is always congested the surplus is nearly zero, so the log always flows at twice its growth.

## Result

The run of 15 limited nodes, once before and once after:

| After the heal | Before | After |
| --- | --- | --- |
| Slowest local insert in another region | 1.2 s | Under 0.5 s |
| Slowest global insert | 2.9 s | Under 1.8 s |
| Connections that timed out | About 70 | 0 |
| The returning region's nodes commit again after | 2.3 to 12 s | 4.2 to 6.5 s |

The price is the ramp: a backlog of a few megabytes takes about 3 s, however fast the link is. Catch-up inside a region is not paced.
That this burst caused the stall on 300 nodes is an inference from these smaller runs.

## Voters were the slowest

The test of the global log failed in 1 of 36 runs: a voter had not caught up 25 s after the heal. A trace showed that it had been passing by luck. A read replica subscribes to two sources,
and was usually current within 9 s. A voter dropped its subscriptions as soon as the leader reached it. It then had only the leader's appends, which are sent twice on the cluster's
busiest link, so the surplus stayed small. After 19 s a voter still lagged by 19 to 37 s in each of 33 inspected runs.

Now a voter that is over 150 entries behind a leader in another region also subscribes to one other replica, until the appends have caught up. Its state is then current early.
All of 60 runs then passed, and in none did a node lag by 5 s after 19 s.
The voter counts towards quorums no sooner than before. Our first attempt compared the closed timestamps in heartbeats and changed nothing, because the global group has those only in its entries.

## A restart that needed a snapshot

Five regions of one node, with 4 million products, twice did not restart within 40 s after the global leader had been killed during repricings.
We suspected that `pebble.Open` kept retrying its cancelled compactions, but it disables them while it waits. Three kills, each followed by a prompt restart,
took 5 to 7 s. The failure needs the others to have flushed the entries that the killed node lacks. That node then fetched a snapshot of the global group,
and answered `58R01` meanwhile. A second start began the snapshot anew. There were two causes:

- Only the leader kept entries for an absent voter, and for one minute. After a start every voter is a follower, so all dropped them.
  Now a global follower keeps them too while it knows no leader or cannot reach a voter, and the limit is 10 minutes. The limit of 128 MiB stays.
- A snapshot had 2 MiB in flight, and nearly every such window waited for a lost packet. It now has 16 MiB. The pacing above still sets the rate.

`regionsql sim start` after `sim stop`, with the default packet loss, on 16 shared cores; single runs:

| Repricings of 2 million rows that node 1 missed | Before | After | Change that acts |
| --- | --- | --- | --- |
| Two, and 45 s more | Stopped after 40 s, with 120 MiB of the snapshot stored | 7 s, without a snapshot | Retention |
| Five | Stopped after 101 s, with 337 MiB stored | 27 s | Window |

Always keeping 128 MiB would cost each voter that memory and lengthen every replay; not built. A longer absence still costs time in proportion to the
global tables. Removing that needs a node that serves while its global replica is incomplete. Replicas that do not vote get no longer retention either.
With pacing, [the same cut on 300 nodes](../measurements/separate-machines.md#300-nodes-with-paced-catch-up) stalled another region for 1.3 s.
