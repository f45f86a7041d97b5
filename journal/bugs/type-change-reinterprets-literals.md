# A type change reinterpreted literals

Seen by a model testing schemas. `CHECK (code > '10')` became a numeric comparison when `code` became an integer. `USING` on a generated column had no effect.

**Cause.** Expressions are stored as text, so a quoted literal takes its type from the column at each compilation. The rewrite recomputed a generated column after converting it.

**Fix.** A type change compiles each dependent check and index under both types, and gives a cast to each literal whose type would change.
Casting every literal when it is stored would not have covered existing tables. `USING` on a generated column is `42611`, as in PostgreSQL 15.

**Elsewhere.** A default is stored with its type already.

**Test.** `internal/sql/ddl/testdata/portable/type_changes.sql`.
