# Orphans from before an upgrade were never moved

**Found by** a model, as the remainder of [the fix for later orphans](client-parent-misses-orphans.md).

**How it showed.** A subscription stored a `region_from` child without a parent before `upgrade finalize`. A client later inserted that parent in another region, and lookups by the foreign key missed the child.

**Cause.** Only cluster version 6 can store `MayHaveOrphans`.

**Fix.** `finalize` creates a job between its two commits, so that no interruption loses it and no older binary meets it. Once the version is active, each table with `region_from` is read once.
If a row has no parent in its region, the search sets the field, and a second job moves the children whose parents have arrived by then. The restore of an earlier backup starts the same searches.
A worker that has looked for orphans under the old version repeats its transaction if the version is active when it locks its progress, and the first job waits for that lock.

| Rejected, by reasoning | Reason |
| --- | --- |
| Set the field on every foreign key | Each new parent would be a global transaction until a validation |
| Search only the tables of existing subscriptions | A subscription is dropped at the cut-over, and leaves no trace |
| Mark each searched table in its descriptor | That schema change would fail the open transactions of tables that have no orphan |

**Tests.** `TestOrphansFromBeforeFinalizeReachTheirParents` and `TestOrphansOfAnEarlierBackupReachTheirParents`.

**Cost.** One paced read of each such table, with a lookup of each parent in the same region. It was not timed. Until the jobs end, a lookup can still miss such a child.
The move fails with `23505`, in `regionsql.jobs`, if a client has meanwhile inserted a missed child again.
