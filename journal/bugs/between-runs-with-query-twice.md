# `BETWEEN` and `IN` ran a volatile `WITH` query twice

Found by a model testing [the fix for volatile operands](between-evaluates-operand-once.md), which caused it.
`WITH draw AS (SELECT random() AS x) SELECT * FROM prizes WHERE (SELECT x FROM draw) BETWEEN low AND high` compared each bound with a different value,
so it returned no row or several for disjoint ranges. PostgreSQL 15 runs the `WITH` query once.

**Cause.** `bindWith` inlines a query whose name occurs once in the text. `bindCommonTableReference` binds and materializes it at that reference, and left `isInlined` set.
`bindBetween` and `bindInList` bind the reference once for each comparison, and each got its own table.

**Fix.** The query is no longer inlined once it is materialized, so later copies of the reference scan the same table.
A correlated query is never materialized at its reference. Operands that inline a volatile one, defined outside them, are evaluated once and shared.

**Elsewhere.** Row `IN`, the bounds of `BETWEEN SYMMETRIC`, and a reference through another `WITH` query had the same bug.
Mutations, recursive queries and queries with several references are bound at their definition.

**Cost.** None in speed. A volatile call beside the reference to such a correlated query is evaluated once, where PostgreSQL repeats it.

**Test.** The `WITH` cases of `TestScripts/postgres/volatile_operands`, recorded from PostgreSQL 15.
