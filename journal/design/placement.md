# Topology, ranges and balancing

## The topology is versioned records

A node needs the topology before it can read the log that holds it, and gets it from three sources: its disk, a peer and
that log, which replays old states after a restart. Each node, group and partition is one record with a version, and views
combine by keeping the higher one. A change is a compare-and-swap on the records that it touches. Regions thus do not
conflict, and the coordinator needs no lease. One version for the whole topology would have put all regions in one queue of
global commits.

## A range boundary is a row

Two million ranges cannot be in the global group, which every node replicates. In a group's checkpoint they would be
rewritten every few seconds. As rows in a reserved index they need no command, no memory and no handling in a move.

`regionsql sim start` with 100,000 products, on 8 cores of a machine with a load average near 60 and with data in memory. Each region's stock was split
with `split_range`, so a node held that many ranges or five times as many. Three runs each, at 479e47c:

| | 200 ranges | 20,000 ranges | Goal |
| --- | --- | --- | --- |
| Idle CPU, mean node, % of a core | 4.1, 4.2, 6.2 | 3.5, 3.9, 5.7 | Under 5 |
| Idle CPU, busiest node | 7.1, 6.4, 9.2 | 5.3, 5.8, 8.4 | Under 5: **missed** at both counts |
| Idle KB/s to other regions, mean / busiest node | 6.5 / 25.1 to 25.3 | 6.5 to 6.6 / 25.3 to 25.5 | Under 100 |
| Resident MiB, mean node | 292, 295, 305 | 312, 310, 315 | |
| SIGKILL of a leader to the next write, ms | 582, 552, 538 | 682, 573, 575 | Under 1,000 |
| Restart to the first read, ms | 371, 354, 365 | 370, 344, 416 | |
| CPU per checkout at 1,000 a second, ms | 5.2, 6.0, 5.4 | 5.7, 5.9, 5.9 | |
| Checkouts a second at saturation (a) | 8,922, 9,218, 9,563 | 10,591, 8,551, 9,453 | Within 10% |

(a) Alternating runs of 20 s on 15 [separate machines](../measurements/separate-machines.md) with 400,000 products and 12,000 offered, at 6e9cb40. On the shared machine this
figure varied twofold at either count.

## Spreading costs CPU

One region of six processes with `--processors-per-node 1` (not pinned), uniform shop at 600 checkouts a second, same
machine, one run. Percent of a core per node:

| Regional groups | Nodes | Sum |
| --- | --- | --- |
| 2, with one leader | 46 45 53 **117** 71 73 | 405 |
| 5, after a leader move and three divisions within 31 s | 85 91 73 93 **94** 86 | 522 |

The busiest node lost a fifth of its load, and the region paid 29% more CPU. The likely cause is that each log batches less
and more transactions span two leaders. So the first design spread nothing until a node was above 65%, and then halved that node's load.

That failed at scale. Rows were copied only from saturated leaders, at as little as 14,000 a second, and each round needed a new measurement.
Near saturation, noise and shifting best sellers kept some pair of nodes uneven: one run on 300 nodes logged 525 changes.

## Rows spread early, leaderships late

- A **voter set** is three nodes in different zones. Once a bulk load has ended or nodes have joined, every free set gets one group of each
  partition, and the groups of a set share a leader. A region of 60 nodes is then 20 copies of a region of three, with the same logs and replication peers per node.
- The cuts are planned once, from Pebble's size estimates, and reached by halving. Twenty sets take five rounds.
- Under load, a follower of the same set takes over a leadership, which copies nothing.
- A step needs a node that leads under half of the mean, or else a minute of overload. A hot key makes one node busy but no other underused, so the region settles.

| Cluster | Spread after the load | Later changes |
| --- | --- | --- |
| 3 to 6 nodes, 400,000 products, under load | 200,000 rows in 4 s, about 20 s after the nodes started | 3 divisions within a minute, then none in 2 minutes of overload |
| 45 nodes, 4 million products | About 70 s; one move copies 60,000 to 80,000 rows a second | 14 in the first minute of the peak, 10 in the next 10 minutes. Nodes used 1.8 to 3.0 cores |
| 300 nodes, 400,000 products | 190 moves in about 65 s | 84 in 210 s of the peak with faults, 21 of them divisions |

So 300 nodes had not settled when that run ended. Under such load a hand-over still refuses writes to its span for 75 to 240 ms, and an idle one for 10 to 25 ms.

Not built: dividing a partition ahead of time on one leader, which costs prepares in several groups at every rate; and evening out sizes
continuously, which would undo divisions by load.

## What went wrong

- Sizes of halves were first scaled by their ratio at each level. Pebble counts a whole file's filter only when a span covers the file, so thirds
  came out as 44, 40 and 16%. With each part's own estimate they are within 2 points.
- A survey that ran before a bulk load's rows were rewritten found no keys and was never repeated. The rewrite now counts as part of the load.
- We guessed that leading is 35% of a region's work; the table above suggests under a quarter. Transfers then looked too large, and three nodes ended with
  four groups where one transfer does. Six ended with nine.
- A table scan of a few seconds divided a group, and the first seconds of the peak moved three groups out of their voter sets. A step that copies now needs 10 s of overload.
- An even load was not enough for growth: six nodes gave 1.35 times the rate of three until [writes were paced](write-pacing.md).
- With `GOMAXPROCS=1` a leader was saturated at about half a core of CPU time and shed nothing, apparently because each log sync held the only
  scheduler. A node now runs a scheduler more.

## Capacity instead of utilization

A node counted as busy once its machine had little idle time, whoever used it. On 45 machines with six or seven nodes each, nodes that used 0.17 cores were therefore busy,
and balancing took 167 groups to 463. A leader that lost half of its CPU time had its groups divided, which cost it more.

A node now also reports the time that others took. Its **capacity** is what it uses plus what is idle, and it is busy from 65% of that. Differences of spare time still choose
the receiver, so nodes that share processors exchange nothing. A busy node with under three quarters of a follower's capacity is **starved**. The coordinator checks that every second,
transfers all of its leaderships to one follower, and copies no rows for it. It gets load back only once it has the capacity again, which needs no timer.

A node could instead have declared itself degraded, as [for a slow network](slow-leaders.md). It cannot tell whether its followers are as starved, and on shared processors all are.

## Few leaders

The messages between regions follow the pairs of a leader and a receiving node, and a gateway's batches shrink with the number of leaders that it calls. Three rules raised that number without need.

| Was | Is |
| --- | --- |
| Every voter set got a group from 128 KiB, so 400,000 products made 200 groups on 300 nodes | Beyond three sets the least size of a group grows with the square of their number |
| Half of a large group went to a new group that the emptiest node led, usually a follower | The leader of that node's set leads it, with the same followers, read replicas and witnesses |
| Leaders that had moved within a set stayed apart | An idle region gathers them before it combines groups |

Five regions of 36 nodes in virtual time, with one table of 8,000 rows per region, two read replicas, and the threshold scaled to 4 KiB. The load is that of `TestManyNodes`, 625 commits a second. One run each.

| | Regional groups | Socket writes a second, idle | Under load |
| --- | --- | --- | --- |
| Every set | 60 | 73,500 | 163,900 |
| By size | 25 | 53,700 | 115,500 |

In the planner's test, 60 groups of a region of 12 nodes have 4 leaders and 40 streams instead of 8 and 80. The cost is that a small table in a large region needs divisions by load
before it can use every set, about 15 s for each doubling. That was not measured again. A table of 4 million stock rows should still use at least the six sets that the peak needs.

Not built: fewer sets at the peak, where nodes already used 2.2 of their 5 processors and a leader with twice the requests would leave no margin for stolen time; and giving
each partition its own sets, which halves the groups but assumes that the partitions have equal loads.
