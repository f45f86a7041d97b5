# A `RANGE` offset overflowed `float8`

Known from [the comparison with PostgreSQL](../measurements/query-equivalence.md): `RANGE 1e308 PRECEDING` failed with `22003` at the value -1e308.

**Cause.** The frame's bound used the SQL operator, which checks for overflow.

**Fix.** It uses plain floating-point arithmetic. Integers were already widened to `numeric`.

**Test.** `ddl/testdata/portable/merged_queries.sql`.
