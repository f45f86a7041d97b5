# A `FOR UPDATE` lock was released with the learned locks

Found by a model checking a record of clients' requests. A block read a row with a learned lock, and then locked it `FOR UPDATE`. A later query released that lock,
another client updated the row, and the block's `COMMIT` succeeded. e00228e failed that query with `40001` instead.

**Cause.** The `FOR UPDATE` reused the learned lock without a request, and only a request recorded that the transaction had asked for a lock. So it still counted as
a reader, which gives up its optional locks instead of failing.

**Fix.** The reuse records that too. That covers all rules that release optional locks: after a changed read, a timeout and a deadlock.

**Elsewhere.** The other locking reads without a request follow a write of the row or a requested span lock, or precede an insert.
A reused lock [no longer precedes holds](update-lock-admitted-reservation.md).

**Test.** `TestReusedLearnedLockIsNoLongerOptional`.
