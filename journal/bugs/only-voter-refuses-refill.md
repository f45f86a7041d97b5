# An only voter refused to refill a lost store

Found by a model testing the fix of [a damaged only copy](damaged-only-copy.md), which caused it (47c06d7).
A region's only node lost its store and kept its log. It exited and advised discarding the log, although read replicas could refill it without loss.

## Cause and fix

The check refused every store that the log does not continue. It now accepts an absent or empty store if each missing group has another replica.
A store with files is still refused, because its manifest may be damaged and opening it would delete tables. The file `store.refill` distinguishes an interrupted refill from that case.
The next start with a complete store deletes it.

## Test

`TestOnlyVoterRefillsALostStoreFromReadReplicas`, with an interrupted refill, and a single node that still exits.
