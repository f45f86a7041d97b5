# A rewrite that committed during a recovery lost the rows of the region

**Symptom.** Found by a model testing the operator's tools. An online `ALTER TABLE` that committed in the first 10 s of
`region recover` left its table with 0 of 100 rows there, and the command reported success.

**Cause.** The command read the catalog and the rewrite records once, before the plan. The rollback of a change that had
been published meanwhile did nothing, so the rows were recovered into the old storage.

**Fix.** After the groups are fenced and their transactions decided, the command rolls back the changes of the current
catalog and then reads the schema again. A later change cannot replace the storage of lost rows, because it cannot read
them. The integrity check already reads the catalog for each page.

**Cost.** Three more reads of the catalog.

**Test.** `TestS20RecoveryRepeatsARewriteThatCommitsDuringItsPlan`.
