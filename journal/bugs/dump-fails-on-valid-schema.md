# Valid schemas could not be dumped

Found by a model testing dumps. A column `system_user` failed `pg_dump`, and a view `FROM gateway_region()` failed the restore. So did a [lowered `MAXVALUE`](lowered-maximum-exhausts-sequence.md).

**Cause.** The grammar is PostgreSQL 17's, which reserves that word. The dump replaces the call by a constant, which is no `FROM` item.

**Fix** (f42ad32). The parser substitutes an identifier of the same length for the word, and restores it in the tree. A dumped view wraps the constant in a call.

**Other places.** The constant also lost the column's name, and PostgreSQL 15 needs an alias for each subquery. A dumped view gets both.

**Test.** `newer_keywords.sql`, `TestDumpedViewKeepsItsColumns`.
