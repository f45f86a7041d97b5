# An upgraded hold passed a preceding shared lock

**Symptom.** Found by a model reading the lock table, and shown there by a test, not on real processes. A local transaction stalls, so its hold counts
as global, and a reader's shared lock precedes it. The transaction then locks the row exclusively and prepares a replacement of the counter.
That was granted, so it could commit below the reader's timestamp: a violation of serializability.

**Cause.** `acquireRow` skipped all checks for a writer whose lock already named the changed columns. Here the hold had named them.

**Fix.** `coversRequest` applies the rule of `HoldsEscrow` to replacements: a lock that is no longer global covers no change of a column that
another owner has share-locked, on the row or on a span.

**Test.** `TestS16UpgradedHoldWaitsForPrecedingSharedLock`.
