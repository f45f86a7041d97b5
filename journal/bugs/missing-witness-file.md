# A witness claimed entries that it could not supply

**Found by** a model that tested 0.4.0.

**How it showed.** Without the oldest file of `witness`, every start exited with `entry 1 is missing`. The model also suspected that a recovery stops at a witness whose file was damaged
while it ran. A test confirmed that: the plan chose the same witness each time.

**Cause.** The write-ahead log cannot tell a lost first file from a truncation, and nothing compared its batches with the ranges of the state record.

**Fix.** `witness.Open` requires a batch for every entry of those ranges, so the directory is set aside as after any damage. A replay that cannot read its segment asks the group's other witnesses.

**Tests.** `TestStoreThatOpensAfterAnyDamageHasEachEntryThatItDescribes` and `TestRecoveryReadsDamagedEntriesFromAnotherWitness`.
