# A subscription took a round trip for each row of a table with a trigger

**Symptom.** The seeds of `TestRandomTransactionsReachSubscription` with 12,000-row insertions exceeded their limit of two minutes once the subscriber's tables had localities. They were then run without localities.

**Cause.** Any row-level trigger made every change of its table a statement of its own, also the changes that it does not fire for. Each statement locked its keys in the other regions.
Sharing a statement was not enough: a trigger that writes makes the batch flush, and lock, for each row.

**Fix.** Only the changes that fire a trigger keep their order. Consecutive ones share a statement if their triggers are `BEFORE` and volatile, since those see the same rows either way.
Such an insertion locks the keys of all its rows first (`dml/early_lock.go`).

**Result.** Seeds 0 and 5 take 11 s each on three cores, with their localities.

**Remaining.** A round trip for each row remains for `AFTER` triggers, and for a writing `BEFORE` trigger in a copy that is one transaction, in an insertion through a partitioned table, or in an update of a unique key.

**Test.** `TestBeforeTriggersShareStatementsAndSeeEachChange`.
