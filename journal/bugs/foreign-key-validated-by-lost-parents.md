# A foreign key was validated by parent rows that a recovery discarded

**Found by** a model testing [the export rules](../../docs/safety-rules.md#export). It was in no release.

**How it showed.** The frontier of one region was stalled, and a row was changed there. Another region then ran 18 kinds of statement that depend on that change, each of which
should have waited. Three forms of `ADD FOREIGN KEY` and `VALIDATE CONSTRAINT` succeeded. After the loss of the parents' region, the recovery printed `Recovered`, and left a
validated key with an orphan row. A `setval` from a query succeeded too, but like any query's result, its argument is not covered by X2.

**Cause.** A job waited for the export of the homes of its spans, which are those of the child table. Its batches only read, so no commit waited for the parents.

**Fix.** The publication also waits for every home of each parent table, and fails if a recovery has discarded a timestamp there since the statement began.
Making each checkpoint wait instead would let one region's outage stop the saved progress of the others.

**Test.** `TestX2ForeignKeyIsNotValidatedByUnexportedParents`.
