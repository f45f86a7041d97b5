# DDL skipped the `CREATE` privilege

Found by a model testing SQL. A role with only `USAGE` on a schema renamed its table there to `payments`, and received a superuser's inserts.

**Cause.** Renames, new indexes and sequences, and `OWNER TO` checked only ownership or membership. The exemption for identity defaults also covered explicit `nextval` calls.

**Fix.** Each has PostgreSQL's check. An identity default compiles to a call of its own.

**Elsewhere.** `TestPrivilegesOfSchemaChangesMatchPostgres` runs about 90 statements under 60 random sets of grants on both systems. These differed too:

- Too lax: `DROP OWNED` and `REASSIGN OWNED` through a membership without `INHERIT`; types, keys of a new table and `ALL TABLES IN SCHEMA` without `USAGE`.
- Too strict: `DROP INDEX` and `DROP TYPE` by the schema's owner; `GRANT` with a partial grant option, which now grants that part.

A cast in an expression can still name a type of a schema without `USAGE`, because stored views and defaults are resolved by name.

`internal/sql/ddl/testdata/portable/privileges.sql` has the reported cases of relations, and needs no PostgreSQL.
