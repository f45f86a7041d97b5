# A view's columns were evaluated outside their guards

Found by a model testing SQL. `CASE WHEN quantity <> 0 THEN unit_price END` divided by zero if the view had a correlated subquery in another column.

**Cause.** Such a subquery is computed in batches, by an operator that kept the view from being merged. An unmerged view computes each referenced column for all its rows.

**Fix.** The view is merged with the subquery as its column, and the outer query batches it.

A view with computed columns on the nullable side of an outer join stays unmerged, but returns the inputs of each strict column, which the outer query computes
where it needs it. Other columns must be computed below the join, as in PostgreSQL. A comparison of a strict expression now also reduces an outer join to an inner one, as that of the column did.

A later test reproduced the error for a column of over 32 operations. That limit keeps nested views from multiplying an expression, so a query in which nothing is merged yet may have 512.

**Left as it is.** A view is still not merged above those limits, or under grouping sets. Those can still raise the error of a guarded column.

**Test.** `ddl/testdata/portable/merged_queries.sql`.

**Cost.** As in PostgreSQL, the subquery runs once for each reference to its column.
