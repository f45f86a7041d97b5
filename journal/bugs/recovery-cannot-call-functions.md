# A recovery could not call user-defined functions

**Found by** a model that tested the operator's tools, on real processes. 0.4.0 has it too.

**Symptom.** A table with an index on a function was never repaired, and stayed unusable. A repeated `ADD COLUMN` with such a default stored NULL.

**Cause.** The recovery built its own planning environment, without the routine linker.

**Fix.** `OperatorSession` uses the contexts of online schema changes, in the table's database and with its owner's privileges.

**Test.** `TestS20RecoveryCallsTheFunctionsOfATableInAnotherDatabase`.
