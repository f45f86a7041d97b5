# A restore continued across a recovery of the global group

**Found by** a model, as an untested lead.

**How it showed.** In virtual time, a restore whose rows were all in the surviving region continued after `region recover global`. The consequences are from reading: if the lost entries include its last commit,
it loads files again over the rows that clients have changed, and resets the sequences. A restore that started before the end of the recovery could allocate the storage identifiers of a lost table.

**Cause.** Only the recovery of a region failed its restores, and a restore edits the catalog without the check that schema changes have.

**Fix.** The commit that ends the recovery rolls all restores back. Until then none can reserve storage or publish its schema (`58R01`).

**Cost.** Such a restore must start again.

**Test.** `TestRestoreFailsIfTheGlobalGroupIsRecovered`, for the rollback. The refusal has no test.
