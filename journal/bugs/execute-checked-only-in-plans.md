# `EXECUTE` was checked only in plans, and there for too much

Found by a model that tested 0.4.0. Any role ran a revoked `SECURITY DEFINER` function through an argument of `EXECUTE`, `ALTER TABLE`, a partition bound or a domain.
Conversely, one expression index locked every reader without `EXECUTE` out of its table.

**Cause.** The check went over the routines that a plan had compiled. Expressions outside a plan had no check, and a plan compiles indexes that it never evaluates.

**Fix.** `routine.runCall`, which every call passes, checks the current user. A plan still checks the calls that its text or its views name, and marks them, so that
`SELECT set_config('role', ...), f()` works as in PostgreSQL. `Host.AllowCallsOf` covers the calls that PostgreSQL does not make: the removal of an index entry,
the region of a key, and a writer's share of another role's schema change.

**Rejected.** Computing an old index entry as the table's owner. The deleting session controls the search path, so that would have let it run its own overloads
as the owner. For the same reason `DropPrivilegesTo` only ever lowers privileges.

The first version skipped the check for an old entry, reasoning that the row's writer had passed it. But a `CASE` on a falsely immutable function
can avoid the call at the insert and make it at the deletion. So the owner needs the privilege. A recovery and an index upgrade still skip it, so that no `REVOKE` can stop them.

**Test.** `routine/testdata/portable/privileges.sql`, with PostgreSQL's output.

**Regressions.** A model that reviewed the fix found that two functions in a table's checks evicted each other from a cache of one grant, so each call listed the user's memberships.
The cache is now a map, and `DropPrivilegesTo` keeps its latest result. Only a timed script shows that. Still open: `CREATE TABLE AS` repeats the checks of a domain column, and so needs `EXECUTE` on their functions.

`EXPLAIN` also skipped the check, because its plan did not take over the calls of the explained one. `privileges.sql` has that case too.

**Cost.** A lookup in a map for each call in a table's expression. DDL on an empty table accepts a function that its author cannot call, and the first
row fails; PostgreSQL refuses the DDL. A `DELETE` still needs `EXECUTE` on what an index function itself calls.
