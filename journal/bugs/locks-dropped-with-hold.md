# Row locks were taken from running transactions

Found by a model testing the core. A transfer locked two accounts `FOR UPDATE` and added to their balances. After 5 s another client updated both, with no fault.

**Cause.** The additions also took holds, and the expiry of an idle hold released all locks of its transaction in that group.

**Fix.** A request says whether a client relies on its locks. A leader then revokes only the holds, and a hold under an exclusive lock does not expire.

**Elsewhere.** Three other rules took locks without a fault, and no longer apply to such a block: a stall on a hot row, turning global on a row past its budget, and a deadlock
whose victim continues. The first version left a failed victim's locks in place while it stayed open at a savepoint; its gateway now releases them.
A `FOR UPDATE` could also precede a cross-region hold, which then changed the locked row. It now waits for the hold. The lock of a plain `UPDATE` or `DELETE`
[followed later](update-lock-admitted-reservation.md).

**Tests.** `TestIdleHoldIsDroppedWithoutTheLocksOfItsTransaction`, `TestStalledTransactionKeepsItsLockOnAHotRow`, `TestForUpdateWaitsForACrossRegionEscrowUpdate`,
`TestDeadlockVictimWithASavepointUnblocksTheWinner`.

**Cost.** A local `FOR UPDATE` on a row with cross-region reservations waits for them. A stalled block delays the buyers of a hot row that it has locked. The winner of a
deadlock waits one more round trip, to the victim's gateway.
