# `DROP COLUMN` shifted the column aliases of a join

Found by a model testing clients. A view over `(a CROSS JOIN b) j (unused, id, amount)` returned other columns after `ALTER TABLE a DROP unused`.

**Cause.** Aliases are positional, and only those of the table itself were adjusted.

**Fix.** The binder reports the origin of each column of an aliased join, and the drop removes the aliases at the positions of its column.

**Elsewhere.** The aliases of a subquery or `WITH` query name columns that the view uses, so the drop is refused. `ADD COLUMN` already hides its column from such joins.

After such an `ADD COLUMN` the view [depended on the older columns](join-aliases-block-drop-column.md).

**Cost.** One more compilation of such a view for each dropped column, not measured.

**Test.** `view_join_aliases.sql`, recorded from PostgreSQL 15, with `USING`, nested joins, a self-join and several drops in a statement.
