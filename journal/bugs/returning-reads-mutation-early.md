# A mutation that only `RETURNING` reads ran before the statement

Found by a model testing [the order of mutations](unread-mutation-runs-first.md). `WITH a AS (UPDATE t SET v = 1 RETURNING v) UPDATE t SET v = 9 RETURNING (SELECT v FROM a)` stored 1, where PostgreSQL stores 9.

**Cause.** Every mutation ran before its reader. PostgreSQL runs it at its first read, which follows the statement's first row.

**Fix.** If one of the mutations that only `RETURNING` reads changes the statement's own table, they all run between the write of the first row and its `RETURNING` list. Otherwise they still run first, and only the checks of new children take that order.

**Rejected.** Running them after the whole statement gives the statement every later row, which PostgreSQL gives to them.

**Remaining.** A mutation still runs whole, and before a `WITH` mutation that reads it. If both change one row, the winner can differ where PostgreSQL has read only a part, or reads it in the `RETURNING` list of a `WITH` mutation
(`nested-returning-reads-mutation-early.py`). PostgreSQL documents the winner as unpredictable.

**Cost.** Such a statement writes its first row in a batch of its own, and locks exclusively where it would update a list of keys in escrow. **Test.** `returning_order.sql`, recorded from PostgreSQL 15.

[The event queue](../design/row-event-queue.md) later replaced this fix, and lists which of the remaining cases it ended.
