# A parallel restore omitted a foreign key

Found by a model testing clients. `pg_restore --jobs 4` could add a foreign key before the key that it references, and so failed to add it.

**Cause.** `pg_depend` had no rows for keys, so the archive recorded no order between them.

**Fix.** A foreign key depends on its columns and on the referenced index. That index belongs to its constraint, which depends on its own columns.

**Test.** `foreign_key_dependencies.sql`, recorded from PostgreSQL 15.
