# A feed reverted an escrow update

**Found by** a model that tested the [operation records](../design/operation-records.md), on real processes. No release has it.

**Symptom.** After an upsert that changed nothing and a decrement of the same row, the subscriber received the quantity 9 and then 10.

**Cause.** An identical update writes no row, so a later update of that row can still run under escrow. Its net change is sent before all records, and the record had the earlier row.

**Fix.** An identical update that precedes the key's other records repeats the row after the net change. Writing the row instead would change which triggers and checks consider it written.

**Test.** `TestS35IdenticalUpdateRevertsNoEscrowUpdate`.
