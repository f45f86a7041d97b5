# Fresh remote reads without waiting out the skew

## Problem

A default read of another region's row ran at R = the gateway's clock + E, and waited until the leader's HLC had closed R. That is
one-way delay + E + (gateway's clock - leader's HLC) + about 6 ms. The objective for the median allows 15 ms for the last two terms,
and clocks are skewed by up to 20 ms either way. So no rate met the whole objective.

## Options

The last column is computed, not measured: the share of 10,000 simulator seeds, with three nodes in each of five regions, in which some
pair of regions is left with more than 9 ms of skew. It takes the leader's HLC to be its region's fastest clock.

| R is E above | Outcome | Seeds over 9 ms |
| --- | --- | --- |
| The gateway's own clock | The former rule. A region's median is about that of its middle gateway. | 55% (90% for the worst gateway) |
| The second-slowest clock of the region | Safe with one wrong clock, but of three clocks that is the middle one. | 55% |
| **The slowest clock of the region** | Chosen, with a cross-check against wrong clocks. | 15% |
| The leader's clock, estimated across the WAN | Meets every seed, but a path with asymmetric delay would make reads stale. Rejected. | |

A proof without clocks (the closed timestamp echoes a message sent after the read began) costs a round trip. That is within the objective
only for round trips up to 120 ms, and it needs one limit per group. Not built; it would pay with a large E.

No safe rule meets every seed. If all clocks of the reader's region are 18 ms ahead of all clocks of the home, the reader cannot tell
that from a home which is 50 ms ahead behind an asymmetric path. With more nodes per region the case becomes rare.

## Safety

A heartbeat sent at monotonic time s and answered at r carries a reading P. At time t, the peer's clock is at most P + 1.02 (t - s) and at
least P + 0.98 (t - r), whatever the network did. 2% is the rate difference that leases already assume.

- **Freshness.** Every acknowledged commit, and every version that a finished read returned, is at or below some HLC. By S1 that is at most
  the fastest clock, which is at most E above any clock. So any upper bound + E is a valid uncertainty limit.
- **S1.** An HLC that follows a lower bound stays at or below that peer's clock. A message from the peer would have moved it there too.
- **Old readings.** A reading is used for 500 ms, and the two peers in use are measured every 100 ms, so the drift allowance costs about
  1 ms on each side. The bound E must now hold between offsets taken up to 500 ms apart. That differs from before only if one clock steps
  and another moves beyond E of the old value within that time. A clock that steps forward serves nothing for 500 ms, though its messages carry the new time.
  That weakened the guarantee, and [the review](../measurements/protocol-review.md#clock-bounds-and-global-failover) restored it at a cost of 4 ms.
- **S2.** A reading counts only while both nodes trust their clocks and it is within E. A local step discards both bounds.
- **One wrong clock.** A neighbour may drift more than E behind a distant clock before anyone can prove it. So the limit is never below
  the estimate of any trusted peer's clock plus a sixteenth of its uncertainty (and never above the own clock + E). Such a neighbour makes
  a healthy gateway stale only if the fast clock is also unmeasured there, or behind an asymmetric path.

## Result

`sim start --seed N`, 20,000 products, `workload run shop --rate 300 --duration 10s`; 15 nodes and the driver on 8 cores, data in memory.
The median minus its objective, in ms, over the 20 pairs of regions. One run each, alternating. The two halves were not measured separately.

| Seed | Before: worst / mean / pairs missed | After |
| --- | --- | --- |
| 1 (default) | +3 / -16 / 1 | -17 / -33 / 0 |
| 2 | -4 / -16 / 0 | -18 / -31 / 0 |
| 3 | -4 / -16 / 0 | -13 / -27 / 0 |
| 15, the worst of the first 30 | +14 / -12 / 5 | +10 / -20 / 2 |

## Slewed clocks

The 2% above was a wrong guess. By default chrony slews by up to 1/12, and Linux applies a slew to `CLOCK_MONOTONIC` too. Two rates can
so have the ratio 13/11, and a lease of 490 ms could outlast its voters' 500 ms by 73 ms. The extrapolated bounds had the same flaw.

| Option | Outcome |
| --- | --- |
| Require a lower `maxslewrate` | Unsafe by default. |
| `CLOCK_MONOTONIC_RAW` | Fixes leases, but not the bounds, which follow a peer's slewed clock. Go has no fast path for it, and virtual time does not cover it. |
| **Allow 20%** | Chosen. The lease is 417 ms. Failover is unchanged, since voters still wait 500 ms. |

At one reading per 100 ms, 20% would loosen each bound by 10 ms on average instead of 1 ms (computed). So a node that reads remote rows,
waits for a commit or closes an active group measures its two reference peers every 20 ms. That leaves 2 ms, and costs at most 80
more calls a second. An idle node sends no more than before.
