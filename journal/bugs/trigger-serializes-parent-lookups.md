# Any trigger made a load look up one parent at a time

**Symptom.** Found by a model that used 0.4.0. With an `AFTER INSERT` trigger, even an inactive one, a `COPY` of 200 rows into a table with `region_from` took 33.5 s instead of 0.6 s.

**Cause.** Rows shared the search for their parents only in a statement without triggers.

**Fix.** Only an active `BEFORE` trigger, or a routine in an expression, can run between the rows, so only those prevent it. An upsert keeps the earlier rule.

**Test.** `TestAfterTriggerKeepsTheSharedSearchForParents`.
