# The index upgrade of a large table blocked small ones

**Symptom.** Found by a model testing 0bacb5d, which caused it. After an upgrade, a table of one row refused writes for 56 s.

**Cause.** Indexes were upgraded one at a time, and one of 1.5 million rows came first. Its `CREATE INDEX` had taken 14 s on the same busy machine.

**Fix.** Up to eight tables are upgraded at once.

**What remains.** The large table's own writes wait for its upgrade, and eight large tables delay the rest.

**Test.** `TestIndexUpgradeDoesNotWaitForAnotherTable`.
