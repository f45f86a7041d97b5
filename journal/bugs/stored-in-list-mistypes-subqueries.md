# A stored `IN` list mistyped its subqueries

**Symptom.** Found by a model testing 2d77575, which caused it. A view with `'01/02/2020 14:00' IN ((SELECT min(start_date) ...), (SELECT min(end_time) ...))`
returned true where its query returned false.

**Cause.** The expansion took every item with a column reference for a variable, so uncorrelated subqueries lost their common type.

**Fix.** The expansion first compiles the expression, and the binder reports which items read a column of their own query.

**Test.** `ddl/testdata/portable/default_literals.sql`.
