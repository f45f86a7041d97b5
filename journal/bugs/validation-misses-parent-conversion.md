# A validated foreign key had orphans

Found by a model testing concurrent schema changes. `ALTER code TYPE ... USING lower(code)` on the parent committed during an online `VALIDATE CONSTRAINT`, and both succeeded.

**Cause.** The conversion skipped `NOT VALID` keys, and the validation had read the old parent rows.

**Fix.** A conversion also checks the keys that a change in progress validates. A key that is being added was checked already. A conversion in an open block is repeated at its commit, and then conflicts.

**Test.** `TestParentConversionDuringValidationLeavesNoOrphan` converts before each transaction of the validation in turn.
