# A read-only block with a savepoint took learned locks

Found by a model testing the core. After `BEGIN READ ONLY` and `SAVEPOINT`, a query with a learned lock blocked writers.

**Cause.** Any savepoint made the transaction writable for the gateway, because `ROLLBACK TO` can undo `SET TRANSACTION READ ONLY`.

**Fix.** Only a savepoint that was set while the block could write does so. `beginTxn` is the only place that decides this.

**Test.** `TestReadOnlyBlockWithASavepointTakesNoLearnedLock`.
