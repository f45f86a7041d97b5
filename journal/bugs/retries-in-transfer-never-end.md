# Retries during a transfer approached the deadline without reaching it

**Found by** seed 690020 of the random SQL histories, whose virtual time stopped. The only runnable goroutine was repeating a locking read of a global row. No release had this bug.

**Cause.** During a transfer of the global leadership, a retry waits a quarter of the remaining timeout. If the gateway's own node refuses, no other time passes, so the delay fell to zero with a few nanoseconds left.
A test of that arithmetic shows it. That it stopped the seed is inferred from the stack. On a real clock it would only spin briefly.

**Fix.** The quarter is at least 1 ms. It costs nothing.

**Test.** `TestRetriesDuringATransferEndAtTheDeadline`.
