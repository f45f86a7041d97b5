# `FETCH` ignored the preceding `ALTER SEQUENCE`

Found by a model comparing cursors with PostgreSQL 15. Directly after `ALTER SEQUENCE s RESTART 100`, a cursor's `nextval` continued the old values. After a rollback to a savepoint it
drew from the state that had been rolled back, and a later call could return the same value.

**Cause.** The session reads its catalog at the start of a statement, and `FETCH` starts none.

**Fix.** While a portal is suspended, a schema change and its rollback end by reading the catalog.

**Rejected.** Reading it at each `FETCH` could move the snapshot of a transaction that has only read.

**Elsewhere.** Resumed portals, `WITH HOLD` at the commit, and the other functions that use the catalog, such as privilege checks, had the same defect.

**Cost.** One more lookup of the catalog for such a statement, not measured. **Test.** `cursor_schema_changes.sql`, recorded from PostgreSQL 15.
