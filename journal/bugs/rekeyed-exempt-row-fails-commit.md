# An exempt row failed a commit after a change of its primary key

Found by a model testing [the earlier fix](updated-exempt-row-fails-commit.md). Under a deferred `NOT VALID` key, `COMMIT` got `23503` for an undone insert if the block also changed the primary key of an old row with that key.

**Cause.** A row is exempt if the transaction has not written the columns of its foreign key, and the write at a new primary key covers all columns.

**Fix.** `trackExemption` records the primary keys to which exempt rows move, and removes one when another row is stored there. It records none at which the transaction has stored another row,
so a rollback to a savepoint cannot give a violating row an exemption.

**Rejected.** Recording the violating rows instead would cost every insert, and a missed one would commit an orphan.

**Elsewhere.** A move to another region had the same cause and is covered.

**Remaining.** The false error stays if a referential action moves the row, if the transaction has stored another row at the new primary key, or beyond 16 MB of recorded keys.

**Cost.** Up to 16 MB for a transaction that moves rows under a deferrable `NOT VALID` key. **Test.** `exempt_rows.sql`, recorded from PostgreSQL 15.

[The event queue](../design/row-event-queue.md) later replaced this fix, and lists which of the remaining cases it ended.
