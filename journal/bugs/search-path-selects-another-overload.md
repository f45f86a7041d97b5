# An overload that an index called could be replaced

**Symptom.** Found by a model that tested the choice of overloads against PostgreSQL. An indexed function had `SET search_path` and the body `SELECT o(k(a))`.
`CREATE OR REPLACE` of the `o` that it called succeeded instead of getting `2BP01`, and the index then missed rows.

**Cause.** `Linker.MayCall` compiles the body with the schemas of the caller and the callee as the search path. The actual path selected another `k`, whose result type selected another `o`.
That `k` could be replaced too, if the caller's own schema had one.

**Fix.** No overload is ruled out if an unqualified name in the body denotes a function, a type or a table in a third schema, or in both of those.
The search for callees includes the schemas of the caller's `SET search_path`.

**Test.** `internal/sql/ddl/testdata/stored_results.sql`.
