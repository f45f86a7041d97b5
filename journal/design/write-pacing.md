# Pacing writes by queueing delay

## Problem

Doubling a saturated region from three to six machines of 2 cores raised its rate only from about 450 to 610 checkouts a second, although
the load was even. The servers sent 81 packets per checkout on three nodes and 120 on six, and the kernel and the network took as much processor
time as the server. With more peers, fewer frames share a write by chance. The existing rule, that requests wait for the previous reply,
applies only below a round trip of 1 ms and waits at most 1 ms, while messages there queued for tens of milliseconds.

## Options

Heartbeats measure how long messages queue: their round trip minus the shortest one to that peer. The median of the last 15 to nearby peers
sets an interval between writes of the request and log connections. Six nodes, TLS, 900 checkouts a second offered for 20 s, one run each in this order:

| Interval | Committed | Packets per checkout | Local checkout p50, ms |
| --- | --- | --- | --- |
| None | 562 | 124 | 787 |
| Half the delay; the first frame after a pause goes at once | 884 | 56 | 255 |
| Half the delay; all connections are written on one tick | 886 | 52 | 244 |
| The whole delay, on one tick (chosen) | 897 | 48 | 239 |

The paced variants all reached the offered rate, so the simplest one with the fewest packets was kept. The interval is zero below a median delay
of 1.5 ms, so a node that meets the latency objective is not paced, and it is at most 8 ms. Heartbeats, votes and bulk transfers never wait.

Stolen processor time also delays heartbeats, so a lightly loaded node on a noisy host may be paced, and then pays up to one interval per message.
We did not measure that cost by itself.
