# Open: a table with a `uuid_generate_v4()` default can be moved neither in nor out

Found by a model testing dumps. Both pipelines of `docs/clients.md` stop with `42883` at `CREATE TABLE`. Without `ON_ERROR_STOP` the table and its rows are missing.

**Cause.** `CREATE EXTENSION "uuid-ossp"` is only a notice, and the function is built in.

- PostgreSQL's dump calls `public.uuid_generate_v4()`. `getBuiltinName` accepts no schema but `pg_catalog`.
- regionsql's dump calls `uuid_generate_v4()` under an empty `search_path`, and has no `CREATE EXTENSION`.

No fix has been attempted.

**Tests.** `dump-with-uuid-ossp-fails-restore.py` and `dump-omits-uuid-ossp.py`.
