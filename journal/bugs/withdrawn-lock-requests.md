# A lock request outlived its statement

Found by a model testing the core. After `lock_timeout` and `ROLLBACK TO SAVEPOINT`, the request stayed in the leader's queue. It was granted later, or closed a
false cycle whose victim lost its locks unknowingly, so that two transactions held one `FOR UPDATE` lock and both committed.

**Cause.** The gateway only stopped waiting. Nothing told the leader before the transaction ended.

**Fix.** Lock requests are numbered, and a failed one is withdrawn by a notice. The leader ends its waits, refuses it if it arrives late, and releases the row locks
that it created. A notice without a number would be unsafe: delayed or duplicated, it could release a lock that a later read relies on. So it releases
nothing once a later request has arrived. Span locks, and an escrow hold that was granted while the notice was under way, stay.

**Elsewhere.** Requests for holds had the same defect, and a `NOWAIT` scan kept the rows before the one that it failed on. Prepares end with their transaction.

**Tests.** `TestInterruptedLockRequestLeavesItsQueue`, `TestFailedNoWaitRequestKeepsNoLock`.

**Cost.** The protocol between nodes has version 4.
