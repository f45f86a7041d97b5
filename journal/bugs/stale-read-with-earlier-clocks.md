# A stale read exceeded its bound after a restart with earlier clocks

Suspected by a model testing the fix of [a restart with earlier clocks](restart-with-earlier-clocks.md), and reproduced by another.
One region stopped 40 s before the others, and all restarted with clocks 40 s behind. There, a read with `max_staleness(30s)` missed a commit that was 43 s old.

## Cause and fix

The node's clock passed its own ceiling at once, and by that clock its replicas were recent. Until a restarted gateway has seen a current global log, a bounded-stale read
of rows now becomes a default read, if most global voters are reachable. That fallback also judged the clock only after it had waited for the log, and so kept the early snapshot.

The first attempt applied the rule to every stale snapshot of a session. That refused logins, which a recovery needs.

Without a reachable majority the node still served, and a model testing that fix got the same wrong answer. Reading the code showed a second way: the clocks of a
cut-off region step back together. A staleness bound is now measured only on an **anchored** clock, one with evidence that it is not early:

- The global log has reached it, or it agrees with a peer whose clock is anchored.
- Or it is no earlier, relative to the machine's uptime, than the anchored clock of the previous process. A marker in shared memory holds that difference.

A step back by more than E that no quorum has confirmed suspends the anchor. Refusing after every restart in a cut was rejected, since the marker and the peers keep those reads.

## Tests

`TestS24StaleReadKeepsItsBoundAfterRestartWithEarlierClocks`, `TestS24StaleReadWithoutGlobalQuorumNeedsAnAnchoredClock`.

## Cost and what remains

A restarted node serves no stale rows while most global voters are reachable but have no leader. Nor does a minority all of whose machines have rebooted, until the global log
returns: it cannot distinguish clocks that are behind from a short outage. Heartbeats have one more field. Logins still measure `max_login_staleness` on a clock without an anchor,
but such a session can read nothing.
