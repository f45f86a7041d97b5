# Monitoring peers by their traffic

## Problem

Only the reply to a call counted as a sign of life. So a peer that got ten one-way messages a second also got heartbeats, and sent a keepalive
on each connection. Every peer that had ever been contacted got a heartbeat each 5 s, and a timer visited every connection five times a second.
Three hundred idle nodes made 66,000 writes a second between regions, and spent 4% of their CPU time in that timer.

A temporary counter gave these frames a second, per idle node of `regionsql sim` in five regions:

| Frames | 15 nodes, before | After | 60 nodes, before | After |
| --- | --- | --- | --- | --- |
| Heartbeats and their replies, between regions | 71 | 26 | 38 | 18 |
| The same inside the region | 28 | 0 | 153 | 74 |
| Keepalives | 24 | 17 | 13 | 37 |
| Probes of the two neighbours | 40 | 40 | 40 | 40 |
| All frames | 342 | 260 | 348 | 275 |
| Writes | 329 | 244 | 345 | 261 |
| Wake-ups of the event loop | 327 | 263 | 322 | 285 |

In virtual time, an idle node of 300 with the shop's tables and no further ranges sent 228 heartbeats, replies and keepalives inside its region before, with the probes, and 189 after.
Between regions it sent 31 and 18. Its unused peers were few, so the limit on their heartbeats is measured only by its test.

## Changes

- **Receipts.** A one-way message has an unused header field. It now names the connections on which its sender has received messages. That proves both
  directions, so it postpones the next heartbeat and replaces those connections' keepalives. A node with no message for the peer sends one keepalive for all.
- **A message also acknowledges such a keepalive,** so a read replica needs no heartbeats to monitor its source. This came later, and is not in the table. With [shared ticks](shared-ticks.md) it took
  the heartbeats inside a region of 12 nodes from 57 to 30 a second.
- **Distant clocks are measured each 3 s,** not each second: their error is half a round trip anyway. A measurement far above the known round trip restores the short interval.
- **A probe also measures the clock,** so a neighbour that bounds the clock needs no heartbeat beside it.
- **Unused peers share ten heartbeats a second,** the longest unmeasured first. That changes nothing below 50 of them, and turns 60 heartbeats a second into 10 with 300 (computed).
  The share grows with the peers in use, so that other regions still outvote a region whose clocks drift. A clock that awaits a quorum has no such limit.
- **The timer visits only connections with activity.**
- **A tick's frames for one peer share a write,** unless the node is saturated.

## Cost

The longest time until a peer was unreachable, in ms of virtual time, over 60 phases of the fault. `TestFailureIsDetectedDuringAStream` keeps it within 600 and 1,300.

| Traffic | Fault | Round trip of 1 ms, before | After | 100 ms, before | After |
| --- | --- | --- | --- | --- | --- |
| Calls | Either direction or both | 596 | 596 | 1,350 | 1,350 |
| Messages | The peer stops, or its direction fails | 496 | 526 | 1,100 | 1,080 |
| Messages | Only the direction to the peer fails | 496 | 576 | 1,150 | 1,280 |

A call fails no later than before, since a receipt postpones no heartbeat while one is outstanding. An unused peer of a node with 300 is found dead after up to 30 s instead of 5;
its first use finds that out in the usual time.

## What failed, and other options

| Option | Outcome |
| --- | --- |
| A receipt counts exactly as a reply does | Up to 200 ms later than before, since a receipt waits for a tick at both ends. The postponed heartbeat now has a shorter timeout |
| A heartbeat at the first tick without a receipt | Shared ticks put the receipts at the very boundary, and heartbeats rose from 37 to 57 a second. A receipt's age is now rounded to the nearest tick |
| A receipt states its age, and the timeout starts at the arrival that it reports | Exact in the last row above, but a pause of 300 ms would close a peer's connections. Not built |
| A receipt ends the wait for a heartbeat | A backlog delivers old receipts long after the other direction has failed. Not built |
| Learn of distant peers from those that watch them | It says nothing about this node's link, which is what a relay replaces. Not built |
| Close the connections to unused peers | They cost only descriptors now, and the next use would wait for three round trips. Not built |
