# `UPDATE` evaluated volatile calls in the order of `SET`

Found by a model comparing statements with PostgreSQL 15. `SET b = currval('s'), a = nextval('s')` stored the previous value in `b`, or got `55000`. `ON CONFLICT DO UPDATE` got that error too.

**Cause.** `compileAssignments` kept the order of the list. PostgreSQL evaluates in the order of the table's columns, although it documents no order.
[`INSERT` had the opposite difference](insert-select-reorders-volatile-calls.md).

**Fix.** The assignments are still compiled in the order of the list, and then sorted by column. As in PostgreSQL, the subquery of `SET (a, b) = (SELECT ...)` runs before all
assignments if it is correlated, and otherwise for the first of its columns.

**Elsewhere.** The subscript in `SET list[i] = value` was evaluated after the value, and now precedes it. 2,500 random `SET` lists gave PostgreSQL's results.
A `ROW` with a `*` is still evaluated as a whole, for the first of its columns.

**Cost.** None. **Test.** `assignment_order.sql`, recorded from PostgreSQL 15.
