# Two sessions held `ACCESS EXCLUSIVE`

Found by a model testing locks. B waited to lock a table that A used. A went ahead and locked it, and its node paused. B was granted the lock too, and both committed.

**Cause.** A locker that gets no answer from a node fences that node's users. A fence stops only sessions without a grant.

**Fix.** The transaction that writes the fence also reads the table's grants, and the locker waits for each conflicting one that does not wait for it.
A later request is blocked by the fencing grant, so two lockers that cannot reach each other have one winner too.

**Cost.** If such a holder's node is dead, the waiter needs up to 45 s, as behind any other holder.

**Test.** `TestTableLockWaitsForAnUnreachableHolderThatWentAhead`.
