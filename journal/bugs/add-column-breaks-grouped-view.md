# `ADD COLUMN` broke a view with `*` and `USING`

Found by a model testing clients. If the view grouped by a primary key, its dump got `42803`. If it read `tableoid`, it got `42703`.

**Cause.** Where `*` could not be expanded from the text alone, a subquery of the old columns replaced the table.

**Fix.** The binder supplies the expansion, also within `ROW` and `VALUES`.

**Elsewhere.** Any join with an alias got that subquery, and so made the view depend on every column.

**What remains.** The subquery is still used for `(t).*`, for the whole row or column aliases of a join, and for a `*` with a column that no name identifies.

**Test.** `view_bindings.sql`, recorded from PostgreSQL 15.
