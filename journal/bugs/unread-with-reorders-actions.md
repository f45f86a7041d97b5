# An unread `WITH` query reordered referential actions

Found by a model testing a552651. `WITH d AS (DELETE FROM orders ...) DELETE FROM customers ...` deleted an invoice that `RESTRICT` protects in PostgreSQL. The reverse statement failed under `NO ACTION`.

**Cause.** `WITH` mutations run first here. PostgreSQL runs the unread ones after the statement, from the last to the first.

**Fix.** `rankMutations` gives their events that order. Reordering the mutations themselves would break statements that delete a key and insert it again.
Events keep the order of execution if two mutations of one table can reuse a key, because a cascade would otherwise confuse the children of two rows.
PostgreSQL's order of the queries that it reads depends on its plan, so such statements check `NO ACTION` at their end.

**Test.** `dml/testdata/portable/action_order.sql`, which also passes on PostgreSQL 15.

**Later.** The mutations of one table [now run in that order too](unread-mutation-runs-first.md), which removed the exception for reused keys.
