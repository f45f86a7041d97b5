# A stale read exceeded its bound after a restart with earlier clocks

Suspected by a model testing the fix of [a restart with earlier clocks](restart-with-earlier-clocks.md), and reproduced by another.
One region stopped 40 s before the others, and all restarted with clocks 40 s behind. There, a read with `max_staleness(30s)` missed a commit that was 43 s old.

## Cause and fix

The node's clock passed its own ceiling at once, and by that clock its replicas were recent. Until a restarted gateway has seen a current global log, a bounded-stale read
of rows now becomes a default read, if most global voters are reachable. That fallback also judged the clock only after it had waited for the log, and so kept the early snapshot.

The first attempt applied the rule to every stale snapshot of a session. That refused logins, which a recovery needs.

## Test

`TestS24StaleReadKeepsItsBoundAfterRestartWithEarlierClocks`.

## Cost and what remains

A restarted node serves no stale rows while most global voters are reachable but have no leader. If they are unreachable, it cannot distinguish a clock that is behind
from a short outage. It serves, as documented for a partition, and the bound is then wrong by the clock's error. Logins still measure `max_login_staleness` on the unconfirmed clock.
