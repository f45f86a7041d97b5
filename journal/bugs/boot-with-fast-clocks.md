# A start with fast clocks disabled a region

Found by a model testing the fix of [a restart with earlier clocks](restart-with-earlier-clocks.md), which caused it (3007f69).
Two nodes of a stopped cluster ran for 10 s with clocks an hour ahead. After the clocks were corrected, their region waited for that hour.

## Cause and fix

The two confirmed each other's clocks, and logged ceilings from them. A ceiling now follows the clock only once the process has received a global entry that is at most
3 s plus the maximum offset old. Until then it follows the entries' timestamps, so a global voter's ceiling still covers what it acknowledges.

Requiring a global quorum to confirm a starting clock was rejected without a trial: the survivors of a permanent loss must start in order to recover.

## Tests

`TestS24MinorityThatStartsWithFastClocksKeepsItsCeilings`. `TestS24RegionThatRestartsInAPartitionServesStaleReads` covers what must keep working.

## Cost and what remains

A group of which most voters restarted has no lease until they receive the global log. If a global quorum runs with fast clocks, the cluster has served at those
timestamps, and corrected clocks must still pass them.
