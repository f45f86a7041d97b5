# A lock request outlived its statement

Found by a model testing the core. After `lock_timeout` and `ROLLBACK TO SAVEPOINT`, the request stayed in the leader's queue. It was granted later, or closed a
false cycle whose victim lost its locks unknowingly, so that two transactions held one `FOR UPDATE` lock and both committed.

**Cause.** The gateway only stopped waiting. Nothing told the leader before the transaction ended.

**Fix.** Lock requests are numbered, and a failed one is withdrawn by a notice. The leader ends its waits, refuses it if it arrives late, and releases the locks
that it created. A notice without a number would be unsafe: delayed or duplicated, it could release a lock that a later read relies on. So it releases
nothing once a later request has arrived. Span locks and local holds at first stayed too, and are now released. A hold in another region stays, since its request has logged it, and so does the extension of an earlier lock.

**Elsewhere.** Requests for holds had the same defect, and a `NOWAIT` scan kept the rows before the one that it failed on. Prepares end with their transaction.

**Tests.** `TestInterruptedLockRequestLeavesItsQueue`, `TestFailedNoWaitRequestKeepsNoLock`, `TestWithdrawalReleasesEveryKindOfLockThatItsRequestCreated`.

**Cost.** The protocol between nodes has version 4.
