# A function that an index called through an inherited search path could be replaced

**Found by** a model that tested [the previous fix](search-path-selects-another-overload.md) on a real node.

**How it showed.** An indexed function had `SET search_path = s, public`, and called one whose quoted body called `h`. `CREATE OR REPLACE FUNCTION s.h` succeeded instead of getting `2BP01`,
and the index then missed its row. So did a change of a function in the schema that `"$user"` denotes, or whose name in the path has a hyphen and no quotes.

**Cause.** The search for callees read only the clause of the direct caller, and split it with the SQL scanner.

**Fix.** The clauses of all visited functions count for each of them. `types.ParseSearchPath` parses both the setting and the clause, and `"$user"` stands for every schema with a role's name.

**Cost.** Such a clause now protects the functions of that name in every role's schema, also if that role has written no row.

**What remains.** A function without the clause whose result depends on the session's path is not immutable. [A name that came to denote another function](quoted-name-denotes-another-function.md) was fixed later.

**Tests.** `internal/sql/ddl/testdata/stored_results.sql`.
