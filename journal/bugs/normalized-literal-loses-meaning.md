# A normalized literal lost its meaning

Found by two models, one reviewing stored values and one testing SQL, with one client and no fault.

- `DELETE ... WHERE created_at < now() - '30'::interval day` deleted a row that was an hour old, and `'5'` was stored in an `interval day` column as zero.
- `DELETE ... WHERE '2024-01-01 12:00' BETWEEN date_column AND timestamp_column` dropped the time of day, and deleted the wrong row.

**Cause.** A session replaces literals with parameters to share plans. A parameter has one type, without a modifier. A literal is
read anew for each use, and the fields of an interval type give it its unit.

**Fix.** `tryCoerce`, the one place where an untyped parameter gets a type, lists the parameters for which that matters. The session
puts those literals back, as it already did for partial indexes. Keeping every left operand of `BETWEEN` and `IN` in the text would have been
simpler, but the syntax cannot show an interval column.

**Other places.** `TestNormalizationChangesNoResult` runs 9,000 seeded statements with and without normalization, over the types and
their modifiers. It found a third difference: `UPDATE t SET small = 70000` succeeded if no row matched, because the cast of a parameter was not
evaluated in advance. It now is. Negative numbers, `CASE`, `NULLIF`, row comparisons and arrays showed none.

**Tests.** That test, and `ddl/testdata/portable/literals.sql`, whose output is PostgreSQL's.

**Cost.** Such a statement is planned once for each value of that literal, and a cast of a parameter runs twice. Neither was measured.
