# Open: names in strings are not read as identifiers

Found by a model comparing sessions with PostgreSQL 15. After `CREATE SCHEMA` with a name of over 63 bytes, `SET search_path = 'that name', public` skips the schema,
so queries and inserts use the tables of `public` without an error. So does an unquoted `Österreich` in `set_config`.
With such names, `nextval`, `regclass` and `pg_get_serial_sequence` give `42P01`, and `to_regclass` returns NULL. `SET ROLE` with a long name in a string gives `22023`.

**Cause.** The parser truncates identifiers to 63 bytes and folds only ASCII letters. `applySearchPath` and `SplitQualifiedName` truncate nothing and use `strings.ToLower`.
No fix has been attempted.

**Test.** `search-path-misreads-schema-name.py`.
