# An exempt row still failed a commit after an update or a rollback

Found by models testing [the earlier fix](undone-deferred-violation-fails-commit.md). Under a deferred `NOT VALID` key, `COMMIT` got `23503` for an undone insert if the block also updated another column
of an old row with that key. It also did for a removal of the missing parent that was rolled back to a savepoint.

**Cause.** Any write of the old row ended its exemption, and `ROLLBACK TO` kept the deferred checks, whose removals count every child.

**Fix.** Only a write that changes a column of the foreign key ends the exemption; the write buffer already has those sets. `ROLLBACK TO` discards the checks that were deferred after the savepoint.

**Elsewhere.** A spilled write buffer and concurrent updates keep the same column sets.

**Remaining.** The false error stays if the update changes a column whose identifier is a multiple of 63 from one of the key's. A change of the primary key or region was [fixed later](rekeyed-exempt-row-fails-commit.md).

**Cost.** None. **Test.** `deferred.sql`, recorded from PostgreSQL 15.

[The event queue](../design/row-event-queue.md) later replaced this fix, and lists which of the remaining cases it ended.
