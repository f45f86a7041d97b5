# A built-in function ignores its position in the search path

**Found by** a model, while it wrote the expected failures for [falsely immutable indexes](index-outlives-its-expression.md).

**How it showed.** With `search_path = other, pg_catalog`, `abs(-1)` calls the built-in function although `other.abs(int)` exists. PostgreSQL 15 calls the latter.

**Cause.** `selectRoutine` let a built-in function hide each routine with the same argument types, without consulting the search path.

**Fix.** The earlier schema wins (`Scope.hidesBuiltin`). No stored text changes its meaning: it names a routine by its OID, and an unqualified name in it is never looked up in the path.
A keyword such as `current_catalog` in `FROM` became an unqualified call, and is now qualified.

**Stricter than PostgreSQL.** There the caller of a `SECURITY DEFINER` routine can replace `abs` in its quoted body, and so run as the definer. The fix would have opened that for existing routines.
So under a path that another role may have chosen, only a function whose owner already has the current user's privileges replaces a built-in one. A routine's own `SET search_path` counts as its choice.
An overload with other argument types is selected as before, and as in PostgreSQL.

**Test.** `portable/builtin_precedence.sql` in `internal/sql/routine`, with PostgreSQL's output, and the end of `differences.sql` there.

**Cost.** One more field in the key of a plan. `pg_get_expr` does not qualify a built-in function that the reader's path hides; `pg_dump` has an empty path.
