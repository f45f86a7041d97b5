# A migration made a feed send NULL for a dropped column

**Found by** a model that tested the [operation records](../design/operation-records.md), on real processes. No release has it.

**Symptom.** After `DROP code` and `ADD token uuid DEFAULT gen_random_uuid()` in one block, the feed sent an update of every row with NULL in `code`.

**Cause.** The backfill removes the fields of dropped columns. Only rows that the transaction had written before got a `Backfill` record. The others were net changes,
which are decoded with the catalog from before the commit.

**Fix.** Every backfilled row of a published table gets that record, which has no value. An online backfill thus logs one more key for each row.

**Test.** `TestS35BackfillSendsNoNullForADroppedColumn`.
