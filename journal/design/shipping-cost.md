# Messages and syncs between regions

## Problem

Fifteen nodes wrote to other regions more often than to their own, and 300 nodes made 186,000 such writes a second for 1,000 checkouts.

## Method

A temporary patch counted frames, envelopes and syncs by kind. The shop ran on the in-process cluster in virtual time, with the default round trips, 0.1% loss, clocks skewed by up to
20 ms and `export = all`. So the latencies contain no queueing for processors, and no leader is busy. Each figure is one run, and counts are per second for the whole cluster.

| At 500 checkouts a second | 15 nodes | 60 nodes |
| --- | --- | --- |
| Writes between regions | 15,377 | 34,229 |
| of which shipments of regional groups | 8,324 | 18,086 |
| reports and acknowledgements to the global leader | 2,332 | 1,377 |
| the global log | 1,956 | 2,020 |
| the transport's heartbeats | 1,754 | 11,126 |
| progress for observers | 365 | 828 |
| requests of transactions | 339 | 286 |
| Reports and acknowledgements inside regions | 919 | 7,690 |
| Global log inside regions | 830 | 6,281 |
| Syncs of witnessed logs, of which about 58 per node are for the global log | 2,354 | 6,265 |

Groups of one leader already shared one envelope per peer and tick. So the messages are the pairs of a leader's node and a receiving node, times a rate.

## Changes

| Change | Gain by itself | Cost |
| --- | --- | --- |
| Only primary witnesses get entries every 20 ms. A node's syncs for witnesses are 10 ms apart, and those for backup witnesses share the global log's. A direct report takes one connection, since a second witness is its second path | 15 nodes: syncs 2,354 to 1,100; reports 3,251 to 821; writes between regions 15,377 to 13,485 | Region-durable checkouts: medians +1 to +3 ms, p99 +3 to +9 ms (111 to 151, against objectives of 130 to 170). Cross-region checkouts and price changes: within 5 ms |
| A witness sends its reports to the two collectors in turn, each with the previous one. A collector's timer is the event loop's | 30 nodes at 200 checkouts a second: messages to collectors 2,286 to 1,580, and 810 to 531 when idle | Region-durable checkouts: p99 within 2 ms. While a failed collector that is also a primary witness still counts as reachable, they take up to 20 ms longer |
| A leader that feeds more than two replicas with readers ships every 10 ms, as a busy one did | Shipments 8,209 to about 4,100 on 15 nodes. With the first change, 18,086 to 10,676 on 60 | Fresh remote reads take 3 ms longer, as they already did under load |
| Unchanged disk progress is repeated every second; a witness without entries does not ask for checkpoints | 60 idle nodes: envelopes with progress only 2,221 to 894. The requests also kept heartbeats going between witnesses and standbys | A lost report of an idle node is repeated after 1 s instead of 0.2 |

The leader marks the shipments that need no sync, because only it knows the round trips to all witnesses. The order of the witnesses in the topology would need no
new message, but it follows neither failures nor the global leader.

The median of a fresh remote read depends on the clocks' skew. In six seeds the worst pair of regions had 18, 14, 10, 9, 6 and -10 ms to spare. The miss exceeds the 3 ms of this change.

## Result

`test/benchmark/fixed-rate.sh five-regions 3000,500` with `export = all`, on 15 cores of a quiet 32-core machine, in three alternating runs of 10 s. The change for collectors has no effect on 15 nodes.

| CPU time per checkout, ms | Before | After |
| --- | --- | --- |
| 500 a second | 9.75, 7.98, 8.61 | 6.98, 8.09, 7.50 |
| 3,000 a second | 3.88, 3.26, 3.54 | 3.19, 3.67, 3.29 |

The medians fell by 13 and 7%, or 0.55 and 0.75 cores, but **the ranges overlap**. The host withheld 17 s of CPU time in the second run after the change, and under 1.4 s in the others. The last run at 500 missed the objective: one
cross-region checkout of a region took 791 ms, in a run with one retry. On a loaded machine, at 1,500 a second, no gain showed: 4.80, 4.91 and 4.53 ms before, and 4.83, 4.80 and 4.86 after.

In virtual time, 300 nodes at 1,000 checkouts a second. They had only a small catalog, and so far fewer groups than the cluster that made 186,000 writes.

| Per second | Before | After |
| --- | --- | --- |
| Shipments of regional groups | 24,446 | 12,338 |
| Envelopes with progress only | 9,470 | 3,571 |
| Messages to collectors | 17,749 | 12,237 |
| Syncs of witnessed logs, of which about 18,000 are for the global log | 21,839 | 19,806 |
| Global log inside regions | 35,554 | 35,548 |

**The cost still grows with the leaders, the replicas and the nodes, not with the work.** A group with eight read replicas sends 400 to 800 messages a second after any write. Each global entry costs every node two messages and a sync.

## Not built

These were argued from the counts.

| Option | Why not |
| --- | --- |
| Closing when a read asks; quiescent groups | The request takes longer than E to reach most leaders, so the first read would miss the median objective. Every group of a region, idle or not, limits its frontier |
| One relay per region for all groups | With 10 leaders it adds messages. With hundreds it would replace about 8 per leader and tick by 2, but put a region's whole log, and every remote read, behind two nodes. Fewer leading nodes have the same effect |
| All fresh reads of a group from one replica per region | The other must stay within 20 ms as a hedge, so at most a quarter of the shipments is saved, and `read_replicas` would no longer add capacity |
| The two primary witnesses in turn, each every 40 ms | Saves 50 of 120 messages a second for a group without read replicas. With many groups one connection nearly always waits for a retransmission, so the p99 of region-durable commits would reach its objective |
| No sync for a global entry without commands | From about 500 checkouts a second most entries have a commit record |
| A slower second path for the global log inside a region | Saves one of two messages per node and entry, but every pause of a relay would then delay its whole subtree. If the two relays took turns, as the collectors do, the delay would be 20 ms. That is the largest gain left at 300 nodes, 17,000 messages a second, and needs a new kind of subscription |
