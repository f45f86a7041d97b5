# ALTER DEFAULT PRIVILEGES failed every open writer

**Symptom.** Found by a model testing progress. Every open writer of the database got `40001` after an `ALTER DEFAULT PRIVILEGES`.

**Cause.** The rules are in the database's descriptor, on whose row every transaction depended.

**Fix.** Transactions depend on a separate row, which every write of the descriptor also writes, unless it changes only those rules. A pending `CREATE TABLE`
is repeated on the latest catalog, and so still fails if its privileges would differ. The row needs no migration, since its first write is a change like any other.

**Cost.** A dropped database leaves that one row behind.

**Test.** `TestDefaultPrivilegesConflictOnlyWithNewObjects`.
