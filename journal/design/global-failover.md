# Failover of the global leader, and its load

## Problem

After the global leader failed, operations took up to 5 s against a goal of 3 s, and reads of a row with a pending cross-region
reservation stalled for 2 s. At 300 nodes the group was once unstable for 3 minutes ([separate-machines.md](../measurements/separate-machines.md)).

## Where the time goes

us-west takes over, and needs 140 ms to reach a quorum. The steps are derived from the constants, not timed one by one.

| Step | Before | Now |
| --- | --- | --- |
| The last message arrives | 40 ms | The same |
| Silence before a campaign | 1,200 ms | 300 ms. Appends count as contact, so a lost packet is no silence, and the pre-vote confirms it with a quorum. |
| Pre-vote, vote, empty entry, first closing entry | 4 x 140 ms, plus handshakes between voters without a log connection | 4 x 140 ms; voters keep that connection open |
| The entry reaches the farthest region | 90 ms, less about 170 ms that were closed ahead | The same |
| A commit in flight to a silent leader | Waited for the transport's timeout, then asked voters at random | Is fenced as soon as the log names a successor |
| A price change | Waited out the dead node's 3 s lease | 2.4 s lease |

A short timeout is dangerous when all voters are starved, so each leader lost in the last 20 s adds another 300 ms. Voters can then
differ in their timeouts, so a pre-vote that arrives early is answered later instead of being dropped.

`workload scenario NAME --rate 600 --duration 12s --products 20000` with the default pools; 15 nodes and the driver on 8 cores, data in
memory. The slowest operation in ms, in three alternating runs. The later binary also has unrelated changes to the server and the driver.

| | Killed, before | Killed, now | Paused, before | Paused, now |
| --- | --- | --- | --- | --- |
| Any operation (goal 3,000) | 5,134, 3,648, 3,256 | 2,456, 2,750, 2,576 | 3,517, 3,353, 3,597 | 2,644, 2,429, 2,723 |
| Local checkout elsewhere (100) | 64, 224, 69 | 79, 40, 46 | 53, 49, 73 | 55, 65, 61 |
| Product page elsewhere (100) | 1,959, 1,883, 1,803 | 879, 837, 877 | 1,966, 1,890, 1,928 | 871, 849, 899 |
| Category page elsewhere (100) | 1,358, 347, 1,332 | 813, 76, 48 | 78, 139, 112 | 88, 40, 131 |

**Product pages still miss.** A leased read does not wait in the server (0 ms in virtual time), so we attribute the slow category pages
to the pool, whose connections the product pages hold.

Not built, since neither reaches 100 ms: closing a timestamp in the term's first entry (140 ms), and campaigning on a refused connection
(under 200 ms, after a kill only).

## Can a reader skip a pending global write?

- **A lease on commit records** needs an announcement, a further round trip for every cross-region checkout. The checkouts that are announced
  when the leader fails stay in doubt, and a hot row always has some.
- **Ignoring the pending write** is fresh only if the client is acknowledged after every participant has logged the outcome. For reads not to go
  back in time, read replicas must hide the commit until then. For snapshots to stay serializable, no participant may release its locks until
  then. That adds a phase and at least two WAN messages to every cross-region commit, to remove a 0.9 s stall on a few rows. Rejected without building it.

## Planned restarts

In virtual time, for a drain and restart. The last entry before a transfer has four more round trips of lead, during which nothing
could commit anyway. A draining node releases its lease to all voters, since the leader may change next.

| Slowest statement | Before | Without the release | Now |
| --- | --- | --- | --- |
| Price change, any node restarts | 2,927 ms | 2,359 | 528 |
| Price change, the global leader restarts | 2,740 | 2,199 | 1,429 to 1,590 |
| Read that needs the global log | 609 | 0 | 0 |

## The collapse at 300 nodes

`go test ./test/integration -v -run Starved -nodes-per-region N -packet-cost D` gives each voter a fixed capacity for received packets,
as the separate machines' single-threaded tunnels did, and restarts three voters under about ten price changes a second.

Limiting the subscriptions to the leader, the earlier mitigation, was not enough. Every node acknowledged every announcement to the leader, on
two connections. Unstarved, the leader received 1,180 packets a second at 15 nodes, 2,800 at 60 and 6,100 at 150. Two collectors in each region now merge
acknowledgements and reports, and the log and the lag reports travel through a tree.

| Nodes, capacity | Version | Packets a second at the leader | Slowest price change afterwards |
| --- | --- | --- | --- |
| 300, 3,333 a second | Before | Saturated | Failed with `58R01` |
| | Now | 1,163 | 0.84 s |
| 50, 1,667 a second | Before | Saturated | 3.1 s |
| | Tree only | Saturated | 2.7 s |
| | Collectors and merged lag reports, without the tree | 1,058 | 0.78 s |
| | Now | 1,046 | 0.79 s |

The model charges nothing for sending, so it does not show the tree's gain: a voter feeds 7 nodes of its region instead of 59. It has no
checkouts either, whose commits go straight to the leader. With a capacity of 333 to 500, less than a follower receives, leaders
still change every few seconds and nothing commits. The run on separate machines was not repeated.

## A paused read replica

A read from ap-northeast of a row in us-west takes 90 ms in virtual time. The slowest after a node falls silent:

| Silent node | Before | Now | Change |
| --- | --- | --- | --- |
| A relay of four replicas | 142 ms | 90 | The replicas behind the relays subscribe to both |
| The only replica | 804 | 336 | No retry after a refusal (780); a shorter wait for a sole replica (445); dialing the home during that wait |

Going home at the first hedge would be faster still, but the first reads of an idle group would then leave the region.

## The category pages

The mix in virtual time, 15 nodes, 500 checkouts a second, with the global leader killed. With the driver's default pools, which add 100 connections
a second, the slowest category page outside the primary region took 124 ms. With 450 read connections in each region it took 3 ms. So they do wait
for the pool, and not in the server. Product pages took up to 576 and 537 ms.

## Late refusals and long stalls over TLS

The third audit found global writes that stalled for 4.3 s, and refusals 0.76 s after their timeout ([release-audit.md](../measurements/release-audit.md)).
We suspected a dial on the last attempt, and the fence. The logs showed another cause: **the leadership changed twice**, 1.3 s apart. After a heal
it went to whichever voter of the primary region was stable first, and then to the preferred one. After an election it moved to the winner's neighbour.

| Change | Test, before and after |
| --- | --- |
| The leader waits for the best voter that has returned, and a new one leads for 4 s | Two transfers; one, with price changes of at most 1.6 s |
| A commit that a change of leader fails at its timeout gets 1 s to reach the successor, if the log is flowing. **Removed**, see below | `58R01` with a timeout of 500 ms; no error |
| A handshake counts like a round trip against the timeout | A refusal after 5.4 s; within 5.3 |
| Nodes stay connected to the first four voters | Not measured by itself. It saves three round trips with TLS |

Learning that a commit has *not* happened can come after the timeout under any rule, unless the client gets `40003` at the timeout instead. That is worse
for an application, so it was not built.

`go run ./test/audit -seed 2 -faults cut-region,cut-primary-region,cut-link,kill-three -rounds 3 -- --tls` had 7 violations before, and none in three runs after.

The extra second was a new exception to the promise of `unavailable_timeout`, so the fourth audit removed it. The same run passed without it, with the check unchanged.
In virtual time, a transfer now refuses some commits from distant regions: after 0.48 to 0.79 s with a timeout of 500 ms, after 1.02 s with 1 s, and none with 2 s.
