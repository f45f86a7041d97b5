# A schema change broke a view's `FOR UPDATE OF`

Found by a model testing [the aliases of ambiguous tables](rename-rebinds-view-reference.md). After `ADD COLUMN`, a view with `FOR UPDATE OF t` over two tables named `t` got `42P01`.

**Cause.** The new aliases were applied only to column references.

**Fix.** The binder also reports the items of a locking clause.

**Elsewhere.** No other syntax of a `SELECT` names a `FROM` item. The other rewrites keep the item's name.

**Cost.** None outside the schema change. **Test.** `view_locking_clause.sql`, recorded from PostgreSQL 15.
