# Open: `BETWEEN` and `IN` run a volatile `WITH` query twice

Found by a model testing [the fix for volatile operands](between-evaluates-operand-once.md), which caused it.
`WITH draw AS (SELECT random() AS x) SELECT * FROM prizes WHERE (SELECT x FROM draw) BETWEEN low AND high` compares each bound with a different value,
so it returns no row or several for disjoint ranges. PostgreSQL 15 runs the `WITH` query once.

**Cause.** `bindWith` inlines a query whose name occurs once in the text. `bindCommonTableReference` binds and materializes it at that reference, and leaves `isInlined` set.
`bindBetween` and `bindInList` now bind the reference once for each comparison, and each gets its own table.

**Test.** [between-runs-with-query-twice.py](../test/knownissues/testdata/clients/between-runs-with-query-twice.py).
