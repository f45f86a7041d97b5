# A column changed the types of an `IN` list

Found by a model testing SQL. With a `real` column at 0.1, `rate IN (0.1, 0.2, other)` matched no row.

**Cause.** `bindInList` gave the items a common type only if none read a column. PostgreSQL does so for any two or more items that name no column of
their own query, and compares the rest one by one.

**Fix.** The same rule, by the names that an item uses. Slots would be the wrong test: an outer column and `count(*)` have one and count as
constants, and a merged subquery's constant has none and counts as a column.

**Other places.** `IN` and `ANY` also failed for a date beyond the last timestamp, which `=` accepts. They now widen dates as `=` does.

**Test.** `ddl/testdata/portable/literals.sql`.
