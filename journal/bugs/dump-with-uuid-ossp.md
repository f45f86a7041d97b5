# A table with a `uuid_generate_v4()` default could be moved neither in nor out

Found by a model testing dumps. Both pipelines of `docs/clients.md` stopped with `42883` at `CREATE TABLE`. Without `ON_ERROR_STOP` the table and its rows were missing.

**Cause.** `CREATE EXTENSION "uuid-ossp"` is only a notice, and the function is built in.

- PostgreSQL's dump calls `public.uuid_generate_v4()`. `getBuiltinName` accepted no schema but `pg_catalog`.
- regionsql's dump called `uuid_generate_v4()` under an empty `search_path`, and has no `CREATE EXTENSION`.

**Fix.** Any schema may qualify `uuid_generate_v4`, or pgcrypto's `gen_random_uuid`. pg_dump sees both, and `uuidv4`, as `gen_random_uuid()`. A view keeps its column names.

**Tests.** `TestDumpedDefaultNeedsNoExtension` and `TestDumpedViewNeedsNoExtension`.

**Cost.** The schema need not exist. A node of an earlier version cannot evaluate a qualified call in a default or view.

**Remainder.** PostgreSQL 15 has no equivalent of `uuidv7()`.
A call directly in a `ROWS FROM` of several functions keeps its name, so PostgreSQL needs the extension for that view, which [dumps now include](catalog-misreported-extensions-and-classes.md).
A model testing this fix found that renaming it renamed the view's column (`TestDumpedViewKeepsColumnNamesOfRowsFrom`).
