# `BETWEEN` evaluated a volatile operand once

Found by a model comparing queries with PostgreSQL 15. `nextval('s') BETWEEN 1 AND 1` was true and drew one value. PostgreSQL draws two and returns false.

**Cause.** `bindBetween` shared its operands between the comparisons, where PostgreSQL copies the expressions. `IN` did the same with a row, or with a list that reads columns.

**Fix.** Each comparison binds its own copy of the operands if one is volatile. The other callers of `shareValues` (`CASE`, `NULLIF`, `IS DISTINCT FROM` and
row comparisons) evaluate once in PostgreSQL too.

**Test.** `TestScripts/postgres/volatile_operands`, recorded from PostgreSQL 15.

**Remainder.** An operand whose plan takes over 1 MiB is still shared, because each level of nesting would double the plan.
So is one whose copies would bring the statement past 1,000 `FROM` items: a model testing this fix got `54001` from a join `IN` 1,000 rows
(`TestLongInListAcceptsVolatileSubquery`). An aggregate or window function with a volatile argument was [fixed later](between-computes-aggregate-once.md).
