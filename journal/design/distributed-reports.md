# Reports that run at their rows

## Problem

An aggregate over all orders ran on one core of its gateway, and rows without read replicas crossed the WAN at about 40,000 a second.

## Options

- **Serialize the plan.** Every expression and operator would need an encoding, with versions. Not built.
- **Send the statement's text with spans.** Forwarding already ships the text, parameters and settings. The receiver plans it again, and declines if its plan's hash differs,
  as other statistics can cause. Chosen.
- **Decide in the planner** by estimated rows. A wrong estimate would add a WAN round trip to a small query. Instead the scan starts at the gateway, and distributes its unread spans
  once it has taken about as long as that round trip. No row is read twice.

## Rules

The gateway fixes its snapshot and waits until that has passed, because it never sees the timestamps of the commits that the parts read. It does not wait for the snapshot's pin in the global log, which
would cost another 0.5 s: a part that finds no replica with that timestamp fails, and every failed part is read by the gateway. A request works for a second and returns what it has not read,
so cancellation needs no message.

A hash join is excluded because each part would read the whole build side. Sums of floats are excluded because their result would depend on the placement.
One group's part uses one core, on its leader, where it competes with checkouts.

## Result

Five regions of one node held 10 million rows with `read_replicas = 0`, on six reserved cores of a shared machine. Each query ran three times from the first and the last region,
and on PostgreSQL 15 with five parallel workers and no network. The printed results were equal.

| Query | regionsql | PostgreSQL |
| --- | --- | --- |
| `count(*), sum(total)` | 1.07 to 1.89 s | 0.27 to 0.35 s |
| A filter and `avg` by 100 sellers | 1.19 to 2.38 s | 0.57 to 0.58 s |

**That misses the goal of twice PostgreSQL's time.** At least three of its round trips cross the WAN, at up to 240 ms each. We did not run the old code, which would ship 8 million rows.
