# `UPDATE ... RETURNING` panicked after its commit

Suspected by a model reading 5dae3ed3, and reproduced by another at the `kv` interface. An escrow update that reads its row at the commit panicked in
`readAtCommit` if global reads had left its transaction within one write of the memory budget.

**Cause.** That write made the transaction bulk, which moves the write buffer to a file. `readAtCommit` takes its key from the buffer.

**Fix.** Such a transaction has made its only write, so it does not become bulk. One that already is takes the exclusive lock.

**Test.** `TestUpdateThatReadsAtItsCommitNeverMakesItsTransactionBulk`.
