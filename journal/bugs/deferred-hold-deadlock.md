# A deferred hold deadlocked although lines were sorted

Suspected in [the design](../design/deferred-holds.md), and reproduced by a model. A buyer decremented rows 1 and 2, and only the first hold was deferred.
Another block locked row 1, and waited for row 2. The buyer's `COMMIT` waited for row 1, and the younger of the two got `40P01`.

**Cause.** A deferred hold is taken after the holds of later statements.

**Fix.** Such a wait counts as the youngest of any cycle. Its gateway answers the deadlock by releasing the transaction's holds in all groups, and waits once more as an ordinary request.
Releasing them before every such wait would be simpler, but would lose reservations of last units without a cycle.

**What remains.** The deadlock still occurs if the buyer has an exact lock on the later row, or commits across regions. The first needs its holds before that lock, which would cost
every ordinary checkout a round trip, since those delete their carts. `TestDeadlockOfADeferredHoldAndALockIsReported` shows that case.

**Cost.** If the released units are sold meanwhile, the `COMMIT` gets `40001`. A real deadlock through such a wait is detected twice.

**Test.** `TestDeferredHoldDoesNotDeadlockWithLocksInTheSameOrder`.
