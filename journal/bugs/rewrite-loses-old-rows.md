# A recovery lost the rows of a rewritten table

**Symptom.** Found by a model testing the recovery of regions on real processes. `ALTER COLUMN ... TYPE` finished while the read replicas lagged, and
the region was then lost. The recovery printed a timestamp after all 5,000 inserts, and the table was empty.

**Cause.** The backfill commits locally and its publication globally. The schema named the new storage, while the copy had the rows only in the old
one.

**Fix.** Each rewrite commits a record with its publication: the old descriptor, the change, and the types and sequences of that time (a migration
usually drops the old enum next). The recovery reads the old storage of each copy that is older than a record, runs the backfill's own code on it with
a transaction that only collects writes, and imports the result before the region serves. It follows chains of rewrites, online or in a block. The
collector keeps old rows while a group of the new storage has no quorum, which covers a change of `home_region`.

**Rejected.** Delaying the publication until all replicas have the backfill would block schema changes while any node is down. Repeating the backfill
after the region serves would show an empty table, and race with writers.

**What remains.** A rewrite that changes keys moves rows between groups. If a copy lags by over a minute, the other group has deleted its old rows, so
the plan marks such tables. Rewrites by e00228e have no record. A row that only a lost commit had made convertible is printed and omitted.

**Cost.** One global row for each rewrite of a live table, and a new step in the protocol between nodes.

**Test.** `TestS20RecoveryRepeatsTheRewritesThatTheCopyLacks`.
