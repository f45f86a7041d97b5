# A function outside an index's search path could not be replaced

**Found by** a model that tested the check of stored results. 0.4.0 had no such check.

**How it showed.** An indexed function in `public` had `SET search_path = pinned`, and called `shift`. Replacing `public.shift` got `2BP01`, although only `pinned.shift` could be called.

**Cause.** The search for callees always included the caller's own schema, as an estimate of a session's path.

**Fix.** A body with the clause uses only its schemas. One that is reached only through such bodies uses those of all clauses. A body that mentions `search_path` keeps the wider estimate.

**What remains.** A function that an earlier schema of the same path hides still counts, because a role without `USAGE` on that schema calls it.

**Test.** `internal/sql/ddl/testdata/stored_results.sql`.
