# A view refused valid expressions

Found by a model testing the deparser. `pg_catalog.bpchar` in a column definition list, and a frame offset that is an outer column named `unbounded`, got `0A000`.

**Cause.** The deparser prints the first as `char`, which has length 1, and the second as the keyword. The check of the stored text noticed both.

**Fix.** Every such type name loses its qualifier, not only that of a cast, and a column as a frame offset gets parentheses.

**Elsewhere.** `TRIM` with three arguments and a function named `rollup` cannot be printed either, but no such function exists.

**Test.** `stored_expressions.sql`, recorded from PostgreSQL 15.
