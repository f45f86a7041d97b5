# A writer that `LOCK TABLE` had skipped still committed

Found by a model testing the latest fixes. A block inserted an invoice number, and its node was paused. Another took `LOCK TABLE` and committed the same number.
The first then updated a changed row of another table, and committed too.

**Cause.** The commit validated the fence row only from its snapshot, which the update had moved past the fence. The fencing grant was gone.

**Fix.** A node caches the fence rows with the grants. A session notes the row when it takes the lock, and its commit gets `40001` if another session has changed it.

**Cost.** The scan of the grants also reads the fence rows, which exist only after a `LOCK TABLE` has missed a node. This was not measured.

**Test.** `TestTableLockFenceOutlastsItsGrant`.
