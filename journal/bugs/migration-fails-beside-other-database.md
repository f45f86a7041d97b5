# A migration failed because of one in another database

A migration of graphile-worker once got `40P01` while other applications migrated other databases. Four of its migrations side by side in virtual time gave no error.
A model then added eight shapes of other migrations, and found two bugs. That the second caused the original error is inferred.

1. **`40001`.** A block that has read `pg_catalog` depends on one row for its database, and on one for the objects outside all databases. Functions, procedures and publications
   counted as such objects, so each `CREATE FUNCTION` failed the catalog readers of every database. They now write the row of their database.
2. **`40P01`.** After two such conflicts the third attempt share-locked the schema version. The commit of any other schema change then had the exclusive lock and waited for the
   shared one, while the retry's own DDL waited for the exclusive one. A retry keeps its age, so the victim was usually the other transaction.
   A retry whose earlier attempts locked schema rows now locks the version exclusively at its first read.

**Cost.** Such third attempts run one at a time in the whole cluster. If one has not read `pg_catalog`, its first new object waits 2 s for a reservation of OIDs, which its own lock prevents.

**Tests.** `TestCatalogReaderConflictsOnlyWithItsDatabase`, `TestRetriedMigrationDoesNotDeadlockWithAnotherDatabase`.
