# An exempt row failed the deferred check of another

Found by a model testing clients. Under a deferred `NOT VALID` foreign key, `COMMIT` got `23503` for a row that had been deleted or rolled back, if an old row had the same missing parent.

**Cause.** A deferred check holds the key's values, and fails if any child has them.

**Fix.** Under `NOT VALID`, the check for a new child ignores the rows that the transaction has not written. That for a removed parent counts all children, as in PostgreSQL.

**Rejected.** Recording the child's primary key would miss a row whose key changes later in the transaction.

**Elsewhere.** The checks after a referential action use the same search.

The false error [stayed](updated-exempt-row-fails-commit.md) after an update of that old row, or a removal of its parent that was rolled back.

**Cost.** One lookup in the write buffer for each such row. **Test.** `deferred.sql`, recorded from PostgreSQL 15.
