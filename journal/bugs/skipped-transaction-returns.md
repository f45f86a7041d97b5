# A second SKIP brought back the first transaction

**Symptom.** Found by a model that tested the connectors of 0.4.0. With two consecutive failing transactions, the errors alternated between their LSNs.

**Cause.** A position without changes was not stored, and the subscription remembers one skipped LSN.

**Fix.** The position is stored after a skipped transaction, and before every failed one.

**Test.** `TestSkippedTransactionsStaySkipped`.
