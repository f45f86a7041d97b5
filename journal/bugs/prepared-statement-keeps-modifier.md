# A prepared statement kept a stale type modifier

Found by a model testing SQL. After a column changed from `numeric(6, 2)` to `numeric(8, 4)`, a prepared query still ran, and described the old scale.

**Cause.** `checkResultType` compared types without their modifiers.

**Fix.** It compares those too, and fails with `0A000` as PostgreSQL does, so the client prepares the statement again.

**Test.** `ddl/testdata/portable/prepared_modifier.sql`.

**Cost.** Widening a `varchar` now invalidates the prepared statements that return it.
