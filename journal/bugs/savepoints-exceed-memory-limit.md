# Savepoints kept settings beyond the memory limit

**Symptom.** Found by a model testing SQL.
12,500 savepoints with large settings took 4,000 MB under `GOMEMLIMIT=1500MiB`.

**Cause.** Each savepoint keeps the settings of its time, and no single statement allocated enough for a check.

**Fix.** From the fifth savepoint of a transaction, `SAVEPOINT` checks the heap, as preparing a statement does.

**Test.** `TestSavepointsAreRefusedBeyondTheMemoryLimit`.
