# Grouping saw through subqueries

A model testing SQL found that a subquery could not read a grouped column that a view computes (`42803`). The opposite was known from
[the comparison with PostgreSQL](../measurements/query-equivalence.md): some ungrouped columns of a view were accepted.

**Cause.** A simple subquery is merged, and its columns become their expressions. Grouping was checked on those.

**Fix.** A statement that groups over a merged subquery is compiled a second time without merging, only for its grouping errors. The plan still comes from
the first compilation. There a subquery reads the inputs of the view's column from any row of the group, which gives the key's value.

Not merging under `GROUP BY` would constrain join orders, and evaluate columns outside their `CASE`. Marking merged expressions
would not survive constant folding. Stored views are not checked again, so those of earlier releases still run.

**Tests.** `ddl/testdata/portable/merged_queries.sql`, whose output is PostgreSQL's, and `TestSubqueryCannotReadAnUngroupedColumnOfAView`.

**Cost.** The second compilation; not measured.
