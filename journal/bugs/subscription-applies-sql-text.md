# A subscription changed other rows than the publisher

**Symptom.** Found by a model that reviewed 0.4.0, and by models that tested it. A change of one of several equal rows replaced all of them, and lost their local columns.
Statement triggers fired for each row, the triggers of partitions saw merged changes, and a row that a trigger skipped "did not exist". Nor did a row whose local type rounds its key. A table without columns stopped the subscription.

**Cause.** Changes were SQL statements, whose row counts stood for their outcome. The decoding library also refuses an insertion without columns.

**Fix.** [Each change locks and writes one row](../design/subscription-apply.md). A new value of an identity column is now applied, as in PostgreSQL.

**Tests.** `TestChangeTakesOneOfEqualRows`, `TestOnlyRowTriggersFire`, `TestKeyWithoutLocalPrimaryKey`, `TestTableWithoutColumns`, `TestRandomTransactionsReachSubscription`.
