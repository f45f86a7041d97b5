# A subquery ran for each row after its outer reference was folded away

Known from [the comparison with PostgreSQL](../measurements/query-equivalence.md). `(SELECT nextval('s') WHERE t.id + NULL IS NULL)` drew a value for each row of `t`, where PostgreSQL draws one.

**Cause.** PostgreSQL folds constants before it looks for outer references. Here a name counted as soon as it was resolved.

**Fix.** The compiler also logs the references that survive a strict operation on NULL, `AND false`, `OR true`, and constants in `CASE` and `COALESCE`. A volatile subquery without any
runs once, also under `IN`. The complete log stays, because the checks of grouping need it.

**Test.** `ddl/testdata/portable/merged_queries.sql`.
