# A stored `regtype` or `regproc` literal followed its name

**Found by** a model that compared scripts with PostgreSQL 15.

**How it showed.** A view or default with `'mood'::regtype` returned the new type `mood` after the old one was renamed and another created. PostgreSQL keeps the first.

**Cause.** `freezeLiterals` bound only `regclass` and `regconfig` literals to OIDs.

**Fix.** It also binds `regtype`, `regproc`, `regprocedure`, `regnamespace`, `regrole` and their arrays. One function finds these literals for the catalog's texts, for the restore of a table or database, and for `DROP`.

**Differences.** PostgreSQL refuses a stored `regrole` literal; here it keeps its role, but does not block `DROP ROLE`. An array blocks the drop of its elements only here. `pg_depend` has no row for these literals.

**Cost.** A statement that drops an object searches all stored texts once. The fix waits for cluster version 6, because 0.4.0 would dump the OIDs. Earlier definitions keep their names until they are created again.

**Test.** `object_literals.sql`, recorded from PostgreSQL 15.
