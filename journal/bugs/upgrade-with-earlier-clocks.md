# An upgrade with earlier clocks hid commits

Found by a model testing the fix of [a restart with earlier clocks](restart-with-earlier-clocks.md).
e00228e committed 6 over 5 and stopped. The new release started with all clocks 11 s behind, and a default read returned 5.

## Cause and fix

A log of format version 3 has no ceiling, and the stored global log, being ahead of the clocks, passed for a current one.
A global voter now infers a ceiling from the timestamps of its global entries. Every node also waits until its clock has passed its stored global state and log tail.

## Test

`TestS24UpgradeWithEarlierClocksHidesNoCommit`, through a voter and a read replica of the global group.
