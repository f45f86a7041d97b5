# A dump lost the grantor of a privilege

Found by a model testing clients. After a restore of a dump, a delegated privilege outlasted `REVOKE ... CASCADE` from the role that had granted it.

**Cause.** Access lists named the owner as every grantor.

**Fix.** They name the stored one, for relations, schemas and databases. So does `information_schema.table_privileges`.

**Test.** `grantors.sql`, recorded from PostgreSQL 15.
