# An unread `WITH` query ran before its statement

Found by a model testing clients. `WITH added AS (INSERT INTO tags ... ON CONFLICT DO NOTHING) DELETE FROM tags` lost a tag that PostgreSQL keeps.

**Cause.** Mutations ran in the order of their definitions. PostgreSQL runs the unread ones after the statement, from the last to the first.

**Fix.** `orderMutations` gives the mutations of each table the order that [their events already had](unread-with-reorders-actions.md). That order took a table for a later
`WITH` query of the same name, which would now have run a query before its input, so it follows the visibility of names.

**Rejected.** PostgreSQL's order across tables too. In `WITH p AS (INSERT INTO parent ...) INSERT INTO child ...` a child with `region_from` would be written
in the gateway's region and then moved. That order shows only in volatile calls, and in which of two errors is reported.

**Cost.** `WITH d AS (DELETE FROM t WHERE k = 1) INSERT INTO t VALUES (1)` is now `23505`, as in PostgreSQL. It succeeds if the `INSERT` reads `d`.

**Test.** `mutation_order.sql`, recorded from PostgreSQL 15.
