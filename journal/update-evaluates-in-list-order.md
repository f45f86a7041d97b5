# Open: `UPDATE` evaluates volatile calls in the order of `SET`

Found by a model comparing statements with PostgreSQL 15. `SET b = currval('s'), a = nextval('s')` stored the previous value in `b`, or got `55000`. `ON CONFLICT DO UPDATE` got that error too.

**Cause.** `compileAssignments` keeps the order of the list. PostgreSQL evaluates in the order of the table's columns, although it documents no order.
[`INSERT` had the opposite difference](insert-select-reorders-volatile-calls.md). No fix has been attempted.

**Test.** `update-evaluates-in-list-order.py`.
