# After `ADD COLUMN`, a view over a join with column aliases depended on unused columns

Found by models testing views. `DROP COLUMN` then got `2BP01`, and with `CASCADE` it dropped the view.

**Cause.** A new column would shift the join's aliases, so the table was replaced by a subquery of all of its older columns.

**Fix.** As in PostgreSQL's printed definition, the join gets an unused alias at the position of the new column. The view is compiled with that column, and each join is adjusted just before its aliases apply,
which covers `USING`, nested joins and self-joins.

**Remaining.** The subquery is still used if that compilation fails, or if the same statement drops the primary key. Views that already have one keep it.

**Cost.** One more compilation of such a view for each added column, not measured. **Test.** `view_join_aliases.sql`, recorded from PostgreSQL 15.
