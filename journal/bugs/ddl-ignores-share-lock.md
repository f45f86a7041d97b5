# Some schema changes ignored a `SHARE` lock

Found by a model testing clients. A new foreign key to a locked table, and `CREATE INDEX CONCURRENTLY` on it, did not wait.

**Cause.** A schema change locked only the relations whose descriptors it edited, and a foreign key is stored in the child. Both forms of `CREATE INDEX` took `SHARE`.

**Fix.** A statement also locks the parent of each foreign key that it adds. `CONCURRENTLY` takes `SHARE UPDATE EXCLUSIVE`.

**Elsewhere.** Dropping a foreign key or its table locks the parent too, as in PostgreSQL.

**Test.** `TestSchemaChangesWaitForAShareLock`.
