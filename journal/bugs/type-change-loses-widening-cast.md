# A type change lost a widening cast

Found by a model testing [the previous fix](type-change-loses-implicit-casts.md). After `smallint` became `numeric`, `coalesce(a, 0) / 2` in a check no longer divided as integers.

**Cause.** No cast between two integer types, or two float types, was kept, because PostgreSQL has mixed operators for them. It has those only for comparisons and `+ - * /`.

**Fix.** Only the operands of those operators get no cast. Neither does an integer whose value the cast cannot change, so such an index still matches its text in `ON CONFLICT`.

**Elsewhere.** `%`, `&`, `CASE`, `greatest` and functions of a `real` had the defect. A change from `bigint` to `integer` made `coalesce(a, 0) + 2000000000` overflow.

**Difference.** After `smallint` becomes `bigint`, PostgreSQL keeps the cast to `integer` and fails on large values. Here they are accepted.

**Cost.** None outside the schema change. **Test.** `type_change_casts.sql`, recorded from PostgreSQL 15.
