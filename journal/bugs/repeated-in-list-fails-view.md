# A view could not repeat an `IN` list

Found by a model testing the latest fixes. A view that selected `'01/02/2020' IN (day, ...)` and repeated it in `GROUP BY`, or in `ORDER BY` with `DISTINCT`, got `42803` or `42P10`.

**Cause.** Since 044fd3d the query was compiled before each expansion, so the second compilation saw one copy expanded and the other not.

**Fix.** It is compiled once, before the first expansion.

**Test.** `default_literals.sql`.
