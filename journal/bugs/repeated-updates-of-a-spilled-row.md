# Repeated updates of one row were quadratic in a bulk transaction

**Found by** a model that tested the [operation records](../design/operation-records.md), on real processes.

**Symptom.** 20,000 insertions into a published table, whose trigger updated one summary row, took 33 s instead of 0.1 s.

**Cause.** A lookup in a spilled write buffer read all entries of its key, only to unite their changed columns. 0.4.0 does too, but the records make a transaction spill sooner.

**Fix.** The buffer remembers those columns for the keys that also have a recent entry, until its next file. The reproduction takes 0.3 s on a busy machine.

**Test.** `TestLookupOfARecentKeyRereadsNoFile`.
