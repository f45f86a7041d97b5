# A dump lost the column names of a view

Found by a model testing dumps. `CREATE VIEW refunds (payer, payee) AS SELECT payee, payer` was restored with its columns swapped.

**Cause.** `pg_get_viewdef` printed the query, which matches the columns only by position.

**Fix** (7be9c51). If the names differ, the query is printed as a subquery with column aliases. Renaming its select list would change what `ORDER BY` and `GROUP BY` refer to.

**Other places.** `pg_views` and `information_schema.views` use the same function.

**Test.** `TestDumpedViewKeepsItsColumns`.
