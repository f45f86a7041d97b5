# Names in strings were not read as identifiers

Found by a model comparing sessions with PostgreSQL 15. After `CREATE SCHEMA` with a name of over 63 bytes, `SET search_path = 'that name', public` skipped the schema,
so queries and inserts used the tables of `public` without an error. So did an unquoted `Österreich` in `set_config`.
With such names, `nextval`, `regclass` and `pg_get_serial_sequence` gave `42P01`, and `to_regclass` returned NULL. `SET ROLE` with a long name in a string gave `22023`.

**Cause.** The parser truncates identifiers to 63 bytes and folds only ASCII letters. `applySearchPath` and `SplitQualifiedName` truncated nothing and used `strings.ToLower`.

**Fix.** Both call `types.ParseIdentifier`, and so do the settings that name a role. The other calls of `strings.ToLower` in `internal/sql` fold no name of a schema object.

**Test.** `TestScripts/postgres/names_in_strings`, recorded from PostgreSQL 15.

**Cost.** An unquoted `Österreich` in a string no longer names `österreich`. Rows that went to the wrong schema stay there.
That also applies to stored text: `nextval('Österreich_seq'::text)` for `österreich_seq` gets `42P01`, and a dump omits `colocate_with = 'Ärger'` for `ärger`.
