# `setval` used a stale read on a slow clock

Found by a model testing the fixes to transactions. On a gateway 44 ms behind the leader, a block passed a bounded-stale maximum to `setval`, and `nextval` returned an existing key.

**Cause.** `setval` relied on `FixSnapshot` to validate the reads at the uncertainty limit. Since 2b38939 that keeps the snapshot if an earlier read has changed.

**Fix.** `FixFreshSnapshot` fails in that case if the transaction has had a stale snapshot.

**Other places.** Portals, partial results and backups also call `FixSnapshot`. They need only a snapshot that stays, and their later reads are verified at the limit.

**Test.** `TestSetvalValidatesStaleReadsAtTheUncertaintyLimit`.
