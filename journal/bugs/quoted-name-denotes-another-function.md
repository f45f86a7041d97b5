# An index missed rows once a name in a quoted body denoted another function

**Found by** a model that tested [the previous fix](inherited-search-path-hides-callee.md).

**How it showed.** An indexed function's quoted body called `fold`. After a new `fold` earlier in its search path, a renamed schema or `DROP ... CASCADE`, the index missed its rows. PostgreSQL's does too.

**Cause.** The check of stored results looked only at changed objects that the expression had called before the statement.

**Fix.** A statement that gives or takes the qualified name of a routine, type or text search configuration compares what the quoted bodies denote before and after it. It gets `2BP01` if that differs and the table has rows.
Each body is compiled under its own `SET search_path`, or else under those of the expression's other functions and under its own schema followed by `public`. A name that denoted nothing may gain a meaning.

**Rejected, by reasoning.**

- Comparing the existing estimate of dependencies. It includes hidden functions and other tenants' functions, so it would refuse `CREATE FUNCTION length(my_type)` and the drop of a tenant's schema.
- Letting a name lose its meaning, which gives errors and no wrong rows. Nothing would remember the definition, so the next `CREATE FUNCTION` could bring the bug back.

**Cost.** A schema cannot be renamed while a table with rows has an index whose quoted body needs that name. In PostgreSQL the rename succeeds, and the table's inserts then fail.
If the argument types are unknown, as in a polymorphic body, every visible overload counts as called. `CREATE FUNCTION` now reads the stored expressions of all tables; not timed.
An identifier counts as a type only where the grammar allows one, judged by its neighboring tokens. So an alias without `AS` still protects a type of its name.
At first every identifier counted. A model found, by comparing migrations with PostgreSQL and 0.4.0, that a variable `status` then prevented the renaming of an enum `status`.
The first rule also missed the cast in `email::email`, where a parameter has the type's name, because `::` is two tokens.

**What remains.** The comparison does not see names that are built at run time, or the search paths of sessions. A function whose result depends on those is not immutable.
The row types of tables [were added later](body-row-type-changes-meaning.md).

**Test.** `internal/sql/ddl/testdata/name_rebinding.sql`.
