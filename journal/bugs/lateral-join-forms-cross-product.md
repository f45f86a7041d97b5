# A lateral subquery ran once per row of a cross product

A join of 2,000 offers, a `LATERAL ... LIMIT 1` subquery and 1,000 sellers, on a column of that subquery, ran the subquery 2 million times and passed its timeout of 15 s.

The planner adds the relation whose single step is cheapest. The cross product of offers and sellers cost less than the subquery, and its effect on the next step was not counted.

A lateral relation that can follow the joined ones now precedes every cross product. A search over more than one step would find this too, but would raise the planning time of every join.
The plan is in `internal/sql/plan/testdata/plans/joins`.
