# A granted `LOCK TABLE` excluded no writer

Found by a model testing the lock and portal fixes. B waited to lock a table that A used. A took the same mode and committed. Others could then write under B's lock.

**Cause.** Since 740fbfd all grants of a mode that conflicts with itself had one key. A transaction goes ahead of a locker that waits for it, so A overwrote and deleted B's grant.

**Fix.** The key of a table lock's grant always has the process ID. Advisory locks let nobody go ahead, and keep the shared key.

**Test.** `TestTableLockUpgradeKeepsTheWaitersGrant`.
