# An action reached a new child whose check PostgreSQL fails first

Found by a model testing [the early check of new children](child-mutation-precedes-parent-key-update.md). In each case the statement succeeded and cascaded to the child,
where PostgreSQL reports `23503`. No row was left without a parent.

| Case | Cause | Fix |
|---|---|---|
| Over 8,192 children | `dropSatisfied` had discarded the check | `newChildren` keeps the written values until the statement ends |
| One mutation writes the child, then changes the parent's key | Only the ranks of mutations were compared | `IsWrittenBefore` compares rows |
| The child is among the rows that are read of [a partly read insert](partly-read-insert-fails-check.md) | Such an insert had no early check | Each reader records the rows that it has read |
| A cascade removes the child's parent | Only the removals of mutations were examined | `verifyChecksAfterActions` examines those of the first round |

**Elsewhere.** Any earlier action on the child's table suppressed the check. Now only one that changes a row with the same value does.
`ALL`, `ANY` without `=`, upserts and inserts with `region_from` read ahead of PostgreSQL, which gave false errors in a first version. The former two count for one row, and the others for the rows read when each was evaluated.

**A regression.** A model testing the fix got `53200` for large upserts and inserts that had streamed. Past 8,192 values, a statement now records no further one once half of its budget is used
(`TestInsertStreamsBesideAPossibleCascade`). Another tester found that a large source then ended the checks after 8,192 values, so the values must also take a sixteenth of the budget (`TestLargeSourceDoesNotEndTheEarlyChecks`).
Refusing only the statements with a pending action would still have broken `WITH d AS (DELETE ...) INSERT`.

**Remaining.** The values after those, from about a million with the default budget, or 150,000 beside a large source, get no early check (`large-insert-skips-early-check.py`).
Where PostgreSQL reads more rows of the insert than regionsql, the others get no early check, as under `1 IN (TABLE added)` (`constant-in-skips-early-check.py`).
Neither does a child whose value an earlier action finds in another row. The rows of one `UPDATE` are in scan order, which can differ from PostgreSQL's physical order.

**Cost.** A statement that both writes a child table and can cascade to it is charged about 130 bytes for each distinct value of that foreign key, up to half of its memory budget.
It also keeps 8 bytes, uncharged, for each row that it reads of a mutation. No round trip is added. **Test.** `check_order.sql`, recorded from PostgreSQL 15.

[The event queue](../design/row-event-queue.md) later replaced this fix, and lists which of the remaining cases it ended.
